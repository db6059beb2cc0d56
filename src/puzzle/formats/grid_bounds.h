#pragma once

// Decides which lines of a bare grid are its rows, and which are a title, a size or a note.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "puzzle/formats/grid_drawing.h"

namespace neroli {

struct BoundedGrid {
  GridDrawing drawing{};
  std::span<const TextLine> drawing_lines{};  // The rows, with any frame and marker.
  std::vector<TextLine> text_lines{};         // Above and below them.
  std::string title{};
  // The error for an outer row of `drawing` that can also be text. It names --format grid if that
  // line is a valid row. The caller reports it, so that it does not affect how a file is split.
  std::optional<Diagnostic> ambiguity{};
};

// Precondition: `lines` is not empty. Throws PuzzleError for an invalid frame or several exits.
// Leaves the validation of the rows to read_drawing_cells.
BoundedGrid find_grid_bounds(std::span<const TextLine> lines, const ReadOptions& options);

// Throws PuzzleError if one of grid.text_lines has a second reading, as a row with a comment or a
// label. Precondition: read_drawing_cells accepts the rows of `grid`.
void check_no_row_in_text(const BoundedGrid& grid, const ReadOptions& options);

// True if `line` is a whole grid with "/" between its rows, and so no title or note.
bool is_joined_board(const TextLine& line);

}  // namespace neroli
