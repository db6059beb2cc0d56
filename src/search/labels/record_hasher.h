#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "search/labels/column_automaton.h"
#include "search/step/depth_stepper.h"

namespace neroli::labels {

// Hashes the positions of records. They are a Cartesian product of the columns' placements, so a
// position's terms are the sum of one element from each of two lists of partial products. Not
// thread-safe.
class RecordHasher {
 public:
  // `automaton` must outlive this object.
  explicit RecordHasher(const ColumnAutomaton& automaton) : automaton_(automaton) {}

  // Hashes the positions that satisfy any of `goals`, a result of match_goals, or all without it.
  void hash_record(RecordKey key, const StateId* states, std::optional<GoalMask> goals,
                   const StepInput& input);

 private:
  // Each element has the terms of some lanes, and then the goals that they permit.
  using Elements = std::vector<std::uint64_t>;

  void compute_lane_terms(const ComponentHashFunction& function);
  [[nodiscard]] const std::uint64_t* get_element(std::size_t lane_index,
                                                 std::size_t placement) const {
    return &lane_elements_[lane_index][placement * element_size_];
  }
  // Returns false if `sum` then permits no goal.
  bool add_element(std::uint64_t* sum, const std::uint64_t* element) const;
  void multiply_inner_elements(std::size_t column);
  // Adds each placement of outer_columns_[index...] to outer_elements_[index].
  void hash_outer_placements(std::size_t index, const StepInput& input);

  const ColumnAutomaton& automaton_;
  std::size_t element_size_ = 0;
  std::vector<Elements> lane_elements_;  // By column and then row, and by placement.

  // Of the current record.
  const StateId* states_ = nullptr;
  bool tests_goals_ = false;
  Elements inner_elements_;
  Elements spare_elements_;
  std::vector<std::size_t> outer_columns_;
  Elements outer_elements_;
  GoalMask selected_goals_ = 0;
  std::vector<const std::uint64_t*> selected_elements_;  // The inner ones that permit any of them.
};

}  // namespace neroli::labels
