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

// Like the above for the nonblank `rows`, whose line numbers need not be consecutive.
CellGrid parse_cell_grid(std::string key, std::span<const TextLine> rows);

bool has_inner_whitespace(std::string_view row);

// Returns the tokens or the characters of `row`.
std::vector<std::string_view> split_row_cells(std::string_view row, bool has_tokens);

// The inverse of parse_cell_grid: one string per row, with aligned tokens if a cell needs them.
std::vector<std::string> format_grid_rows(const CellGrid& grid);

// Returns format_grid_rows(grid), each row followed by a newline.
std::string format_grid_text(const CellGrid& grid);

// Returns a diagnostic with the key of `grid` and the row and column of `cell`.
Diagnostic locate_diagnostic(const CellGrid& grid, std::size_t cell, std::string message);

// Returns where the cell is in the text of `rows`, or the end of a row that is too short. `row` and
// `column` count from 1. Returns nullopt if there is no such row.
std::optional<TextPosition> locate_cell(std::span<const TextLine> rows, int row, int column);

// Returns the key that diagnostics use for a goal: "goal", or "goal[2]" for one of several.
std::string format_goal_key(std::size_t goal_index, std::size_t goal_count);

// True for a nonempty sequence of ASCII letters and digits.
bool is_piece_label(std::string_view text);

// Throws PuzzleError for a cell that is neither a label nor one of the characters of `symbols`.
void check_cell_symbols(const CellGrid& grid, std::string_view symbols);

// Returns the ascending cells of each label, after check_cell_symbols.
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

bool has_cell(const CellGrid& grid, std::string_view text);

void replace_cells(CellGrid& grid, std::string_view old_text, std::string_view new_text);

// In a start grid without ".", writes "." for each "_", or for each "0" if no cell would otherwise
// be empty. Returns true in the latter case.
bool translate_empty_symbols(CellGrid& start);

}  // namespace neroli
