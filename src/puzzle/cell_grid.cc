#include "puzzle/cell_grid.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "puzzle/definition.h"
#include "puzzle/text.h"

namespace neroli {
namespace {

// Keeps the bytes of one UTF-8 character together, so that an error can quote the character.
std::vector<std::string_view> split_characters(std::string_view text) {
  std::vector<std::string_view> characters;
  while (!text.empty()) {
    std::size_t length = 1;
    while (length < text.size() && (static_cast<unsigned char>(text[length]) & 0xC0U) == 0x80U) {
      ++length;
    }
    characters.push_back(text.substr(0, length));
    text.remove_prefix(length);
  }
  return characters;
}

std::size_t measure_indentation(const TextLine& line) { return line.text.find_first_not_of(" \t"); }

bool has_inner_whitespace(const TextLine& line) {
  return trim_whitespace(line.text).find_first_of(" \t") != std::string_view::npos;
}

}  // namespace

CellGrid parse_cell_grid(std::string key, std::string_view text) {
  const std::vector<TextLine> lines = split_lines(remove_byte_order_mark(text));
  if (lines.empty()) throw PuzzleError(key, "the grid has no rows");
  const bool has_tokens = std::ranges::any_of(lines, has_inner_whitespace);

  CellGrid grid{.key = std::move(key)};
  for (const TextLine& line : lines) {
    const int row = ++grid.row_count;
    const auto make_error = [&](int column, std::string message) {
      return PuzzleError({grid.key, row, column, std::move(message)});
    };
    if (row > kMaxBoardSide) {
      throw make_error(
          1, fmt::format("the grid has {} rows, the limit is {}", lines.size(), kMaxBoardSide));
    }
    if (line.number != lines.front().number + row - 1) {
      throw make_error(1, "a blank line is inside the grid");
    }
    const std::vector<std::string_view> cells =
        has_tokens ? split_fields(line.text) : split_characters(trim_whitespace(line.text));
    const int cell_count = static_cast<int>(cells.size());
    if (cell_count > kMaxBoardSide) {
      throw make_error(kMaxBoardSide + 1, fmt::format("the row has {} cells, the limit is {}",
                                                      cell_count, kMaxBoardSide));
    }
    if (row == 1) grid.column_count = cell_count;
    if (cell_count != grid.column_count) {
      throw make_error(
          std::min(cell_count, grid.column_count) + 1,
          fmt::format("ragged grid: this row has {} cells, row 1 has {}{}", cell_count,
                      grid.column_count,
                      has_tokens ? " (spaces separate cells; write an empty cell as \".\")" : ""));
    }
    if (!has_tokens && measure_indentation(line) != measure_indentation(lines.front())) {
      throw make_error(1, "the indentation differs from row 1; write a wall as \"#\"");
    }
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

bool is_piece_label(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return (character >= '0' && character <= '9') || (character >= 'A' && character <= 'Z') ||
           (character >= 'a' && character <= 'z');
  });
}

std::map<std::string, std::vector<CellIndex>> collect_labeled_cells(const CellGrid& grid,
                                                                    std::string_view symbols) {
  std::map<std::string, std::vector<CellIndex>> labeled_cells;
  for (std::size_t cell = 0; cell < grid.cells.size(); ++cell) {
    const std::string& text = grid.cells[cell];
    if (is_piece_label(text)) {
      labeled_cells[text].push_back(static_cast<CellIndex>(cell));
    } else if (text.size() != 1 || symbols.find(text) == std::string_view::npos) {
      throw PuzzleError(locate_diagnostic(
          grid, cell,
          fmt::format("{} is neither a label (ASCII letters and digits) nor one of {}",
                      quote_text(text), fmt::join(symbols, " "))));
    }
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

void translate_fogleman_symbols(CellGrid& grid) {
  for (std::string& cell : grid.cells) {
    if (cell == "o") cell = '.';
    if (cell == "x") cell = '#';
  }
}

}  // namespace neroli
