#pragma once

#include <memory>

#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// Returns the bounds from refined lane intervals (docs/lower-bounds.md), or null unless
// create_lot_model accepts the puzzle. They depend on the move limit. A level is a budget: within
// it, the bound refutes a limit below the optimum, and is nearly exact for any other.
std::unique_ptr<BoundFamily> create_interval_family(const Puzzle& puzzle, const RuleTable& rules,
                                                    const PositionSpace& space);

}  // namespace neroli
