#pragma once

#include <cstdint>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns a seeded random puzzle with no bound on its position count, so that it reaches the limits
// that a solvable one does not: 32x32 cells, 255 pieces, large classes, sparse and full boards,
// long lanes and shapes whose cells are many rows apart.
Puzzle generate_unbounded_puzzle(std::uint64_t seed);

}  // namespace neroli
