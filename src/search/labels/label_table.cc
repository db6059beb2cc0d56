#include "search/labels/label_table.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/stop_scope.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/labels/label_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/labels/group_bitmap-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::labels::HWY_NAMESPACE {
namespace {

// compute_excess(label, candidate) in bits 0-15 and compute_excess(candidate, label) in bits 16-31,
// of one column or summed over all.
using ExcessPair = std::uint32_t;

// A direct-mapped cache of compute_excess. The hash of two state IDs is a bijection, so its high
// half (the slot) and its low half (the tag) identify them. An entry has the excesses in bits 0-7
// and 8-15, and the tag in bits 16-31. Two different states have some excess, so an entry without
// any is empty.
class ExcessCache {
 public:
  ExcessCache(const ColumnAutomaton& automaton, std::uint32_t* entries)
      : automaton_(automaton), entries_(entries) {}

  // `states` has the label's state in its low half, and the candidate's different one above.
  HWY_INLINE ExcessPair get_excesses(std::uint32_t states) {
    const std::uint32_t hash = hash_states(states);
    std::uint32_t excesses = entries_[hash >> 16] ^ (hash << 16);
    if (excesses - 1 >= 0xFFFF) [[unlikely]] {
      const ColumnState& label = automaton_.get_state(states & 0xFFFF);
      const ColumnState& candidate = automaton_.get_state(states >> 16);
      excesses = compute_excess(label, candidate) | (compute_excess(candidate, label) << 8);
      entries_[hash >> 16] = (hash << 16) | excesses;
    }
    return (excesses | (excesses << 8)) & 0x00FF00FF;
  }

  HWY_INLINE void prefetch_entry(std::uint32_t states) const {
    __builtin_prefetch(&entries_[hash_states(states) >> 16]);
  }

 private:
  static std::uint32_t hash_states(std::uint32_t states) { return states * 0x9E3779B1; }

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

  struct Lookup {
    std::uint32_t cursor;
    std::uint32_t states;
  };

  static constexpr std::size_t kColumnCount =
      std::min<std::size_t>(Label::kMaxColumnCount, kMaxBoardSide);
  static constexpr std::size_t kGroupsPerLabel = hwy::DivCeil(kColumnCount, kGroupSize);

  // Sets excesses_[i] for cursors[i], if its keys are equal. Most columns have equal states.
  HWY_INLINE void compute_excesses(std::span<const Cursor> cursors, const Label* candidates) {
    const GroupTag tag;
    const hn::Rebind<StateId, GroupTag> state_tag;
    const Label* const labels = table_.labels.data();
    const std::span bitmap(differences_.data(),
                           hwy::DivCeil(cursors.size() * kGroupsPerLabel, kGroupsPerWord));
    std::ranges::fill(bitmap, 0);
    for (std::size_t index = 0; index < cursors.size(); ++index) {
      const Label& label = labels[cursors[index].label];
      const Label& candidate = candidates[cursors[index].candidate];
      const GroupVector has_same_key = hn::Set(tag, -std::uint32_t{label.key == candidate.key});
      excesses_[index] = 0;
      for (std::size_t column = 0; column < kColumnCount; column += kGroupLaneCount) {
        const GroupVector low = hn::PromoteTo(tag, hn::LoadU(state_tag, &label.states[column]));
        const GroupVector high =
            hn::PromoteTo(tag, hn::LoadU(state_tag, &candidate.states[column]));
        const std::size_t group = (index * kGroupsPerLabel) + (column / kGroupSize);
        hn::Store(hn::Or(low, hn::ShiftLeft<16>(high)), tag,
                  &state_pairs_[group][column % kGroupSize]);
        set_group_bits(bitmap.data(), group, column % kGroupSize,
                       hn::And(hn::Ne(hn::And(hn::Xor(low, high), has_same_key), hn::Zero(tag)),
                               hn::FirstN(tag, kColumnCount - column)));
      }
    }
    std::size_t lookup_count = 0;
    visit_bitmap(bitmap, [&](std::size_t group, std::size_t column) HWY_ATTR {
      cache_.prefetch_entry(state_pairs_[group][column]);
      lookups_[lookup_count++] = {static_cast<std::uint32_t>(group / kGroupsPerLabel),
                                  state_pairs_[group][column]};
    });
    for (const auto [cursor, states] : std::span(lookups_.data(), lookup_count)) {
      excesses_[cursor] += cache_.get_excesses(states);
    }
  }

  // Returns false if the label dominates the candidate.
  HWY_INLINE bool compare_labels(Label& label, bool& is_removed, const Label& candidate,
                                 ExcessPair excesses) {
    const bool has_same_key = label.key == candidate.key;
    const int lead = candidate.get_relative_depth(label.depth);
    const bool is_candidate_dominated =
        has_same_key & (static_cast<int>(excesses & 0xFFFF) <= lead);
    const bool is_label_dominated = has_same_key & (static_cast<int>(excesses >> 16) <= -lead);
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
      const std::span<const Cursor> cursors(cursors_.data(), std::exchange(active_count, 0));
      compute_excesses(cursors, candidates.data());
      for (std::size_t index = 0; index < cursors.size(); ++index) {
        const auto [candidate, label] = cursors[index];
        classify_cursor({candidate, next_indices[label]},
                        compare_labels(labels[label], is_removed[label], candidates[candidate],
                                       excesses_[index]));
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
      for (; index != compared_heads_[survivor]; index = table_.next_indices[index]) {
        compute_excesses(std::array{Cursor{survivor, index}}, candidates.data());
        if (!compare_labels(table_.labels[index], table_.is_removed[index], candidate,
                            excesses_[0]))
          break;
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
  std::array<ExcessPair, kMaxBatchSize> excesses_;
  std::array<Lookup, kMaxBatchSize * kColumnCount> lookups_;
  alignas(64) std::array<std::array<std::uint32_t, kGroupSize>,
                         kMaxBatchSize * kGroupsPerLabel> state_pairs_;
  std::array<std::uint64_t, kMaxBatchSize * kGroupsPerLabel / kGroupsPerWord> differences_;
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
          StopScope::check_stop();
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
