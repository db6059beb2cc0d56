#pragma once

#include <string>
#include <string_view>

#include "puzzle/position.h"
#include "puzzle/puzzle.h"

// SVG fragments of a board whose top left corner is the origin.
namespace neroli {

inline constexpr int kCellSize = 40;

// Returns the <defs> element that the other fragments refer to. A document needs it once.
[[nodiscard]] std::string draw_definitions(const Puzzle& puzzle);

// The piece named `highlighted_label` gets a heavy outline.
[[nodiscard]] std::string draw_position(const Puzzle& puzzle, const PieceAnchors& anchors,
                                        std::string_view highlighted_label = "");

// Draws each placement of `goal` on its first anchor, and a cross on each cell that must be empty.
[[nodiscard]] std::string draw_goal(const Puzzle& puzzle, const Goal& goal);

}  // namespace neroli
