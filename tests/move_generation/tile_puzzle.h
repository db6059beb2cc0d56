#pragma once

#include <cstdint>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns a random puzzle of 9 to 36 cells, with walls, that is crowded with distinct single cells.
// Most of these puzzles have keys with bit planes, which other random puzzles rarely have.
Puzzle generate_tile_puzzle(std::uint64_t seed);

// Returns distinct squares around one empty cell under the push metric, on at most 16 cells, with
// some thin walls and a goal near the start.
Puzzle generate_pushed_tile_puzzle(std::uint64_t seed);

}  // namespace neroli
