#pragma once

#include <span>
#include <vector>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

namespace neroli {

// Returns the labelled moves between consecutive `positions`, each with its shortest, then
// alphabetically first, path. Precondition: positions[0] is the start, and each later position is
// one move from the previous one.
std::vector<Move> derive_solution_moves(const Puzzle& puzzle, std::span<const Position> positions);

// The same for one move. `source` has the anchor of each label, so it need not be ascending.
Move derive_move(const Puzzle& puzzle, const Position& source, const Position& destination);

}  // namespace neroli
