#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

// Images for print. Each function returns a complete SVG document that fits the width of A4 and
// Letter paper, and in which the puzzle's name and labels are escaped text.
namespace neroli {

// Draws the start position, the goals and the masks. Throws InputError if the document would exceed
// 150 MB.
[[nodiscard]] std::string render_start_svg(const Puzzle& puzzle);

// Returns the approximate size of render_solution_svg's document, at the cost of drawing one board.
[[nodiscard]] std::size_t estimate_solution_svg_bytes(const Puzzle& puzzle, std::size_t move_count);

// Draws each move as an arrow on the position before it, on one page if the boards stay legible.
// Throws InputError if a move is illegal, or if the document would exceed 150 MB.
[[nodiscard]] std::string render_solution_svg(const Puzzle& puzzle,
                                              const std::vector<Move>& solution);

// Draws result.depth_histogram as a bar chart and marks the depth result.optimal_moves.
// Throws InputError if the histogram is empty.
[[nodiscard]] std::string render_histogram_svg(const Puzzle& puzzle, const PuzzleResult& result);

// True if `text` begins like the documents of these functions.
bool is_rendered_svg(std::string_view text);

}  // namespace neroli
