#pragma once

#include <memory>

#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// Returns the strongest family that suits `puzzle`, never null. The choice is a pure function of
// the puzzle. Both arguments must outlive the result.
std::unique_ptr<BoundFamily> create_bound_family(const Puzzle& puzzle, const PositionSpace& space);

}  // namespace neroli
