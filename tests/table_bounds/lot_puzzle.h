#pragma once

#include <cstdint>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns a seeded random lot of up to 7x7 cells, which can be unsolvable. Together they use every
// metric and exit, walls, gates, cars of 1 to 3 cells, `allowed`, `interchangeable`, `distinct`,
// and lists of goal grids with empty cells.
Puzzle generate_goal_lot(std::uint64_t seed);

}  // namespace neroli
