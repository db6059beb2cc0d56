#pragma once

#include <functional>
#include <ranges>
#include <span>
#include <vector>

#include "puzzle/result.h"
#include "puzzle/scalar_generator.h"

// Converts between positions and moves, which name a piece by its label.
namespace neroli {

// Passes the start and the anchors after each move. Throws InputError, naming the move, if one
// is illegal or is not a single move of the puzzle's metric.
void visit_move_positions(const Puzzle& puzzle, std::span<const Move> moves,
                          const std::function<void(const PieceAnchors&)>& on_position);
// Returns all those positions, which can take several times the memory of the moves.
std::vector<PieceAnchors> replay_moves(const Puzzle& puzzle, std::span<const Move> moves);

// Returns the canonical move from `anchors` to `destination`, and applies it to
// `anchors`. Precondition: `generator` is that of `puzzle`, and there is such a move.
Move derive_move(const Puzzle& puzzle, ScalarGenerator& generator, PieceAnchors& anchors,
                 const Position& destination);

// Returns the moves between consecutive `positions`. Precondition: positions[0] is the start, and
// each later position is one move from the previous one.
template <std::ranges::random_access_range Positions>
std::vector<Move> derive_solution_moves(const Puzzle& puzzle, const Positions& positions) {
  ScalarGenerator generator(puzzle);
  PieceAnchors anchors = positions[0];
  std::vector<Move> moves;
  moves.reserve(std::size(positions) - 1);
  for (std::size_t index = 1; index < std::size(positions); ++index)
    moves.push_back(derive_move(puzzle, generator, anchors, positions[index]));
  return moves;
}

}  // namespace neroli
