#pragma once

#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "puzzle/diagnostic.h"
#include "puzzle/formats/puzzle_file.h"
#include "puzzle/text.h"

namespace neroli {

struct CsvField {
  std::string text{};       // Without quotes and surrounding whitespace.
  TextPosition position{};  // After any opening quote.
};

using CsvRecord = std::vector<CsvField>;

// The alternative names of one column: in lower case, without spaces, "_" and "-".
using ColumnNames = std::initializer_list<std::string_view>;

// True if its argument can be a value of the key column.
using KeyPredicate = bool (*)(std::string_view);

// Like parse_integer, but also accepts +3, 3.0, 3,00, 3E+00 and the minus sign U+2212, as
// spreadsheets write them.
std::optional<std::int64_t> parse_csv_integer(std::string_view text);

// True if `line` is a CSV record with a field that is one of `names`.
bool is_csv_header(std::string_view line, ColumnNames names);

// Returns the trimmed parts of a line above the header, which need not be valid CSV: it can be a
// title, a row of a sorted table, or a part of a row that has a line break.
std::vector<std::string_view> split_leading_line(std::string_view line);

// Returns the error for a row of the table that is above its header.
PuzzleError make_leading_row_error(const TextLine& line);

// A table in the syntax of RFC 4180. Its one separator is the comma, semicolon or tab that delimits
// the key column in the header. All members throw PuzzleError.
class CsvTable {
 public:
  // `lines` are consecutive results of split_lines, and the first one is the header. Rejects a
  // record with a further line that has a key value and `required_column_count` fields, because
  // stray quotes, such as ditto marks, can have merged rows. The `format` kCarCsv confirms it.
  CsvTable(std::span<const TextLine> lines, ColumnNames key_column, KeyPredicate is_key_value,
           std::size_t required_column_count, PuzzleFormat format);

  [[nodiscard]] const CsvRecord& get_header() const { return header_; }

  // Both return the index of the first of `names` that the header has. It must have it only once.
  [[nodiscard]] std::optional<std::size_t> find_column(ColumnNames names) const;
  [[nodiscard]] std::size_t get_column(ColumnNames names) const;

  // Returns the records below the header that have any text.
  [[nodiscard]] const std::vector<CsvRecord>& get_records() const { return records_; }

  // Returns `record` with one field per column. Rejects one with more fields than the header,
  // because a separator in a value shifts the later columns.
  [[nodiscard]] CsvRecord align_record(CsvRecord record, std::size_t last_required_column) const;

 private:
  char separator_ = ',';
  CsvRecord header_;
  std::vector<CsvRecord> records_;
};

}  // namespace neroli
