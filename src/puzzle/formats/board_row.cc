// Fogleman lines and database rows, ThinkFun lines and Huarong Dao strings.

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/importers.h"
#include "puzzle/formats/parking_lot.h"

namespace neroli {
namespace {

constexpr std::size_t kHuarongDaoLength = 20;
constexpr std::string_view kRowSeparators = " \t,;\"";

// [MOVES] BOARD [POSITION_COUNT [COUNT_BY_DISTANCE...]]
struct BoardRow {
  std::string_view board{};
  std::vector<std::string_view> other_fields{};
  std::size_t board_index = 0;
};

// Also accepts the separators and quotes of a row that a spreadsheet saved.
BoardRow split_row(std::string_view line) {
  BoardRow row{.other_fields = split_fields(line, kRowSeparators)};
  if (row.other_fields.empty()) return row;
  const auto board = std::ranges::max_element(row.other_fields, {}, &std::string_view::size);
  row.board = *board;
  row.board_index = board - row.other_fields.begin();
  row.other_fields.erase(board);
  return row;
}

// An unknown count is negative, "-" or "?".
bool is_count(std::string_view field) {
  const std::optional<StatedFigure> figure = parse_stated_figure(field);
  return !figure || !figure->values.empty();
}

// Returns the figure at the beginning of `rest`, which follows a board. Only the separator after
// the board ends it, because another can group its digits. Precondition: `rest` has a field.
std::optional<StatedFigure> parse_position_count(std::string_view rest) {
  const std::string_view first_field = split_fields(rest, kRowSeparators).front();
  const std::string_view gap(rest.begin(), first_field.begin());
  const std::size_t index = gap.ends_with('"') ? gap.size() - 1 : gap.find_first_of(",;\t");
  const std::string_view separator = index < gap.size() ? gap.substr(index, 1) : " ";
  const auto figure = parse_stated_figure(split_fields(rest.substr(gap.size()), separator).front());
  return figure && !figure->values.empty() ? figure : parse_stated_figure(first_field);
}

bool has_only_board_characters(std::string_view board) {
  const auto is_cell = [](char character) {
    return is_piece_label({&character, 1}) ||
           std::string_view(".-_#@[").find(character) != std::string_view::npos;
  };
  // A line that is short enough to be a row of a grid needs the usual symbols.
  if (board.size() <= kMaxBoardSide) {
    return board.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ.ox@[") == std::string_view::npos;
  }
  return std::ranges::all_of(board, is_cell) &&
         board.find_first_not_of("-_#") != std::string_view::npos;
}

CellGrid split_board(const TextLine& board, int column_count, std::vector<TextLine>& start_rows) {
  for (std::size_t offset = 0; offset < board.text.size(); offset += column_count) {
    start_rows.push_back(crop_line(board, board.text.substr(offset, column_count)));
  }
  CellGrid grid{.key = "start",
                .row_count = static_cast<int>(board.text.size()) / column_count,
                .column_count = column_count};
  for (const char character : board.text) grid.cells.emplace_back(1, character);
  return grid;
}

void check_characters(const CellGrid& grid, std::string_view symbols) {
  for (std::size_t cell = 0; cell < grid.cells.size(); ++cell) {
    const char character = grid.cells[cell][0];
    if ((character >= 'A' && character <= 'Z') || symbols.find(character) != std::string::npos) {
      continue;
    }
    throw PuzzleError(
        locate_diagnostic(grid, cell,
                          fmt::format("{} is neither an upper-case letter nor one of {}",
                                      quote_text(grid.cells[cell]), fmt::join(symbols, " "))));
  }
}

// True if `label`, which is "o" or "x", is the target, or a vehicle in an exit row without A and X.
bool can_be_line_target(const CellGrid& grid, const std::string& label,
                        const ReadOptions& options) {
  if (options.target) return options.target == label;
  if (options.format == PuzzleFormat::kFogleman || options.format == PuzzleFormat::kThinkFun)
    return false;
  const std::vector<std::string> lane = list_lane_vehicles(grid, get_default_exit(grid.row_count));
  const auto is_in_lane = [&](const std::string& name) {
    return std::ranges::count(lane, name) > 0;
  };
  return is_in_lane(label) && !is_in_lane("A") && !is_in_lane("X") &&
         is_vehicle(collect_labeled_cells(grid, ".#").at(label), grid.column_count);
}

// Beside another symbol for the empty cells, one straight line of "o" can also be a vehicle.
void check_no_vehicle_o(const CellGrid& grid, const ReadOptions& options) {
  if (options.format == PuzzleFormat::kFogleman || options.format == PuzzleFormat::kThinkFun ||
      !has_cell(grid, ".") || !has_cell(grid, "o") || has_lower_case_labels(grid) ||
      can_be_line_target(grid, "o", options)) {
    return;
  }
  const std::vector<CellIndex> cells = collect_labeled_cells(grid, ".#").at("o");
  if (!is_vehicle(cells, grid.column_count)) return;
  throw PuzzleError(locate_diagnostic(
      grid, cells[0], R"(o can be a vehicle or empty cells; use another label, or write ".")"));
}

CellGrid read_parking_board(const TextLine& line, const ReadOptions& options,
                            std::vector<TextLine>& start_rows) {
  const std::string_view board = line.text;
  const auto side = static_cast<std::size_t>(std::sqrt(board.size()));
  if (side < 3 || side * side != board.size()) {
    throw PuzzleError("", fmt::format("the board {} has {} characters; expected a square, such as "
                                      "36, or the 20 of a Huarong Dao string",
                                      quote_text(board), board.size()));
  }
  if (side > kMaxBoardSide) {
    throw PuzzleError("",
                      fmt::format("the board has {} rows, the limit is {}", side, kMaxBoardSide));
  }
  CellGrid grid = split_board(line, static_cast<int>(side), start_rows);
  check_no_vehicle_zero(grid);
  translate_foreign_empty_symbols(grid);
  check_no_vehicle_o(grid, options);
  if (!has_lower_case_labels(grid)) {
    for (const auto& [label, symbol] : {std::pair("o", "."), std::pair("x", "#")}) {
      if (!can_be_line_target(grid, label, options)) replace_cells(grid, label, symbol);
    }
  }
  check_cell_symbols(grid, ".#");
  if (has_lower_case_labels(grid) && !can_be_line_target(grid, "x", options)) {
    translate_walls_beside_lower_case(grid, options.format == PuzzleFormat::kFogleman ||
                                                options.format == PuzzleFormat::kThinkFun);
  }
  return grid;
}

// A line does not say whether it follows Fogleman, whose target is A, or ThinkFun, whose is X.
std::string choose_line_target(const CellGrid& grid, std::string_view board,
                               const ReadOptions& options, Edge stated_exit) {
  if (options.target) return *options.target;
  if (options.format == PuzzleFormat::kFogleman) return "A";
  if (options.format == PuzzleFormat::kThinkFun) return "X";
  LotExit exit = get_default_exit(grid.row_count);
  if (is_side_edge(stated_exit)) exit.edge = stated_exit;
  const std::vector<std::string> lane = list_lane_vehicles(grid, exit);
  const bool is_x_in_lane = std::ranges::count(lane, "X") > 0;
  const bool is_fogleman = board.find_first_of("ox") != std::string_view::npos && !is_x_in_lane;
  std::string label = is_x_in_lane || (has_cell(grid, "X") && !has_cell(grid, "A")) ? "X" : "A";
  check_conventional_target(grid, label);
  if (is_fogleman) return label;
  if (lane.empty() && label == "A" && has_cell(grid, "X")) {
    throw make_target_error(grid, exit, "the lot has both A and X, and neither is in the exit row");
  }
  if (!lane.empty() && lane[0] != label) {
    throw make_target_error(grid, exit,
                            fmt::format("vehicle {} is between {} and the exit", lane[0], label));
  }
  return label;
}

// Unlike a bare grid, a line has no frame, so such a border would count as cells of the lot.
void check_no_wall_frame(const CellGrid& grid, PuzzleFormat format) {
  const int last = grid.row_count - 1;
  int gap_count = 0;
  for (int cell = 0; cell < std::ssize(grid.cells); ++cell) {
    const bool is_border = cell / grid.row_count % last == 0 || cell % grid.row_count % last == 0;
    if (is_border && grid.cells[cell] != "#") ++gap_count;
  }
  if (gap_count > 1 && !has_partial_frame(grid)) return;
  const std::string name(get_format_name(format));
  throw PuzzleError(
      {.message =
           "the outer walls can be a frame; if so, delete them, or else pass --format " + name,
       .option = "format",
       .candidates = {name}});
}

std::vector<CellOffset> get_huarong_dao_shape(char label) {
  if (label == 'A') return {{0, 0}, {0, 1}, {1, 0}, {1, 1}};
  if (label <= 'G') return {{0, 0}, {0, 1}};
  if (label <= 'M') return {{0, 0}, {1, 0}};
  return {{0, 0}};
}

PuzzleDefinition import_huarong_dao_board(const TextLine& line, std::vector<TextLine>& start_rows) {
  const std::string_view board = line.text;
  if (board.size() != kHuarongDaoLength) {
    throw PuzzleError("", fmt::format("the Huarong Dao string {} has {} characters; expected {}",
                                      quote_text(board), board.size(), kHuarongDaoLength));
  }
  CellGrid grid = split_board(line, 4, start_rows);
  check_characters(grid, "@[");
  for (std::string& cell : grid.cells) {
    if (cell == "@") cell = '.';
    if (cell == "[") cell = 'a';
  }
  for (const auto& [label, cells] : collect_labeled_cells(grid, ".")) {
    if (compute_shape(cells, grid.column_count) == get_huarong_dao_shape(label[0])) continue;
    throw PuzzleError(locate_diagnostic(
        grid, cells[0],
        fmt::format("piece {} has the wrong shape: A is 2x2, B to G are 2 wide, H to M are 2 tall "
                    "and the others have one cell",
                    label)));
  }
  return {.start = format_grid_text(grid), .goals = {"....\n....\n....\n.AA.\n.AA.\n"}};
}

}  // namespace

bool is_board_row(std::string_view line) {
  const BoardRow row = split_row(line);
  // Beside a count, "#" is a wall of a short lot and not of a row of a grid.
  if ((row.board.size() == 16 || row.board.size() == 25) && !row.other_fields.empty() &&
      std::ranges::all_of(row.other_fields, is_count) &&
      row.board.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ.ox#") == std::string_view::npos &&
      row.board.find_first_of(".o") != std::string_view::npos) {
    return true;
  }
  if (!has_only_board_characters(row.board) || row.board.size() < 16) return false;
  const auto side = static_cast<std::size_t>(std::sqrt(row.board.size()));
  return row.board.find('@') != std::string_view::npos || row.board.size() > kMaxBoardSide ||
         (side * side == row.board.size() && !row.other_fields.empty());
}

std::vector<TextLine> select_board_rows(std::span<const TextLine> lines) {
  constexpr std::string_view kSectionBegin = "--- RH-input ---";
  constexpr std::string_view kSectionEnd = "--- end RH-input ---";
  const bool has_sections = std::ranges::any_of(
      lines, [&](const TextLine& line) { return trim_whitespace(line.text) == kSectionBegin; });
  bool is_selected = !has_sections;
  std::vector<TextLine> rows;
  for (const TextLine& line : lines) {
    const std::string_view text = trim_whitespace(line.text);
    if (has_sections && (text == kSectionBegin || text == kSectionEnd)) {
      is_selected = text == kSectionBegin;
      continue;
    }
    if (!is_selected) continue;
    const std::vector<std::string_view> fields = split_fields(text, kRowSeparators);
    const bool is_header =
        rows.empty() &&
        std::ranges::any_of(
            fields, [](std::string_view field) { return boost::iequals(field, "board"); }) &&
        !is_board_row(text);
    if (!fields.empty() && !is_header && !is_comment_line(text)) rows.push_back(line);
  }
  return rows;
}

bool is_comment_line(std::string_view line) { return line == "#" || line.starts_with("# "); }

ImportedPuzzle import_board(const TextLine& board, const ReadOptions& options,
                            std::vector<TextLine>& start_rows, Edge stated_exit) {
  const bool is_lot =
      options.format == PuzzleFormat::kFogleman || options.format == PuzzleFormat::kThinkFun;
  if (options.format == PuzzleFormat::kHuarongDao ||
      (!is_lot && board.text.find('@') != std::string_view::npos)) {
    return {.definition = import_huarong_dao_board(board, start_rows),
            .format = PuzzleFormat::kHuarongDao};
  }
  const CellGrid grid = read_parking_board(board, options, start_rows);
  const std::string target = choose_line_target(grid, board.text, options, stated_exit);
  const PuzzleFormat recognized = target == "X" ? PuzzleFormat::kThinkFun : PuzzleFormat::kFogleman;
  if (options.format == PuzzleFormat::kAuto) check_no_wall_frame(grid, recognized);
  return {.definition = {.kind = PuzzleKind::kParking,
                         .start = format_grid_text(grid),
                         .target = target},
          .format = is_lot ? options.format : recognized};
}

ImportedPuzzle import_board_row(const TextLine& line, const ReadOptions& options,
                                std::vector<TextLine>& start_rows) {
  const BoardRow row = split_row(line.text);
  if (row.board.empty() || row.board_index > 1 ||
      !std::ranges::all_of(row.other_fields, is_count)) {
    throw PuzzleError("", fmt::format("expected [MOVES] BOARD [POSITION_COUNT], found {}; other "
                                      "columns need a CSV header, such as name,board",
                                      quote_text(trim_whitespace(line.text))));
  }
  ImportedPuzzle imported = import_board(crop_line(line, row.board), options, start_rows);
  if (row.board_index == 1) imported.stated_moves = parse_stated_figure(row.other_fields[0]);
  if (row.other_fields.size() > row.board_index) {
    imported.stated_positions = parse_position_count({row.board.end(), line.text.end()});
  }
  if (imported.format == PuzzleFormat::kHuarongDao && imported.stated_moves &&
      imported.stated_moves->can_be(0)) {
    imported.stated_moves.reset();  // 0 means unsolvable.
  }
  return imported;
}

}  // namespace neroli
