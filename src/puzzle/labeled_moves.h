#pragma once

#include <span>
#include <vector>

#include "puzzle/result.h"
#include "puzzle/scalar_generator.h"

// Converts between positions and moves, which name a piece by its label.
namespace neroli {

// Returns the start and the anchors after each move. Throws InputError, naming the move, if one
// is illegal or is not a single move of the puzzle's metric.
std::vector<PieceAnchors> replay_moves(const Puzzle& puzzle, std::span<const Move> moves);

// Returns the canonical move from `anchors` to `destination`, and applies it to
// `anchors`. Precondition: `generator` is that of `puzzle`, and there is such a move.
Move derive_move(const Puzzle& puzzle, ScalarGenerator& generator, PieceAnchors& anchors,
                 const Position& destination);

// Returns the moves between consecutive `positions`. Precondition: positions[0] is the start, and
// each later position is one move from the previous one.
std::vector<Move> derive_solution_moves(const Puzzle& puzzle, std::span<const Position> positions);

}  // namespace neroli
