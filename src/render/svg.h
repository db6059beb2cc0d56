#pragma once

#include <string>
#include <vector>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

// Images for print. Each function returns a complete SVG document in which the puzzle's name and
// labels are escaped text.
namespace neroli {

// Draws the start position, with the puzzle's first goal beside it if it has one.
[[nodiscard]] std::string render_start_svg(const Puzzle& puzzle);

// Draws the start and the position after each move, captioned with the move.
// Throws InputError if a move is illegal, or if the sheet would show more than 500,000 pieces.
[[nodiscard]] std::string render_solution_svg(const Puzzle& puzzle,
                                              const std::vector<Move>& solution);

// Draws result.depth_histogram as a bar chart and marks the depth result.optimal_moves.
// Throws InputError if the histogram is empty.
[[nodiscard]] std::string render_histogram_svg(const Puzzle& puzzle, const PuzzleResult& result);

}  // namespace neroli
