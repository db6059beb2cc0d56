#pragma once

#include <optional>
#include <string_view>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns the greatest number of pieces of the class that one goal places.
std::size_t count_goal_placements(const Puzzle& puzzle, std::size_t class_index);

// Returns `puzzle` without the piece, or std::nullopt if a goal needs it or it is the only piece.
// Precondition: a piece has `label`.
std::optional<Puzzle> remove_piece(Puzzle puzzle, std::string_view label);

// Moves the pieces to `position`, which makes the result's Position differ in the order of classes.
Puzzle replace_start(Puzzle puzzle, const Position& position);

// Restores the orders of puzzle.h after a change of the pieces, and removes the empty classes.
// Precondition: no goal places a piece of an empty class.
void sort_pieces(Puzzle& puzzle);

}  // namespace neroli
