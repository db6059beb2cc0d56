#pragma once

#include "puzzle/puzzle.h"

namespace neroli {

// Returns true if the puzzle has distinct one-cell pieces and one empty cell, and the parity of
// their permutation rules out every goal, as in Loyd's 14-15 puzzle.
bool is_goal_excluded_by_parity(const Puzzle& puzzle);

}  // namespace neroli
