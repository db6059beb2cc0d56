#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "puzzle/diagnostic.h"
#include "puzzle/puzzle.h"

namespace neroli {

// A rectangular grid of the native format, split into cells.
struct CellGrid {
  std::string key{};  // The key that diagnostics name.
  int row_count = 0;
  int column_count = 0;
  std::vector<std::string> cells{};  // Indexed by CellIndex.
};

// Splits `text` into cells: one per character, or one per token if a row has inner whitespace.
// Throws PuzzleError for an empty, ragged or oversized grid.
CellGrid parse_cell_grid(std::string key, std::string_view text);

// The inverse of parse_cell_grid: one string per row, with aligned tokens if a cell needs them.
std::vector<std::string> format_grid_rows(const CellGrid& grid);

// Returns format_grid_rows(grid), each row followed by a newline.
std::string format_grid_text(const CellGrid& grid);

// Returns a diagnostic with the key of `grid` and the row and column of `cell`.
Diagnostic locate_diagnostic(const CellGrid& grid, std::size_t cell, std::string message);

// True for a nonempty sequence of ASCII letters and digits.
bool is_piece_label(std::string_view text);

// Returns the ascending cells of each label. Throws PuzzleError for a cell that is neither a label
// nor one of the characters of `symbols`.
std::map<std::string, std::vector<CellIndex>> collect_labeled_cells(const CellGrid& grid,
                                                                    std::string_view symbols);

// Returns the offsets of the ascending, nonempty `cells` from the first one.
std::vector<CellOffset> compute_shape(std::span<const CellIndex> cells, int column_count);

// Each takes a result of compute_shape. A single cell satisfies all three.
bool is_shape_connected(const std::vector<CellOffset>& shape);
bool is_horizontal_line(const std::vector<CellOffset>& shape);
bool is_vertical_line(const std::vector<CellOffset>& shape);

CellGrid make_empty_grid(std::string key, int row_count, int column_count);

// Writes `text` to a cell; `row` and `column` count from 0. Throws PuzzleError if the cell is off
// the board or has other content.
void draw_cell(CellGrid& grid, int row, int column, const std::string& text);

// Replaces "o" by "." and "x" by "#".
void translate_fogleman_symbols(CellGrid& grid);

}  // namespace neroli
