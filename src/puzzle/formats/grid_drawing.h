#pragma once

// Separates the rows of a bare grid from its frame and its exit marker.

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "puzzle/formats/grid_cells.h"
#include "puzzle/formats/parking_lot.h"
#include "puzzle/formats/puzzle_file.h"

namespace neroli {

struct GridDrawing {
  std::vector<TextLine> rows{};
  bool has_wall_frame = false;
  std::optional<LotExit> exit{};
  bool is_exit_marked_by_k = false;
};

// True if `line` has only characters of cells, frames and exit markers.
bool has_only_drawing_characters(std::string_view line);

// True if the nonblank `line` begins or ends with the side of a frame.
bool has_frame_side(std::string_view line);

// True if `line` has only characters of a frame's top or bottom, and exit markers for `edge`.
bool is_frame_rule(const TextLine& line, Edge edge);

// Returns `row` without whitespace, arrows and the sides of a frame at its ends.
std::string_view remove_row_borders(std::string_view row);

// Returns the one or two numbers of a line such as "6" or "4 x 5", and none for any other line.
std::vector<std::int64_t> parse_size_numbers(std::string_view line);
bool is_size_line(std::string_view line);

// Precondition: `lines` is not empty. One line can have "/" between its rows. Throws PuzzleError
// for an invalid frame or several exits. Leaves the validation of the rows to read_drawing_cells.
GridDrawing parse_drawing(std::span<const TextLine> lines);

// Removes a border of "#" that has at most one gap, the exit. Around a sliding puzzle such a border
// is part of the board, so parse_drawing keeps it. `grid` has the cells of drawing.rows. Throws
// PuzzleError if the gap and a marker disagree.
void remove_wall_frame(const CellGrid& grid, GridDrawing& drawing);

}  // namespace neroli
