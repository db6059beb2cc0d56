#pragma once

#include <span>
#include <vector>

#include "puzzle/puzzle.h"
#include "render/board_style.h"

namespace neroli {

// Returns for each puzzle of a pack the colors of its pieces, so that a physical piece has one
// color throughout. If each label has one shape in all puzzles, apart from rotations, a label is a
// physical piece. Otherwise the first, second, ... piece of a shape is one, in the order of the
// labels. Red targets keep their color and are omitted. Colors repeat after 20 pieces.
[[nodiscard]] std::vector<PieceColors> choose_piece_colors(std::span<const Puzzle* const> puzzles);

}  // namespace neroli
