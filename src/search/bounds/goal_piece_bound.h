#pragma once

#include <memory>

#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// Returns a weak bound that suits every puzzle and rule: the moves that each class which all goals
// name needs on an empty board to bring its nearest piece to a goal anchor, summed over the
// classes. It has one level. `space` must outlive the result.
std::unique_ptr<BoundFamily> create_goal_piece_family(const Puzzle& puzzle, const RuleTable& rules,
                                                      const PositionSpace& space);

}  // namespace neroli
