#pragma once

#include <cstdint>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns a seeded random puzzle. Of 6 consecutive seeds, 2 are from generate_random_puzzle, 1 has
// yards, and 3 are crowded rectangles. In every second run of 6, and on all rectangles, the goals
// are 1 to 6 scrambled positions, of which all or some pieces and empty cells are named.
Puzzle generate_bound_puzzle(std::uint64_t seed);

// Returns a small tray with few single cells, whose goal takes one larger piece across it.
Puzzle generate_packed_tray(std::uint64_t seed);

}  // namespace neroli
