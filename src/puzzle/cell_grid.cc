#include "puzzle/cell_grid.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "puzzle/definition.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

// Each move of a result repeats a label. A stored puzzle can have longer ones.
constexpr std::size_t kMaxLabelLength = 64;

std::size_t measure_indentation(const TextLine& line) { return line.text.find_first_not_of(" \t"); }

// Returns the index of the first row of the most frequent width; the greater width wins a tie.
std::size_t find_reference_row(const std::vector<int>& widths) {
  const auto rank_width = [&](int width) {
    return std::pair(std::ranges::count(widths, width), width);
  };
  return std::ranges::max_element(widths, {}, rank_width) - widths.begin();
}

}  // namespace

bool has_inner_whitespace(std::string_view row) {
  return trim_whitespace(row).find_first_of(" \t") != std::string_view::npos;
}

std::vector<std::string_view> split_row_cells(std::string_view row, bool has_tokens) {
  return has_tokens ? split_fields(row) : split_characters(trim_whitespace(row));
}

CellGrid parse_cell_grid(std::string key, std::string_view text) {
  const std::vector<TextLine> rows = split_lines(remove_byte_order_mark(text));
  for (std::size_t index = 1; index < rows.size(); ++index) {
    if (rows[index].number == rows[index - 1].number + 1) continue;
    throw PuzzleError({key, static_cast<int>(index) + 1, 1, "a blank line is inside the grid"});
  }
  return parse_cell_grid(std::move(key), rows);
}

CellGrid parse_cell_grid(std::string key, std::span<const TextLine> rows) {
  if (rows.empty()) throw PuzzleError(key, "the grid has no rows");
  if (rows.size() > kMaxBoardSide) {
    throw PuzzleError(
        {key, kMaxBoardSide + 1, 1,
         fmt::format("the grid has {} rows, the limit is {}", rows.size(), kMaxBoardSide)});
  }
  const bool has_tokens = std::ranges::any_of(rows, has_inner_whitespace, &TextLine::text);
  std::vector<int> widths;
  for (const TextLine& line : rows) {
    widths.push_back(static_cast<int>(split_row_cells(line.text, has_tokens).size()));
  }
  const std::size_t reference_index = find_reference_row(widths);

  CellGrid grid{.key = std::move(key), .column_count = widths[reference_index]};
  if (grid.column_count == 0) throw PuzzleError(grid.key, "the grid has no cells");
  for (const TextLine& line : rows) {
    const int row = ++grid.row_count;
    const auto make_error = [&](int column, std::string message) {
      return PuzzleError({grid.key, row, column, std::move(message)});
    };
    const int cell_count = widths[row - 1];
    if (cell_count > kMaxBoardSide) {
      throw make_error(kMaxBoardSide + 1, fmt::format("the row has {} cells, the limit is {}",
                                                      cell_count, kMaxBoardSide));
    }
    if (cell_count != grid.column_count) {
      throw make_error(
          std::min(cell_count, grid.column_count) + 1,
          fmt::format("ragged grid: this row has {} cells, row {} has {}{}", cell_count,
                      reference_index + 1, grid.column_count,
                      has_tokens ? " (spaces separate cells; write an empty cell as \".\")" : ""));
    }
    if (!has_tokens && measure_indentation(line) != measure_indentation(rows.front())) {
      throw make_error(1, "the indentation differs from row 1; write a wall as \"#\"");
    }
    const std::vector<std::string_view> cells = split_row_cells(line.text, has_tokens);
    grid.cells.insert(grid.cells.end(), cells.begin(), cells.end());
  }
  return grid;
}

std::vector<std::string> format_grid_rows(const CellGrid& grid) {
  std::size_t width = 1;
  for (const std::string& cell : grid.cells) width = std::max(width, cell.size());
  std::vector<std::string> rows(grid.row_count);
  for (std::size_t cell = 0; cell < grid.cells.size(); ++cell) {
    std::string& row = rows[cell / grid.column_count];
    if (width > 1 && !row.empty()) row += ' ';
    row.append(width - grid.cells[cell].size(), ' ').append(grid.cells[cell]);
  }
  return rows;
}

std::string format_grid_text(const CellGrid& grid) {
  return fmt::format("{}\n", fmt::join(format_grid_rows(grid), "\n"));
}

Diagnostic locate_diagnostic(const CellGrid& grid, std::size_t cell, std::string message) {
  return {.key = grid.key,
          .row = (static_cast<int>(cell) / grid.column_count) + 1,
          .column = (static_cast<int>(cell) % grid.column_count) + 1,
          .message = std::move(message)};
}

std::optional<TextPosition> locate_cell(std::span<const TextLine> rows, int row, int column) {
  if (row > std::ssize(rows)) return std::nullopt;
  const TextLine& line = rows[row - 1];
  const std::vector<std::string_view> cells =
      split_row_cells(line.text, std::ranges::any_of(rows, has_inner_whitespace, &TextLine::text));
  return locate_part(
      line, column <= std::ssize(cells) ? cells[column - 1] : line.text.substr(line.text.size()));
}

std::string format_goal_key(std::size_t goal_index, std::size_t goal_count) {
  return goal_count == 1 ? "goal" : fmt::format("goal[{}]", goal_index + 1);
}

bool is_piece_label(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return (character >= '0' && character <= '9') || (character >= 'A' && character <= 'Z') ||
           (character >= 'a' && character <= 'z');
  });
}

void check_cell_symbols(const CellGrid& grid, std::string_view symbols) {
  for (std::size_t cell = 0; cell < grid.cells.size(); ++cell) {
    const std::string& text = grid.cells[cell];
    if (is_piece_label(text) && text.size() > kMaxLabelLength) {
      throw PuzzleError(
          locate_diagnostic(grid, cell,
                            fmt::format("the label {} has {} characters, the limit is {}",
                                        quote_text(text), text.size(), kMaxLabelLength)));
    }
    if (is_piece_label(text) || (text.size() == 1 && symbols.find(text) != std::string::npos))
      continue;
    throw PuzzleError(locate_diagnostic(
        grid, cell,
        fmt::format("{} is neither a label (ASCII letters and digits) nor one of {}",
                    quote_text(text), fmt::join(symbols, " "))));
  }
}

std::map<std::string, std::vector<CellIndex>> collect_labeled_cells(const CellGrid& grid,
                                                                    std::string_view symbols) {
  check_cell_symbols(grid, symbols);
  std::map<std::string, std::vector<CellIndex>> labeled_cells;
  for (std::size_t cell = 0; cell < grid.cells.size(); ++cell) {
    const std::string& text = grid.cells[cell];
    if (is_piece_label(text)) labeled_cells[text].push_back(static_cast<CellIndex>(cell));
  }
  return labeled_cells;
}

std::vector<CellOffset> compute_shape(std::span<const CellIndex> cells, int column_count) {
  std::vector<CellOffset> shape;
  shape.reserve(cells.size());
  for (const CellIndex cell : cells) {
    shape.push_back({.row = (cell / column_count) - (cells.front() / column_count),
                     .column = (cell % column_count) - (cells.front() % column_count)});
  }
  return shape;
}

bool is_shape_connected(const std::vector<CellOffset>& shape) {
  constexpr std::array<CellOffset, 4> kSteps{{{-1, 0}, {1, 0}, {0, -1}, {0, 1}}};
  std::vector<bool> is_visited(shape.size());
  std::vector<CellOffset> visited{shape[0]};
  is_visited[0] = true;
  for (std::size_t index = 0; index < visited.size(); ++index) {
    for (const CellOffset step : kSteps) {
      const CellOffset neighbor{.row = visited[index].row + step.row,
                                .column = visited[index].column + step.column};
      const auto match = std::ranges::lower_bound(shape, neighbor);
      if (match == shape.end() || *match != neighbor || is_visited[match - shape.begin()]) continue;
      is_visited[match - shape.begin()] = true;
      visited.push_back(neighbor);
    }
  }
  return visited.size() == shape.size();
}

bool is_horizontal_line(const std::vector<CellOffset>& shape) {
  return shape.back() == CellOffset{.row = 0, .column = static_cast<int>(shape.size()) - 1};
}

bool is_vertical_line(const std::vector<CellOffset>& shape) {
  return std::cmp_equal(shape.back().row + 1, shape.size()) &&
         std::ranges::all_of(shape, [](CellOffset offset) { return offset.column == 0; });
}

CellGrid make_empty_grid(std::string key, int row_count, int column_count) {
  return {
      .key = std::move(key),
      .row_count = row_count,
      .column_count = column_count,
      .cells = std::vector<std::string>(static_cast<std::size_t>(row_count) * column_count, ".")};
}

void draw_cell(CellGrid& grid, int row, int column, const std::string& text) {
  if (row < 0 || row >= grid.row_count || column < 0 || column >= grid.column_count) {
    throw PuzzleError(grid.key, fmt::format("{} extends off the board of {} rows and {} columns",
                                            quote_text(text), grid.row_count, grid.column_count));
  }
  const std::size_t cell = (row * grid.column_count) + column;
  if (grid.cells[cell] != "." && grid.cells[cell] != text) {
    throw PuzzleError(locate_diagnostic(
        grid, cell, fmt::format("{} overlaps {}", quote_text(text), quote_text(grid.cells[cell]))));
  }
  grid.cells[cell] = text;
}

bool has_cell(const CellGrid& grid, std::string_view text) {
  return std::ranges::find(grid.cells, text) != grid.cells.end();
}

void replace_cells(CellGrid& grid, std::string_view old_text, std::string_view new_text) {
  std::ranges::replace(grid.cells, old_text, new_text);
}

bool translate_empty_symbols(CellGrid& start) {
  if (!has_cell(start, ".")) replace_cells(start, "_", ".");
  const bool is_zero_empty = !has_cell(start, ".") && !has_cell(start, "-") && has_cell(start, "0");
  if (is_zero_empty) replace_cells(start, "0", ".");
  return is_zero_empty;
}

}  // namespace neroli
