#pragma once

#include <span>
#include <vector>

#include "puzzle/puzzle.h"
#include "render/board_style.h"

namespace neroli {

// Returns for each puzzle of a pack the colors of its pieces, so that a physical piece has one
// color throughout. A label is a physical piece if each has one shape in all puzzles, apart from
// rotations, and `are_labels_positional` is false. Otherwise the first, second, ... piece of a
// shape is one, in the order of the labels. Red targets are omitted, and the pieces that a goal
// accepts for each other have one color. Colors repeat after 20 pieces.
[[nodiscard]] std::vector<PieceColors> choose_piece_colors(std::span<const Puzzle* const> puzzles,
                                                           bool are_labels_positional);

}  // namespace neroli
