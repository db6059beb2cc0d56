#include "puzzle/formats/grid_cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "puzzle/formats/parking_lot.h"

namespace neroli {
namespace {

// Returns no row unless each of several `rows` has at least two cells between `separator`, and
// only its last fields are blank.
std::vector<RowCells> split_rows_at(std::span<const TextLine> rows, char separator) {
  if (rows.size() < 2 || rows.size() > kMaxBoardSide) return {};
  std::vector<RowCells> cells;
  for (const TextLine& row : rows) {
    RowCells& row_cells = cells.emplace_back();
    const std::string_view text = row.text.substr(0, row.text.find_last_not_of(separator) + 1);
    for (const auto field : std::views::split(text, separator)) {
      const RowCells words = split_fields({field.begin(), field.end()}, " \t\"");
      if (words.size() != 1) return {};
      row_cells.push_back(words[0]);
    }
    if (row_cells.size() < 2) return {};
  }
  return cells;
}

// Returns the symbol of the empty cell if the other `cells` are the tiles 1 to n.
std::optional<std::string> find_empty_tile(std::vector<std::string> cells) {
  for (std::size_t tile = cells.size() - 1; tile > 0; --tile) {
    if (std::erase(cells, std::to_string(tile)) != 1) return std::nullopt;
  }
  if (std::ranges::count(split_fields(". _ - 0 o x X * -1"), cells[0]) == 0) return std::nullopt;
  return cells[0];
}

// Returns no row unless `separator` divides `rows` into the tiles 1 to n and one blank field, whose
// cell is an empty view. Omits the blank columns around them.
std::vector<RowCells> split_tiles_with_blank_field(std::span<const TextLine> rows, char separator) {
  if (rows.size() < 2 || rows.size() > kMaxBoardSide) return {};
  std::vector<RowCells> cells;
  std::size_t begin = kMaxBoardSide;
  std::size_t end = 0;
  for (const TextLine& row : rows) {
    if (std::ranges::count(row.text, separator) > 4 * kMaxBoardSide) return {};
    RowCells& fields = cells.emplace_back();
    for (const auto field : std::views::split(row.text, separator)) {
      const RowCells words = split_fields({field.begin(), field.end()}, " \t\"");
      if (words.size() > 1) return {};
      fields.push_back(words.empty() ? std::string_view(field.begin(), 0) : words[0]);
      if (words.empty()) continue;
      begin = std::min(begin, fields.size() - 1);
      end = std::max(end, fields.size());
    }
    if (separator == '\t' && row.precedes_tab) fields.push_back(row.text.substr(row.text.size()));
  }
  std::vector<std::string> tiles;
  for (RowCells& fields : cells) {
    if (end < begin + 2 || fields.size() < end) return {};
    fields = RowCells(fields.data() + begin, fields.data() + end);
    tiles.insert(tiles.end(), fields.begin(), fields.end());
  }
  if (std::ranges::count(tiles, "") != 1) return {};
  std::ranges::replace(tiles, std::string(), std::string("."));
  return find_empty_tile(tiles) == "." ? cells : std::vector<RowCells>{};
}

// Returns no row if whitespace, or nothing, separates the cells of `rows`.
std::vector<RowCells> split_separated_rows(std::span<const TextLine> rows) {
  for (const char separator : std::string_view(",;\t|")) {
    if (auto cells = split_tiles_with_blank_field(rows, separator); !cells.empty()) return cells;
  }
  for (const char separator : std::string_view(",;-_.:|")) {
    std::vector<RowCells> cells = split_rows_at(rows, separator);
    if (cells.empty()) continue;
    std::vector<std::string> tiles;
    for (const RowCells& row : cells) tiles.insert(tiles.end(), row.begin(), row.end());
    if (separator == ',' || separator == ';') return cells;
    if (tiles.size() <= std::size_t{kMaxBoardSide} * kMaxBoardSide && find_empty_tile(tiles))
      return cells;
  }
  return {};
}

// Only complete tiles show that a blank field is a cell, and how many cells a row has.
void check_no_blank_field(std::span<const TextLine> rows) {
  for (const char separator : {',', ';'}) {
    const auto has_separator = [&](const TextLine& row) {
      return row.text.find(separator) != std::string_view::npos;
    };
    if (!std::ranges::all_of(rows, has_separator)) continue;
    for (const TextLine& row : rows) {
      for (const auto field : std::views::split(row.text, separator)) {
        if (field.end() == row.text.end() ||
            !split_fields({field.begin(), field.end()}, " \t\"").empty()) {
          continue;
        }
        throw add_text_position({"", "a field is blank; write each empty cell as \".\""},
                                locate_part(row, {field.begin(), field.end()}));
      }
    }
  }
}

}  // namespace

std::vector<RowCells> split_drawing_cells(std::span<const TextLine> rows) {
  std::vector<RowCells> cells = split_separated_rows(rows);
  if (!cells.empty()) return cells;
  // A space before an exit marker must not turn the rows into tokens, so most rows decide.
  const bool has_tokens =
      2 * std::ranges::count_if(rows, has_inner_whitespace, &TextLine::text) > std::ssize(rows);
  for (const TextLine& row : rows) {
    cells.push_back(split_row_cells(row.text, has_tokens));
    std::erase(cells.back(), " ");
  }
  return cells;
}

CellGrid read_drawing_cells(std::span<const TextLine> rows) {
  std::string text;
  for (RowCells& row : split_separated_rows(rows)) {
    std::ranges::replace(row, std::string_view(), std::string_view("."));
    text += fmt::format("{}\n", fmt::join(row, " "));
  }
  if (text.empty()) check_no_blank_field(rows);
  CellGrid grid = text.empty() ? parse_cell_grid("start", rows) : parse_cell_grid("start", text);
  if (grid.row_count > 1 && grid.column_count > 1) {
    if (const auto symbol = find_empty_tile(grid.cells)) replace_cells(grid, *symbol, ".");
  }
  translate_foreign_empty_symbols(grid);
  return grid;
}

bool has_complete_tiles(std::span<const TextLine> rows) {
  try {
    return make_ordered_tiles(read_drawing_cells(rows)).has_value();
  } catch (const PuzzleError&) {
    return false;
  }
}

bool has_connected_pieces(const CellGrid& grid) {
  return std::ranges::all_of(collect_labeled_cells(grid, kDrawingSymbols), [&](const auto& piece) {
    return piece.first == "o" || piece.first == "x" ||
           is_shape_connected(compute_shape(piece.second, grid.column_count));
  });
}

bool can_have_hyphen_separators(std::span<const TextLine> rows) {
  const std::vector<RowCells> cells = split_drawing_cells(rows);
  bool has_other_empty_symbol = false;
  for (const RowCells& row : cells) {
    if (row.size() < 3 || row.size() % 2 == 0) return false;
    for (std::size_t column = 0; column < row.size(); ++column) {
      if (column % 2 == 1 && row[column] != "-") return false;
      has_other_empty_symbol |= row[column] == "." || row[column] == "_" || row[column] == "0";
    }
  }
  return cells.size() > 1 && (cells[0].size() > 3 || has_other_empty_symbol);
}

std::optional<CellGrid> make_ordered_tiles(const CellGrid& grid) {
  if (grid.row_count < 2 || grid.column_count < 2 || find_empty_tile(grid.cells) != ".")
    return std::nullopt;
  CellGrid ordered = make_empty_grid("goal", grid.row_count, grid.column_count);
  for (std::size_t tile = 1; tile < ordered.cells.size(); ++tile) {
    ordered.cells[tile - 1] = std::to_string(tile);
  }
  return ordered;
}

}  // namespace neroli
