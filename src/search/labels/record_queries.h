#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "search/labels/column_automaton.h"

// Queries about the positions of one record. Depths are relative, like those of LabelView.
// Those whose work can grow with the positions throw TaskStoppedError within a StopScope, and
// RepresentationError beyond their memory.

namespace neroli::labels {

// A position as its record, and the index of its placement in each column's component.
struct PositionAddress {
  RecordKey key = 0;
  LaneArray<std::uint16_t> indices{};
};

PositionAddress locate_position(ColumnAutomaton& automaton, const LanePlacements& placements);

// Returns the number of moves in which `label` reaches a position of its record.
int evaluate_label(const ColumnAutomaton& automaton, LabelView label,
                   const PositionAddress& address);

// Returns the goal terms that some position of the label's record satisfies.
template <typename Label>
GoalMask match_goals(const ColumnAutomaton& automaton, const Label& label) {
  GoalMask goals = automaton.get_layout().match_row_goals(label.key);
  for (const std::size_t column : automaton.get_layout().goal_columns) {
    goals &= automaton.get_state(label.states[column]).component->possible_goals;
  }
  return goals;
}

// Returns the saturated number of positions that satisfy any of `goals`, a result of match_goals.
std::uint64_t count_goal_positions(const ColumnAutomaton& automaton, const StateId* states,
                                   GoalMask goals);

// Returns the least depth that `label` gives to a position that satisfies `term`, which is one bit
// of match_goals.
int compute_goal_depth(const ColumnAutomaton& automaton, LabelView label, GoalMask term);

// Returns the saturated number of the positions that have that depth.
std::uint64_t count_nearest_positions(const ColumnAutomaton& automaton, const StateId* states,
                                      GoalMask term);

// Returns the smallest of the positions that have that depth. Every position satisfies term 0.
Position find_nearest_position(const ColumnAutomaton& automaton, RecordKey key,
                               const StateId* states, GoalMask term);

// Visits the positions that satisfy `term`, and to which `label` gives the depth 0.
void visit_goal_positions(const ColumnAutomaton& automaton, RecordKey key, LabelView label,
                          GoalMask term, const std::function<void(const Position&)>& visit);

// Returns the least depth over `labels` of a position at which that is locally greatest.
int estimate_max_depth(const ColumnAutomaton& automaton, RecordLabels labels);

// Returns the smallest position whose least depth over `labels` is 0.
std::optional<Position> find_smallest_position(const ColumnAutomaton& automaton, RecordKey key,
                                               RecordLabels labels);

template <typename Value>
void update_minimum(std::optional<Value>& smallest, Value value) {
  if (!smallest || value < *smallest) smallest = std::move(value);
}

}  // namespace neroli::labels
