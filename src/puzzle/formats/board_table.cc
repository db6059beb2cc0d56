#include "puzzle/formats/board_table.h"

#include <boost/algorithm/string/case_conv.hpp>

namespace neroli {
namespace {

const ColumnNames kBoardColumn{"board"};

std::optional<std::uint64_t> parse_stated_count(std::string_view text) {
  const std::int64_t count = parse_csv_integer(text).value_or(-1);
  if (count < 0) return std::nullopt;
  return count;
}

}  // namespace

bool is_board_table_header(std::string_view line) {
  return !trim_whitespace(line).starts_with("# ") && is_csv_header(line, kBoardColumn);
}

BoardTable::BoardTable(std::span<const TextLine> lines)
    : table_(lines, kBoardColumn),
      board_column_(table_.get_column(kBoardColumn)),
      name_column_(table_.find_column({"name", "title", "card", "level", "id"})),
      moves_column_(table_.find_column({"moves", "optimalmoves"})),
      positions_column_(
          table_.find_column({"positions", "reachablepositions", "clustersize", "size"})),
      target_column_(table_.find_column({"target"})),
      exit_column_(table_.find_column({"exit"})),
      metric_column_(table_.find_column({"metric"})) {
  if (table_.find_column({"goal"})) {
    throw add_text_position(
        {"", "a goal column is not supported; use the TOML keys start and goal"},
        {.line = lines.front().number});
  }
}

std::vector<const CsvRecord*> BoardTable::list_records() const {
  std::vector<const CsvRecord*> records;
  for (const CsvRecord& record : table_.get_records()) {
    const bool has_board = board_column_ > 0 && board_column_ < record.size() &&
                           is_board_row(record[board_column_].text);
    if (has_board || !is_comment_line(record[0].text)) records.push_back(&record);
  }
  return records;
}

ImportedPuzzle BoardTable::import_record(const CsvRecord& record, ReadOptions options,
                                         std::vector<TextLine>& start_rows) const {
  const CsvRecord fields = table_.align_record(record, board_column_);
  if (fields[board_column_].text.empty()) throw PuzzleError("", "the row has no board");
  const auto get_text = [&](std::optional<std::size_t> column) {
    return column ? fields[*column].text : std::string();
  };
  if (!options.target && !get_text(target_column_).empty())
    options.target = get_text(target_column_);
  const CsvField& board = record[board_column_];  // Unlike `fields`, it outlives `start_rows`.
  const TextLine line{
      .number = board.position.line, .text = board.text, .column = board.position.column};
  ImportedPuzzle imported = has_joined_rows(board.text)
                                ? import_grid({&line, 1}, options, start_rows)
                                : import_board(line, options, start_rows);
  imported.definition.name = replace_invalid_utf8(get_text(name_column_));
  imported.stated_moves = parse_stated_count(get_text(moves_column_));
  imported.stated_positions = parse_stated_count(get_text(positions_column_));
  if (const std::string exit = get_text(exit_column_); !exit.empty()) {
    imported.definition.exit = parse_edge(boost::to_lower_copy(exit));
  }
  if (const std::string metric = get_text(metric_column_); !metric.empty()) {
    imported.definition.metric = parse_metric(boost::to_lower_copy(metric));
  }
  return imported;
}

}  // namespace neroli
