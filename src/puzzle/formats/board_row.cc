// Fogleman lines and database rows, ThinkFun lines and Huarong Dao strings.

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/importers.h"

namespace neroli {
namespace {

constexpr std::size_t kHuarongDaoLength = 20;
constexpr std::size_t kThinkFunLength = 36;

// [MOVES] BOARD [POSITION_COUNT [COUNT_BY_DISTANCE...]]
struct BoardRow {
  std::string_view board{};
  std::vector<std::string_view> other_fields{};
  std::size_t board_index = 0;
};

// Also accepts the separators and quotes of a row that a spreadsheet saved.
BoardRow split_row(std::string_view line) {
  BoardRow row{.other_fields = split_fields(line, " \t,;\"")};
  if (row.other_fields.empty()) return row;
  const auto board = std::ranges::max_element(row.other_fields, {}, &std::string_view::size);
  row.board = *board;
  row.board_index = board - row.other_fields.begin();
  row.other_fields.erase(board);
  return row;
}

bool is_count(std::string_view field) { return parse_integer(field).value_or(-1) >= 0; }

bool has_only_board_characters(std::string_view board) {
  return board.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ.ox@[") == std::string_view::npos;
}

CellGrid split_board(std::string_view board, int column_count) {
  CellGrid grid{.key = "start",
                .row_count = static_cast<int>(board.size()) / column_count,
                .column_count = column_count};
  for (const char character : board) grid.cells.emplace_back(1, character);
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

PuzzleDefinition import_parking_board(std::string_view board) {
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
  CellGrid grid = split_board(board, static_cast<int>(side));
  check_characters(grid, ".ox");
  translate_fogleman_symbols(grid);
  return {.kind = PuzzleKind::kParking, .start = format_grid_text(grid)};
}

std::vector<CellOffset> get_huarong_dao_shape(char label) {
  if (label == 'A') return {{0, 0}, {0, 1}, {1, 0}, {1, 1}};
  if (label <= 'G') return {{0, 0}, {0, 1}};
  if (label <= 'M') return {{0, 0}, {1, 0}};
  return {{0, 0}};
}

PuzzleDefinition import_huarong_dao_board(std::string_view board) {
  if (board.size() != kHuarongDaoLength) {
    throw PuzzleError("", fmt::format("the Huarong Dao string {} has {} characters; expected {}",
                                      quote_text(board), board.size(), kHuarongDaoLength));
  }
  CellGrid grid = split_board(board, 4);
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

PuzzleFormat recognize_board(std::string_view board) {
  if (board.find('@') != std::string_view::npos) return PuzzleFormat::kHuarongDao;
  const bool has_x_in_row_3 =
      board.size() == kThinkFunLength && board.substr(12, 6).find("XX") != std::string_view::npos;
  return has_x_in_row_3 ? PuzzleFormat::kThinkFun : PuzzleFormat::kFogleman;
}

}  // namespace

bool is_board_row(std::string_view line) {
  const BoardRow row = split_row(line);
  if (!has_only_board_characters(row.board) || row.board.size() < 16) return false;
  const auto side = static_cast<std::size_t>(std::sqrt(row.board.size()));
  return row.board.find('@') != std::string_view::npos || row.board.size() > kMaxBoardSide ||
         (side * side == row.board.size() && !row.other_fields.empty());
}

std::vector<TextLine> select_board_rows(std::span<const TextLine> lines) {
  const auto find_marker = [&lines](std::string_view marker) {
    return std::ranges::find(lines, marker,
                             [](const TextLine& line) { return trim_whitespace(line.text); });
  };
  if (const auto begin = find_marker("--- RH-input ---"); begin != lines.end()) {
    lines = {begin + 1, lines.end()};
    lines = {lines.begin(), find_marker("--- end RH-input ---")};
  }
  std::vector<TextLine> rows;
  for (const TextLine& line : lines) {
    const std::string_view text = trim_whitespace(line.text);
    const std::vector<std::string_view> fields = split_fields(text, " \t,;\"");
    const bool is_header =
        rows.empty() &&
        std::ranges::any_of(
            fields, [](std::string_view field) { return boost::iequals(field, "board"); }) &&
        !is_board_row(text);
    const bool is_comment = text == "#" || text.starts_with("# ");
    if (!fields.empty() && !is_header && !is_comment) rows.push_back(line);
  }
  return rows;
}

ImportedPuzzle import_board_row(std::string_view line, PuzzleFormat format) {
  const BoardRow row = split_row(line);
  if (row.board_index > 1 || !std::ranges::all_of(row.other_fields, is_count)) {
    throw PuzzleError("", fmt::format("expected [MOVES] BOARD [POSITION_COUNT], found {}",
                                      quote_text(trim_whitespace(line))));
  }
  ImportedPuzzle imported{.format =
                              format == PuzzleFormat::kAuto ? recognize_board(row.board) : format};
  if (row.board_index == 1) imported.stated_moves = parse_integer(row.other_fields[0]);
  if (row.other_fields.size() > row.board_index) {
    imported.stated_positions = parse_integer(row.other_fields[row.board_index]);
  }
  if (imported.format == PuzzleFormat::kHuarongDao) {
    imported.definition = import_huarong_dao_board(row.board);
    if (imported.stated_moves == 0U) imported.stated_moves.reset();  // 0 means unsolvable.
    return imported;
  }
  imported.definition = import_parking_board(row.board);
  // Without a mark of either format, the native rule for A and X applies.
  const bool has_fogleman_mark = format == PuzzleFormat::kFogleman || !row.other_fields.empty() ||
                                 row.board.find_first_of("ox") != std::string_view::npos;
  if (imported.format == PuzzleFormat::kThinkFun) {
    imported.definition.target.emplace("X");
  } else if (has_fogleman_mark || row.board.size() == kThinkFunLength) {
    if (row.board.find('A') != std::string_view::npos) imported.definition.target.emplace("A");
  }
  return imported;
}

}  // namespace neroli
