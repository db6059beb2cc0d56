#pragma once

#include "puzzle/puzzle.h"

namespace neroli {

// Returns true if the puzzle has only distinct one-cell pieces and one empty cell. No moves then
// exchange just two pieces.
bool has_parity_invariant(const Puzzle& puzzle);

// Returns true if that invariant rules out every goal, as in Loyd's 14-15 puzzle.
bool is_goal_excluded_by_parity(const Puzzle& puzzle);

}  // namespace neroli
