#pragma once

// Separates the rows of a bare grid from what people write around it: a title, size lines, a frame
// and an exit marker.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "puzzle/formats/parking_lot.h"
#include "puzzle/formats/puzzle_file.h"

namespace neroli {

struct GridDrawing {
  std::vector<TextLine> rows{};
  std::string title{};
  bool has_wall_frame = false;
  std::optional<LotExit> exit{};
  bool is_exit_marked_by_k = false;
};

// True if `line` has only characters of cells, frames and exit markers.
bool has_only_drawing_characters(std::string_view line);

// Throws PuzzleError if the first of `lines` can be either a title or a row.
void check_unambiguous_title(std::span<const TextLine> lines, const ReadOptions& options);

// Throws PuzzleError if `lines` is only a title such as "Book", whose "o" would be empty cells.
void check_no_lone_title(std::span<const TextLine> lines, const ReadOptions& options);

// Throws PuzzleError if `lines`, one of several grids, is only a word such as "Zoo".
void check_no_title_in_pack(std::span<const TextLine> lines, const ReadOptions& options);

// Precondition: `lines` is not empty. Throws PuzzleError for several exits, and for a first line
// that can be a row, or a size or title. Leaves the validation of the rows to parse_cell_grid.
GridDrawing parse_drawing(std::span<const TextLine> lines, const ReadOptions& options);

// Removes a border of "#" that has at most one gap, the exit. Around a sliding puzzle such a border
// is part of the board, so parse_drawing keeps it. `grid` has the cells of drawing.rows. Throws
// PuzzleError if the gap and a marker disagree.
void remove_wall_frame(const CellGrid& grid, GridDrawing& drawing);

}  // namespace neroli
