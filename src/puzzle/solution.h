#pragma once

#include <span>
#include <string>
#include <vector>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

namespace neroli {

// Returns the labels of the pieces that `moves` never moves, in the order of the start grid.
std::vector<std::string> find_unmoved_pieces(const Puzzle& puzzle, std::span<const Move> moves);

// Returns `move` in the notation of printed cards: the label, then the direction and cell count of
// each straight segment. {"X", "RRR"} is "XR3" and {"B", "DDL"} is "BD2L1". A colon follows
// the label if the text would also be a move of another piece of `puzzle`: "B:D2L1" beside "BD2".
// A move of several pieces always has the colon: "A+b+c:R2D1".
std::string format_card_move(const Puzzle& puzzle, const Move& move);

}  // namespace neroli
