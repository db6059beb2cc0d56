#include "puzzle/formats/board_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <regex>
#include <set>
#include <utility>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/grid_drawing.h"

namespace neroli {
namespace {

const ColumnNames kBoardColumn{"board"};

constexpr std::size_t kMinBoardCellCount = 9;
constexpr std::string_view kTilePuzzle = "12/34/50";

// True if `text` has the cells of a lot from 3x3 to 5x5, with any labels.
bool is_short_lot(std::string_view text) {
  std::size_t side = 3;
  while (side < 5 && side * side < text.size()) ++side;
  if (side * side != text.size()) return false;
  std::string rows;
  for (std::size_t offset = 0; offset < text.size(); offset += side)
    rows += fmt::format("{}\n", text.substr(offset, side));
  try {
    CellGrid grid = parse_cell_grid("start", rows);
    translate_foreign_empty_symbols(grid);
    return !collect_labeled_cells(grid, kDrawingSymbols).empty() && can_be_lot(grid);
  } catch (const PuzzleError&) {
    return false;
  }
}

// True for text such as an address or a file name. A vehicle has several cells, so one typo in a
// lot leaves at most two labels that occur once. Huarong Dao has more, but none in lower case.
bool has_unpaired_letters(std::string_view text) {
  const auto is_unpaired_label = [text](char character) {
    return is_piece_label({&character, 1}) && text.find(character) == text.rfind(character);
  };
  return text.find_first_of("abcdefghijklmnpqrstuvwyz") != std::string_view::npos &&
         std::ranges::count_if(std::set(text.begin(), text.end()), is_unpaired_label) > 2;
}

// True if `text` can be a board, even a mistyped one.
bool can_be_board(std::string_view text) {
  const auto contains = [text](std::string_view part) {
    return text.find(part) != std::string_view::npos;
  };
  if (has_joined_rows(text)) {
    const std::vector<std::string_view> rows = split_fields(text, "/");
    const bool has_tokens = std::ranges::all_of(rows, has_inner_whitespace);
    const bool is_rectangle = std::ranges::all_of(rows, [&](std::string_view row) {
      return split_row_cells(row, has_tokens).size() == split_row_cells(rows[0], has_tokens).size();
    });
    const bool has_empty_cell = text.find_first_of("._-o0") != std::string_view::npos ||
                                (has_tokens && text.size() >= kMinBoardCellCount + 2);
    if (has_only_drawing_characters(text) &&
        (contains("..") || contains("ooo") || (is_rectangle && has_empty_cell))) {
      return true;
    }
    const TextLine line{.text = text};
    return rows.size() <= kMaxBoardSide && text.find_first_of("12") != std::string_view::npos &&
           has_complete_tiles(parse_drawing({&line, 1}).rows);
  }
  const auto is_vehicle_pair = [](char left, char right) {
    return left == right && left >= 'A' && left <= 'Z';
  };
  return is_board_row(text) || is_short_lot(text) ||
         (text.size() >= kMinBoardCellCount && !has_inner_whitespace(text) &&
          std::ranges::adjacent_find(text, is_vehicle_pair) != text.end() &&
          (std::ranges::count(text, '.') > 1 || contains("oo") || contains("@") || contains("--") ||
           contains("__") || contains("000")) &&
          !has_unpaired_letters(text));
}

// True for a date, a list of years, and capitalized words of which no two share a piece. Such text
// can be a valid grid too, with "0" or "o" as its empty cells. Any three pairs of digits count as
// a date, except for a puzzle of the tiles 1 to 5 that has no valid day and month.
bool is_date_or_word_list(std::string_view text) {
  static const std::regex date_pattern(
      fmt::format(R"(({0}/{1}|{1}/{0})/\d\d|\d\d/{0}/{1}|((19|20)\d\d/)+(19|20)\d\d)",
                  "(0[1-9]|1[0-2])", R"((0[1-9]|[12]\d|3[01]))"));
  static const std::regex number_list_pattern(R"(\d\d/\d\d/\d\d)");
  static const std::regex word_list_pattern("([A-Z][a-z]+/)+[A-Z][a-z]+");
  constexpr std::size_t kMaxListLength = 128;  // Bounds the recursion of regex_match.
  if (text.size() > kMaxListLength) return false;
  if (std::regex_match(text.begin(), text.end(), date_pattern)) return true;
  if (std::regex_match(text.begin(), text.end(), number_list_pattern))
    return !std::ranges::is_permutation(text, kTilePuzzle);
  if (!std::regex_match(text.begin(), text.end(), word_list_pattern)) return false;
  const auto has_one_label = [](std::string_view row) {
    return row.find_first_not_of("ox", 1) == std::string_view::npos;
  };
  const auto has_common_piece = [](std::string_view upper_row, std::string_view lower_row) {
    for (std::size_t index = 0; index < std::min(upper_row.size(), lower_row.size()); ++index) {
      if (upper_row[index] == lower_row[index] && upper_row[index] != 'o') return true;
    }
    return false;
  };
  const std::vector<std::string_view> rows = split_fields(text, "/");
  return std::ranges::none_of(rows, has_one_label) &&
         std::ranges::adjacent_find(rows, has_common_piece) == rows.end();
}

// True if `text` makes a row of a line that would otherwise be a title, a comment or a note.
bool is_probable_board(std::string_view text) {
  return can_be_board(text) && !is_date_or_word_list(text);
}

// True for a board of digits that has the size of a date: three rows of two cells.
bool has_date_size(std::string_view board) {
  const std::vector<std::string_view> rows = split_fields(board, "/");
  return rows.size() == 3 && board.find_first_not_of("0123456789/._- ") == std::string_view::npos &&
         std::ranges::all_of(rows, [](std::string_view row) {
           return split_row_cells(row, has_inner_whitespace(row)).size() == 2;
         });
}

// True for a date that is also a board of connected pieces, such as "12/03/45" or "11/02/03".
bool is_tile_date(std::string_view text) {
  if (!is_date_or_word_list(text) || !has_date_size(text) || !can_be_board(text)) return false;
  std::string rows(text);
  std::ranges::replace(rows, '/', '\n');
  CellGrid grid = parse_cell_grid("start", rows);
  translate_empty_symbols(grid);
  const auto pieces = collect_labeled_cells(grid, kDrawingSymbols);
  return !pieces.empty() && std::ranges::all_of(pieces, [&](const auto& piece) {
    return is_shape_connected(compute_shape(piece.second, grid.column_count));
  });
}

bool is_probable_board_or_tile_date(std::string_view text) {
  return is_probable_board(text) || is_tile_date(text);
}

// Returns the boards that have the size of a date, in the rows that are certainly no comments.
std::vector<std::string> list_date_sized_boards(const CsvTable& table) {
  const std::size_t column = table.get_column(kBoardColumn);
  std::vector<std::string> boards;
  for (const CsvRecord& record : table.get_records()) {
    if (column >= record.size()) continue;
    const std::string& board = record[column].text;
    if (has_date_size(board) && can_be_board(board) &&
        (!is_comment_line(record[0].text) || is_probable_board(board))) {
      boards.push_back(board);
    }
  }
  return boards;
}

bool is_date_of_five_tiles(std::string_view text) {
  return std::ranges::is_permutation(text, kTilePuzzle) && is_date_or_word_list(text);
}

// Returns the predicate for a date that resembles the boards of `table`, or null if none does.
KeyPredicate select_date_predicate(const CsvTable& table) {
  const std::vector<std::string> boards = list_date_sized_boards(table);
  if (boards.empty()) return nullptr;
  const auto has_five_tiles = [](const std::string& board) {
    return std::ranges::includes(std::set(board.begin(), board.end()), std::string_view("12345"));
  };
  return std::ranges::all_of(boards, has_five_tiles) ? is_date_of_five_tiles : is_tile_date;
}

// Returns the columns that state the optimum, such as "Moves", "Min. moves" or "# of moves". Other
// words, as in "Max moves" or "First moves", name another figure, and so can any beside the
// documented names.
std::vector<std::size_t> list_moves_columns(const CsvRecord& header) {
  static const std::regex name_pattern(fmt::format(
      "{0}*(moves|movecount|solutionlength){0}*|optim(al|um)",
      "(min(imum|imal)?|optim(al|um)|shortest|fewest|least|num(ber)?|no|of|total|count|needed|"
      "required|tosolve)"));
  constexpr std::size_t kMaxNameLength = 64;  // Bounds the recursion of regex_match.
  std::vector<std::size_t> columns;
  std::vector<std::size_t> documented_columns;
  for (std::size_t index = 0; index < header.size(); ++index) {
    std::string name = boost::to_lower_copy(header[index].text);
    std::erase_if(name, [](char byte) { return byte < 'a' || byte > 'z'; });
    if (name.size() <= kMaxNameLength && std::regex_match(name, name_pattern))
      columns.push_back(index);
    if (name == "moves" || name == "optimalmoves") documented_columns.push_back(index);
  }
  return documented_columns.empty() ? columns : documented_columns;
}

// Returns the predicate for a board inside quotes. A date can be one too: among tile puzzles, or
// if its digits are complete tiles.
KeyPredicate select_board_predicate(std::span<const TextLine> lines) {
  const auto has_tile_date = [](const TextLine& line) {
    return std::ranges::any_of(split_leading_line(line.text), is_tile_date);
  };
  const bool can_hide_tile_date =
      std::ranges::any_of(lines, has_tile_date) &&
      !list_date_sized_boards(CsvTable(lines, kBoardColumn, is_probable_board,
                                       /*required_column_count=*/1, PuzzleFormat::kCarCsv))
           .empty();
  if (can_hide_tile_date) return is_probable_board_or_tile_date;
  return
      [](std::string_view text) { return is_probable_board(text) || is_date_of_five_tiles(text); };
}

// The board column needs less evidence of a board than other fields: a horizontal vehicle, and
// one symbol for empty cells in at least half of `text`.
bool resembles_sparse_lot(std::string_view text) {
  constexpr std::string_view kEmptySymbols = ".o-_";
  const auto is_vehicle_pair = [&](char left, char right) {
    return left == right && kEmptySymbols.find(left) == std::string_view::npos &&
           is_piece_label(std::string_view(&left, 1));
  };
  const auto fills_half = [text](char symbol) {
    return 2 * std::ranges::count(text, symbol) >= std::ssize(text);
  };
  return text.size() >= kMinBoardCellCount && !has_inner_whitespace(text) &&
         std::ranges::any_of(kEmptySymbols, fills_half) &&
         std::ranges::adjacent_find(text, is_vehicle_pair) != text.end();
}

// A row is a comment unless a field after its "# " has a board. Rows of tokens can begin with a
// wall.
bool is_comment_record(const CsvRecord& record, std::size_t board_column) {
  if (board_column < record.size() && resembles_sparse_lot(record[board_column].text)) return false;
  const std::string& first = record[0].text;
  return is_comment_line(first) && !(has_joined_rows(first) && can_be_board(first)) &&
         std::ranges::none_of(std::span(record).subspan(1), is_probable_board, &CsvField::text);
}

// A column of that name can also hold a category, such as "easy".
std::optional<PuzzleKind> find_stated_kind(const std::string& text) {
  for (const PuzzleKind kind : {PuzzleKind::kSliding, PuzzleKind::kParking}) {
    if (boost::to_lower_copy(text) == get_kind_name(kind)) return kind;
  }
  return std::nullopt;
}

// --format applies to the whole file, so in a table only "csv" confirms the reading of a board.
ImportedPuzzle import_board_field(const TextLine& board, ReadOptions options,
                                  std::vector<TextLine>& start_rows, Edge stated_exit) {
  try {
    if (!has_joined_rows(board.text)) return import_board(board, options, start_rows, stated_exit);
    if (options.format != PuzzleFormat::kCarCsv) options.format = PuzzleFormat::kAuto;
    return import_grid({&board, 1}, options, start_rows, stated_exit);
  } catch (const PuzzleError& error) {
    Diagnostic diagnostic = error.get_diagnostic();
    if (diagnostic.option != "format" || diagnostic.candidates.size() != 1) throw;
    boost::replace_last(diagnostic.message, "--format " + diagnostic.candidates[0], "--format csv");
    diagnostic.candidates = {"csv"};
    throw PuzzleError(std::move(diagnostic));
  }
}

}  // namespace

bool is_board_table_header(std::string_view line) {
  return !trim_whitespace(line).starts_with("# ") && is_csv_header(line, kBoardColumn);
}

bool BoardTable::is_leading_row(std::string_view line) const {
  const std::vector<std::string_view> parts = split_leading_line(line);
  const bool is_comment = !parts.empty() && is_comment_line(parts[0]);
  const auto is_separator = [](char byte) { return byte == ',' || byte == ';' || byte == '\t'; };
  const auto is_board = [&](std::string_view part) {
    return is_probable_board(part) ||
           (is_board_date_ != nullptr && !is_comment && is_board_date_(part) &&
            std::cmp_greater_equal(std::count_if(line.begin(), part.begin(), is_separator),
                                   board_column_));
  };
  return std::ranges::any_of(std::span(parts).subspan(is_comment ? 1 : 0), is_board);
}

bool BoardTable::can_be_dated_comment(const CsvRecord& record) const {
  if (board_column_ >= record.size() || !is_comment_record(record, board_column_)) return false;
  const std::string& board = record[board_column_].text;
  const std::string_view name = record[0].text;
  const bool is_card_number = name.size() > 2 && name.size() < 6 && parse_integer(name.substr(2));
  return (is_board_date_ != nullptr && is_board_date_(board)) ||
         (!is_format_confirmed_ && is_card_number && is_date_of_five_tiles(board));
}

BoardTable::BoardTable(std::span<const TextLine> lines, PuzzleFormat format)
    : table_(lines, kBoardColumn, select_board_predicate(lines), /*required_column_count=*/1,
             format),
      board_column_(table_.get_column(kBoardColumn)),
      is_format_confirmed_(format == PuzzleFormat::kCarCsv),
      is_board_date_(is_format_confirmed_ ? nullptr : select_date_predicate(table_)),
      name_column_(table_.find_column({"name", "title", "card", "level", "id"})),
      moves_columns_(list_moves_columns(table_.get_header())),
      positions_column_(
          table_.find_column({"positions", "reachablepositions", "positioncount",
                              "numberofpositions", "reachablestates", "clustersize", "size"})),
      target_column_(table_.find_column({"target"})),
      exit_column_(table_.find_column({"exit"})),
      metric_column_(table_.find_column({"metric"})),
      kind_column_(table_.find_column({"kind"})),
      tier_column_(table_.find_column({"tier"})) {
  if (table_.find_column({"goal", "goals"})) {
    throw add_text_position(
        {"", "a goal column is not supported; use the TOML keys start and goal"},
        {.line = lines.front().number});
  }
  // The rows below another header would be read with the columns of the first.
  const auto is_board_name = [](const CsvField& field) {
    return boost::iequals(field.text, *kBoardColumn.begin());
  };
  for (const CsvRecord* record : list_records()) {
    if (std::ranges::none_of(*record, is_board_name) ||
        (board_column_ < record->size() && has_joined_rows((*record)[board_column_].text)) ||
        std::ranges::any_of(*record, can_be_board, &CsvField::text) ||
        std::ranges::equal(*record, table_.get_header(), {}, &CsvField::text, &CsvField::text)) {
      continue;
    }
    throw add_text_position(
        {"", fmt::format("the row can be a second header; delete line {} if it is a title, or use "
                         "a file for each table",
                         lines.front().number)},
        {.line = record->front().position.line});
  }
}

std::vector<const CsvRecord*> BoardTable::list_records() const {
  std::vector<const CsvRecord*> records;
  for (const CsvRecord& record : table_.get_records()) {
    if (!is_comment_record(record, board_column_) || can_be_dated_comment(record))
      records.push_back(&record);
  }
  return records;
}

ImportedPuzzle BoardTable::import_record(const CsvRecord& record, ReadOptions options,
                                         std::vector<TextLine>& start_rows) const {
  if (can_be_dated_comment(record)) {
    throw PuzzleError({.message =
                           "the row can be a puzzle or a comment with a date; delete its \"# \" "
                           "if it is a puzzle, or pass --format csv to ignore it",
                       .option = "format",
                       .candidates = {"csv"}});
  }
  const CsvRecord fields = table_.align_record(record, board_column_);
  if (fields[board_column_].text.empty()) throw PuzzleError("", "the row has no board");
  const auto get_text = [&](std::optional<std::size_t> column) {
    return column ? fields[*column].text : std::string();
  };
  if (!options.target && !get_text(target_column_).empty())
    options.target = get_text(target_column_);
  if (!options.kind) options.kind = find_stated_kind(get_text(kind_column_));
  const std::string exit = boost::to_lower_copy(get_text(exit_column_));
  const Edge edge = exit.empty() ? Edge::kRight : parse_edge(exit);
  const CsvField& board = record[board_column_];  // Unlike `fields`, it outlives `start_rows`.
  const TextLine line{
      .number = board.position.line, .text = board.text, .column = board.position.column};
  ImportedPuzzle imported = import_board_field(line, options, start_rows, edge);
  if (options.kind && options.kind != imported.definition.kind) {
    throw PuzzleError("kind",
                      fmt::format("a board in this form is {}; write \"/\" between its rows",
                                  get_kind_name(imported.definition.kind)));
  }
  imported.definition.name = replace_invalid_utf8(get_text(name_column_));
  imported.stated_moves.reset();
  for (const std::size_t column : moves_columns_) {
    imported.stated_moves = combine_stated_figures(std::move(imported.stated_moves),
                                                   parse_stated_figure(get_text(column)));
  }
  imported.stated_positions = parse_stated_figure(get_text(positions_column_));
  // A column of that name can also describe the board, as "6x6" or "small".
  if (const auto& figure = imported.stated_positions;
      figure && figure->values.empty() &&
      boost::iequals(table_.get_header()[positions_column_.value_or(0)].text, "size") &&
      (is_size_line(figure->text) ||
       figure->text.find_first_of("0123456789") == std::string::npos)) {
    imported.stated_positions.reset();
  }
  imported.tier = replace_invalid_utf8(get_text(tier_column_));
  if (!exit.empty()) imported.definition.exit = edge;
  // resolve_puzzle rejects the target of a sliding puzzle. That of Huarong Dao is always A.
  if (const std::string target = get_text(target_column_);
      is_piece_label(target) && (imported.format != PuzzleFormat::kHuarongDao || target != "A")) {
    imported.definition.target = options.target;
  }
  if (!exit.empty() && imported.drawn_exit && imported.drawn_exit != imported.definition.exit) {
    throw PuzzleError("exit",
                      fmt::format("the column has {}, but the gap in the frame is at the {}", exit,
                                  get_edge_name(*imported.drawn_exit)));
  }
  if (const std::string metric = get_text(metric_column_); !metric.empty()) {
    imported.definition.metric = parse_metric(boost::to_lower_copy(metric));
  }
  return imported;
}

}  // namespace neroli
