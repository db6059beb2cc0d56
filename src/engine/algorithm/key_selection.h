#pragma once

#include "engine/protocol/round_summary.h"
#include "search/moves/position_space.h"

// Chooses among the keys that the members of a round have reported.
namespace neroli {

// Sets `key` to the smallest position of summary.selected_keys. Throws CorruptDataError if there is
// none.
void select_smallest_key(const wire::RoundSummary& summary, const PositionSpace& space,
                         SumList& key);

// Sets state.goal_key and state.goal_depth if the step of state.depth has found the first goals.
// A step of weighted positions can report a goal of a later depth, which the steps up to that depth
// can still replace.
void select_goal(wire::SearchState& state, const wire::RoundSummary& summary,
                 const PositionSpace& space);

}  // namespace neroli
