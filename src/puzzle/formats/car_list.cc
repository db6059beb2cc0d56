// CSV files with one vehicle per line.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/tokenizer.hpp>
#include <charconv>
#include <cmath>
#include <regex>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/importers.h"

namespace neroli {
namespace {

// The value of each column, by its lower-case header.
using Record = std::map<std::string, std::string>;

constexpr std::array<const char*, 5> kColumnNames{"car", "orientation", "col", "row", "length"};

std::vector<std::string> split_csv_fields(std::string_view line) {
  using Separator = boost::escaped_list_separator<char>;
  const std::string text(line);
  std::vector<std::string> fields;
  for (const std::string& field : boost::tokenizer(text, Separator("", ",;\t", "\""))) {
    fields.emplace_back(trim_whitespace(field));
  }
  return fields;
}

std::vector<std::string> parse_header(std::string_view line) {
  std::vector<std::string> names = split_csv_fields(boost::to_lower_copy(std::string(line)));
  std::ranges::replace(names, std::string("column"), std::string("col"));
  return names;
}

int find_board_size(const std::string& file_stem, const ReadOptions& options) {
  static const std::regex size_pattern(R"((?:^|\D)(\d{1,2})[xX]\1(?!\d))");
  std::optional<std::int64_t> size = options.board_size;
  if (std::smatch match; !size && std::regex_search(file_stem, match, size_pattern)) {
    size = parse_integer(match.str(1));
  }
  if (!size) {
    throw PuzzleError("",
                      "a car list does not state its board size; put it in the file name, as in "
                      "lot-6x6.csv, or pass --board-size 6");
  }
  if (*size < 2 || *size > kMaxBoardSide) {
    throw PuzzleError("",
                      fmt::format("the board size is {}; expected 2 to {}", *size, kMaxBoardSide));
  }
  return static_cast<int>(*size);
}

int read_number(const Record& record, const char* name, int board_size) {
  // Spreadsheets and data frames can write 3 as 3.0.
  const std::string& text = record.at(name);
  double value = 0;
  const char* const end = text.data() + text.size();
  const bool is_integer =
      std::from_chars(text.data(), end, value).ptr == end && value == std::floor(value);
  if (!is_integer || value < 1 || value > board_size) {
    throw PuzzleError("", fmt::format("{} is {}; expected an integer from 1 to the board size, {}",
                                      name, quote_text(text), board_size));
  }
  return static_cast<int>(value);
}

void add_vehicle(const Record& record, CellGrid& grid, PuzzleDefinition& definition) {
  const std::string& label = record.at("car");
  if (!is_piece_label(label)) {
    throw PuzzleError(
        "", fmt::format("car is {}; expected ASCII letters and digits", quote_text(label)));
  }
  if (std::ranges::find(grid.cells, label) != grid.cells.end()) {
    throw PuzzleError("", fmt::format("car {} is listed more than once", label));
  }
  const std::string orientation = boost::to_lower_copy(record.at("orientation"));
  const bool is_horizontal = orientation == "h" || orientation == "horizontal";
  if (!is_horizontal && orientation != "v" && orientation != "vertical") {
    throw PuzzleError("", fmt::format("orientation is {}; expected H or V",
                                      quote_text(record.at("orientation"))));
  }
  const int row = read_number(record, "row", grid.row_count) - 1;
  const int column = read_number(record, "col", grid.row_count) - 1;
  const int length = read_number(record, "length", grid.row_count);
  for (int index = 0; index < length; ++index) {
    draw_cell(grid, is_horizontal ? row : row + index, is_horizontal ? column + index : column,
              label);
  }
  if (length == 1) (is_horizontal ? definition.horizontal : definition.vertical).push_back(label);
}

}  // namespace

bool is_car_list_header(std::string_view line) {
  if (!boost::icontains(line, "orientation")) return false;
  const std::vector<std::string> names = parse_header(line);
  return names.size() > 1 && std::ranges::find(names, "orientation") != names.end();
}

PuzzleDefinition import_car_list(std::span<const TextLine> lines, const std::string& file_stem,
                                 const ReadOptions& options) {
  auto header = std::ranges::find_if(lines, is_car_list_header, &TextLine::text);
  if (header == lines.end()) header = lines.begin();
  const std::vector<std::string> names = parse_header(header->text);
  for (const char* name : kColumnNames) {
    if (std::ranges::count(names, name) == 1) continue;
    throw PuzzleError("", fmt::format("the header must have the column {} once; expected {}", name,
                                      fmt::join(kColumnNames, ",")));
  }
  const int board_size = find_board_size(file_stem, options);
  CellGrid grid = make_empty_grid("start", board_size, board_size);
  PuzzleDefinition definition{.kind = PuzzleKind::kParking, .target = "X"};
  for (const TextLine& line : std::span(header + 1, lines.end())) {
    std::vector<std::string> fields = split_csv_fields(line.text);
    if (std::ranges::all_of(fields, &std::string::empty)) continue;
    Record record;
    for (const char* name : kColumnNames) {
      const auto index = static_cast<std::size_t>(std::ranges::find(names, name) - names.begin());
      record[name] = index < fields.size() ? fields[index] : std::string();
    }
    try {
      add_vehicle(record, grid, definition);
    } catch (const PuzzleError& error) {
      throw add_line_number(error, line.number);
    }
  }
  definition.start = format_grid_text(grid);
  return definition;
}

}  // namespace neroli
