#pragma once

// Splits the rows of a bare grid into cells, with the separators and symbols that people write.

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "puzzle/cell_grid.h"

namespace neroli {

using RowCells = std::vector<std::string_view>;

// Returns the cells of each of `rows`, which can have an exit marker and differ in width.
std::vector<RowCells> split_drawing_cells(std::span<const TextLine> rows);

// Like parse_cell_grid, but also accepts "," or ";" between the cells, and other punctuation
// or a blank field among complete tiles. Writes "." for each empty cell. Throws PuzzleError.
CellGrid read_drawing_cells(std::span<const TextLine> rows);

// True if `rows` are a grid of the tiles 1 to n and one empty cell.
bool has_complete_tiles(std::span<const TextLine> rows);

// Ignores "o" and "x", which can be Fogleman's symbols. Throws PuzzleError for an invalid cell.
bool has_connected_pieces(const CellGrid& grid);

// True if every second column of `rows` has only "-", which read_drawing_cells takes for cells.
bool can_have_hyphen_separators(std::span<const TextLine> rows);

// Returns the tiles in ascending order before the empty cell, if `grid` has exactly those cells.
std::optional<CellGrid> make_ordered_tiles(const CellGrid& grid);

}  // namespace neroli
