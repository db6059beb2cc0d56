#include "search/labels/label_table.h"

#include <algorithm>
#include <array>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/labels/label_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace neroli::labels::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

// The sums over all columns of compute_excess(left, right) and of compute_excess(right, left).
struct Excess {
  int left;
  int right;
};

// A direct-mapped cache of compute_excess. The hash of two state IDs is a bijection, so its high
// half (the slot) and its low half (the tag) identify them. An entry has the left excess in bits
// 0-7, the right one in bits 8-15, and the tag in bits 16-31. Two different states have some
// excess, so an entry without any is empty.
class ExcessCache {
 public:
  ExcessCache(const ColumnAutomaton& automaton, std::uint32_t* entries)
      : automaton_(automaton), entries_(entries) {}

  // Precondition: the labels have the same key, or `is_needed` is false.
  template <typename Label>
  HWY_INLINE Excess get_excess(const Label& left, const Label& right, bool is_needed) {
    constexpr std::size_t kColumnCount =
        std::min<std::size_t>(Label::kMaxColumnCount, kMaxBoardSide);
    const hn::CappedTag<std::uint32_t, 16> tag;
    const hn::Rebind<StateId, decltype(tag)> state_tag;
    const hn::RebindToSigned<decltype(tag)> index_tag;
    const auto byte_mask = hn::Set(tag, 0xFF);
    const auto needed_lanes = hn::Set(tag, -std::uint32_t{is_needed});
    auto sums = hn::Zero(tag);
    for (std::size_t column = 0; column < kColumnCount; column += hn::Lanes(tag)) {
      const auto left_states = hn::PromoteTo(tag, hn::LoadU(state_tag, &left.states[column]));
      const auto right_states = hn::PromoteTo(tag, hn::LoadU(state_tag, &right.states[column]));
      const auto differs =
          hn::And(hn::Ne(hn::And(hn::Xor(left_states, right_states), needed_lanes), hn::Zero(tag)),
                  hn::FirstN(tag, kColumnCount - column));
      const auto pairs = hn::Or(hn::ShiftLeft<16>(left_states), right_states);
      const auto hashes = hn::IfThenElseZero(differs, hn::Mul(pairs, hn::Set(tag, kMultiplier)));
      const auto entries =
          hn::GatherIndex(tag, entries_, hn::BitCast(index_tag, hn::ShiftRight<16>(hashes)));
      const auto excesses =
          hn::IfThenElseZero(differs, hn::Xor(entries, hn::ShiftLeft<16>(hashes)));
      const auto is_missing =
          hn::And(differs, hn::Gt(hn::Sub(excesses, hn::Set(tag, 1)), hn::Set(tag, 0xFFFE)));
      if (!hn::AllFalse(tag, is_missing)) [[unlikely]]
        return fill_entries(left.states, right.states);
      sums = hn::Add(sums, hn::Or(hn::And(excesses, byte_mask),
                                  hn::ShiftLeft<8>(hn::AndNot(byte_mask, excesses))));
    }
    const std::uint32_t total = hn::GetLane(hn::SumOfLanes(tag, sums));
    return {static_cast<int>(total & 0xFFFF), static_cast<int>(total >> 16)};
  }

 private:
  static constexpr std::uint32_t kMultiplier = 0x9E3779B1;

  HWY_NOINLINE Excess fill_entries(std::span<const StateId> left, std::span<const StateId> right) {
    Excess total{0, 0};
    for (std::size_t column = 0; column < left.size(); ++column) {
      if (left[column] == right[column]) continue;
      const std::uint32_t hash =
          ((std::uint32_t{left[column]} << 16) | right[column]) * kMultiplier;
      std::uint32_t& entry = entries_[hash >> 16];
      if (entry == 0 || entry >> 16 != (hash & 0xFFFF)) {
        const ColumnState& first = automaton_.get_state(left[column]);
        const ColumnState& second = automaton_.get_state(right[column]);
        entry = (hash << 16) | (compute_excess(second, first) << 8) | compute_excess(first, second);
      }
      total.left += static_cast<Cost>(entry);
      total.right += static_cast<Cost>(entry >> 8);
    }
    return total;
  }

  const ColumnAutomaton& automaton_;
  std::uint32_t* entries_;
};

template <typename Label>
class BatchJoiner {
 public:
  static constexpr std::size_t kMaxBatchSize = 128;

  BatchJoiner(const ColumnAutomaton& automaton, std::uint32_t* cache_entries,
              LabelTable<Label>& table)
      : automaton_(automaton), cache_(automaton, cache_entries), table_(table) {}

  void join_batch(std::span<const Label> candidates) {
    if (table_.labels.size() > table_.first_indices.size() / 2) table_.link_labels();
    link_survivors(candidates, filter_candidates(candidates));
  }

 private:
  struct Cursor {
    std::uint32_t candidate;
    LabelIndex label;
  };

  // Returns false if the label dominates the candidate.
  HWY_INLINE bool compare_labels(Label& label, bool& is_removed, const Label& candidate) {
    const bool has_same_key = label.key == candidate.key;
    const Excess excess = cache_.get_excess(label, candidate, has_same_key);
    const int lead = candidate.get_relative_depth(label.depth);
    const bool is_candidate_dominated = has_same_key & (excess.left <= lead);
    const bool is_label_dominated = has_same_key & (excess.right + lead <= 0);
    is_removed |= is_label_dominated & !is_candidate_dominated;
    const auto get_rank = [](const Label& ranked) {
      return (std::uint64_t{ranked.last_move} << 32) | ranked.sleep_set;
    };
    const bool is_preferred =
        is_candidate_dominated & is_label_dominated & (get_rank(candidate) > get_rank(label));
    Label& updated = *std::array{&unused_label_, &label}[is_preferred];
    updated.last_move = candidate.last_move;
    updated.sleep_set = candidate.sleep_set;
    return !is_candidate_dominated;
  }

  // Returns the number of survivors. Each round advances every candidate by one label of its chain,
  // without a branch that depends on them.
  HWY_NOINLINE std::size_t filter_candidates(std::span<const Label> candidates) {
    Label* const labels = table_.labels.data();
    bool* const is_removed = table_.is_removed.data();
    const LabelIndex* const next_indices = table_.next_indices.data();
    std::size_t active_count = 0;
    std::size_t survivor_count = 0;
    const auto classify_cursor = [&](Cursor cursor, bool is_kept) {
      cursors_[active_count] = cursor;
      survivors_[survivor_count] = cursor.candidate;
      active_count += is_kept & (cursor.label != kNoLabel);
      survivor_count += is_kept & (cursor.label == kNoLabel);
    };
    for (std::uint32_t index = 0; index < candidates.size(); ++index) {
      compared_heads_[index] = table_.first_indices[table_.get_slot(candidates[index].key)];
      classify_cursor({index, compared_heads_[index]}, true);
    }
    while (active_count > 0) {
      for (const auto [candidate, label] :
           std::span(cursors_.data(), std::exchange(active_count, 0))) {
        classify_cursor({candidate, next_indices[label]},
                        compare_labels(labels[label], is_removed[label], candidates[candidate]));
      }
    }
    return survivor_count;
  }

  // Only the labels that this loop links remain to be compared.
  HWY_NOINLINE void link_survivors(std::span<const Label> candidates, std::size_t survivor_count) {
    std::size_t label_count = table_.labels.size();
    resize_table(label_count + survivor_count);
    for (const std::uint32_t survivor : std::span(survivors_.data(), survivor_count)) {
      const Label& candidate = candidates[survivor];
      LabelIndex& head = table_.first_indices[table_.get_slot(candidate.key)];
      LabelIndex index = head;
      while (index != compared_heads_[survivor] &&
             compare_labels(table_.labels[index], table_.is_removed[index], candidate)) {
        index = table_.next_indices[index];
      }
      if (index != compared_heads_[survivor]) continue;
      table_.labels[label_count] = candidate;
      table_.labels[label_count].max_cost = automaton_.sum_max_costs(candidate.states);
      table_.is_removed[label_count] = false;
      table_.next_indices[label_count] = head;
      head = label_count++;
    }
    resize_table(label_count);
  }

  void resize_table(std::size_t label_count) {
    resize_buffer(table_.labels, label_count);
    resize_buffer(table_.is_removed, label_count);
    resize_buffer(table_.next_indices, label_count);
  }

  const ColumnAutomaton& automaton_;
  ExcessCache cache_;
  LabelTable<Label>& table_;
  Label unused_label_;  // Receives the updates that are not needed.
  std::array<Cursor, kMaxBatchSize> cursors_;
  std::array<std::uint32_t, kMaxBatchSize> survivors_;
  std::array<LabelIndex, kMaxBatchSize> compared_heads_;  // By candidate.
};

}  // namespace

void join_table_candidates(const ColumnAutomaton& automaton, std::uint32_t* cache_entries,
                           AnyLabelTable any_table) {
  std::visit(
      [&](auto* table) {
        BatchJoiner joiner(automaton, cache_entries, *table);
        for (auto candidates = get_span(table->candidates); !candidates.empty();) {
          const std::size_t size = std::min(candidates.size(), joiner.kMaxBatchSize);
          joiner.join_batch(candidates.first(size));
          candidates = candidates.subspan(size);
        }
        table->candidates.clear();
      },
      any_table);
}

}  // namespace neroli::labels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli::labels {

HWY_EXPORT(join_table_candidates);

LabelJoiner::LabelJoiner(const ColumnAutomaton& automaton)
    : automaton_(automaton), excess_cache_(kStateIdCount) {}

void LabelJoiner::join_candidates(AnyLabelTable table) {
  HWY_DYNAMIC_DISPATCH(join_table_candidates)(automaton_, excess_cache_.data(), table);
}

}  // namespace neroli::labels
#endif
