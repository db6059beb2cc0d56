#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "search/labels/column_automaton.h"

namespace neroli::labels {

using LabelIndex = std::uint32_t;
inline constexpr LabelIndex kNoLabel = ~LabelIndex{0};

// The labels of one bucket, in a hash table with chaining. A chain is in descending order of its
// indices. A removed label stays in its chain, where it still dominates candidates.
template <typename Label>
struct LabelTable {
  Buffer<Label> labels;
  Buffer<bool> is_removed;           // By label.
  Buffer<LabelIndex> next_indices;   // By label.
  Buffer<LabelIndex> first_indices;  // By hash.
  int hash_shift = 0;
  Buffer<Label> candidates;  // The input of LabelJoiner::join_candidates.

  // Both lists can include removed labels.
  Buffer<LabelIndex> unexpanded_indices;  // The labels of the step's depth or more.
  Buffer<LabelIndex> final_indices;       // Those that give no position more than max_final_depth.

  [[nodiscard]] std::size_t get_slot(typename Label::Key key) const {
    return hash_key(key) >> hash_shift;
  }

  // Starts a bucket: links `labels`, none of which is removed.
  void index_labels() {
    resize_buffer(is_removed, labels.size());
    std::fill_n(is_removed.data(), labels.size(), false);
    link_labels();
  }

  // Links all of `labels`, in a table that is sized for them and the candidates.
  void link_labels() {
    const std::size_t slot_count = std::bit_ceil((3 * labels.size()) + candidates.size() + 64);
    hash_shift = std::countl_zero(slot_count) + 1;
    resize_buffer(first_indices, slot_count);
    std::fill_n(first_indices.data(), slot_count, kNoLabel);
    resize_buffer(next_indices, labels.size());
    const std::size_t shift = hash_shift;
    for (std::size_t index = 0; index < labels.size(); ++index) {
      next_indices[index] =
          std::exchange(first_indices[hash_key(labels[index].key) >> shift], index);
    }
  }

  // Calls visit(index) for each label of the record `key` that is not removed.
  void visit_record(typename Label::Key key, const auto& visit) const {
    for (LabelIndex index = first_indices[get_slot(key)]; index != kNoLabel;
         index = next_indices[index]) {
      if (labels[index].key == key && !is_removed[index]) visit(index);
    }
  }

  // Removes the labels of the record `key`, and writes their views to `output`.
  RecordLabels remove_record(typename Label::Key key, std::uint64_t step_depth, LabelView* output) {
    std::size_t count = 0;
    visit_record(key, [&](LabelIndex index) {
      output[count++] = labels[index].get_view(step_depth);
      is_removed[index] = true;
    });
    return {output, count};
  }

  // Sets unexpanded_indices and final_indices.
  void classify_labels(std::uint64_t step_depth, int max_final_depth) {
    resize_buffer(unexpanded_indices, labels.size());
    resize_buffer(final_indices, labels.size());
    LabelIndex* next_unexpanded = unexpanded_indices.data();
    LabelIndex* next_final = final_indices.data();
    // A label that a later step expands is not final.
    const int min_cost = max_final_depth > 0 ? 1 : 0;
    for (LabelIndex index = 0; const Label& label : get_span(labels)) {
      const int depth = label.get_relative_depth(step_depth);
      *next_unexpanded = *next_final = index++;
      next_unexpanded += depth >= 0;
      next_final += depth + std::max<int>(label.max_cost, min_cost) <= max_final_depth;
    }
    resize_buffer(unexpanded_indices, next_unexpanded - unexpanded_indices.data());
    resize_buffer(final_indices, next_final - final_indices.data());
  }
};

using AnyLabelTable =
    std::variant<LabelTable<NarrowLabel>*, LabelTable<MediumLabel>*, LabelTable<WideLabel>*>;

// A label dominates another of its record if it gives no position a greater depth. Not thread-safe.
class LabelJoiner {
 public:
  explicit LabelJoiner(const ColumnAutomaton& automaton);

  // Empties table.candidates: links those that no label dominates, and removes the labels that they
  // dominate. Of equal labels, the one with the greatest (last_move, sleep_set) remains. The join
  // is commutative, associative and idempotent, which makes a step deterministic.
  void join_candidates(AnyLabelTable table);

 private:
  const ColumnAutomaton& automaton_;
  std::vector<std::uint32_t> excess_cache_;
};

}  // namespace neroli::labels
