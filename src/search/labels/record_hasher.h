#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "puzzle/component_hash.h"
#include "search/labels/column_automaton.h"

namespace neroli::labels {

// Hashes the positions of records. They are a Cartesian product of the columns' placements, so a
// position's terms are the sum of one element from each of two lists of partial products. Not
// thread-safe.
class RecordHasher {
 public:
  // `automaton` must outlive this object.
  explicit RecordHasher(const ColumnAutomaton& automaton) : automaton_(automaton) {}

  // Hashes the `position_count` positions that satisfy any of `goals`, a result of match_goals, or
  // all without it. Throws RepresentationError if they are too many, and TaskStoppedError.
  void hash_record(RecordKey key, const StateId* states, std::optional<GoalMask> goals,
                   std::uint64_t position_count, ComponentHasher& hasher);

 private:
  // Each element has the terms of some lanes, and then the goals that they permit.
  using Elements = std::vector<std::uint64_t>;

  // Returns false if `element` then permits no goal.
  bool add_placement(std::uint64_t* element, const KeyedLane& lane, std::size_t placement) const;
  void multiply_inner_elements(std::size_t column);
  // Adds each placement of outer_columns_[index...] to outer_elements_[index].
  void hash_outer_placements(std::size_t index);

  const ColumnAutomaton& automaton_;

  // Of the current record.
  ComponentHasher* hasher_ = nullptr;
  std::size_t element_size_ = 0;
  const StateId* states_ = nullptr;
  bool tests_goals_ = false;
  Elements inner_elements_;
  Elements spare_elements_;
  Elements placement_element_;
  std::vector<std::size_t> outer_columns_;
  Elements outer_elements_;
  GoalMask selected_goals_ = 0;
  std::vector<const std::uint64_t*> selected_elements_;  // The inner ones that permit any of them.
};

}  // namespace neroli::labels
