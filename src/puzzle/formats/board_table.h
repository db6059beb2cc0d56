#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "puzzle/formats/csv_table.h"
#include "puzzle/formats/importers.h"

namespace neroli {

bool is_board_table_header(std::string_view line);

// A CSV pack with a header, in which one column has the board. All members throw PuzzleError.
class BoardTable {
 public:
  // Precondition: is_board_table_header(lines.front().text).
  BoardTable(std::span<const TextLine> lines, PuzzleFormat format);

  // True if `line`, which is above the header, has a board, unlike a title or a comment.
  [[nodiscard]] bool is_leading_row(std::string_view line) const;

  // Returns the records that are not comments. They live as long as the table.
  [[nodiscard]] std::vector<const CsvRecord*> list_records() const;

  ImportedPuzzle import_record(const CsvRecord& record, ReadOptions options,
                               std::vector<TextLine>& start_rows) const;

 private:
  // True for a record such as "# 1,12/03/45", or with any comment among tile puzzles.
  [[nodiscard]] bool can_be_dated_comment(const CsvRecord& record) const;

  CsvTable table_;
  std::size_t board_column_;
  bool is_format_confirmed_;
  KeyPredicate is_board_date_;  // Null if no date can be a board.
  std::optional<std::size_t> name_column_;
  std::vector<std::size_t> moves_columns_;
  std::optional<std::size_t> positions_column_;
  std::optional<std::size_t> target_column_;
  std::optional<std::size_t> exit_column_;
  std::optional<std::size_t> metric_column_;
  std::optional<std::size_t> kind_column_;
  std::optional<std::size_t> tier_column_;
};

}  // namespace neroli
