#include "puzzle/formats/csv_table.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <cmath>
#include <memory>
#include <ranges>
#include <utility>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/importers.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxCsvColumnCount = 127;

struct MultilineRange {
  int first_line = 0;
  int last_line = 0;
  std::size_t record_index = 0;
};

// The state of libcsv's callbacks.
struct CsvDocument {
  std::vector<CsvRecord> records{};
  CsvRecord open_record{};
  TextPosition position{};
  std::optional<TextPosition> field_position{};    // Set from a field's first byte to its end.
  std::optional<int> record_first_line{};          // Set from a record's first byte to its end.
  std::vector<MultilineRange> multiline_ranges{};  // One for each record with a line break.
  bool is_valid = true;
};

void finish_csv_field(void* data, std::size_t size, void* context) {
  auto& document = *static_cast<CsvDocument*>(context);
  const TextPosition position =
      std::exchange(document.field_position, {}).value_or(document.position);
  if (document.open_record.size() > kMaxCsvColumnCount) return;  // Bounds the memory of a record.
  document.open_record.push_back(
      {.text = std::string(trim_whitespace({static_cast<const char*>(data), size})),
       .position = position});
}

void finish_csv_record(int /*terminator*/, void* context) {
  auto& document = *static_cast<CsvDocument*>(context);
  CsvRecord record = std::exchange(document.open_record, {});
  const int last_line = document.position.line;
  const int first_line = std::exchange(document.record_first_line, {}).value_or(last_line);
  if (std::ranges::all_of(record, &std::string::empty, &CsvField::text)) return;
  if (first_line < last_line)
    document.multiline_ranges.push_back({first_line, last_line, document.records.size()});
  document.records.push_back(std::move(record));
}

// libcsv reports no positions, so it gets one character at a time.
CsvDocument parse_csv(std::string_view text, char separator, int line_number) {
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> parser_guard(&parser, csv_free);
  csv_set_delim(&parser, separator);
  csv_set_space_func(&parser, [](unsigned char byte) { return byte == ' ' ? 1 : 0; });
  CsvDocument document{.position = {.line = line_number}};
  while (!text.empty() && document.is_valid) {
    const std::string_view unit = text.substr(0, text.starts_with("\r\n") ? 2 : 1);
    if (!trim_whitespace(unit).empty()) {
      if (!document.record_first_line) document.record_first_line = document.position.line;
      if (!document.field_position && unit != "\"") document.field_position = document.position;
    }
    document.is_valid = csv_parse(&parser, unit.data(), unit.size(), finish_csv_field,
                                  finish_csv_record, &document) == unit.size();
    document.position = advance_position(document.position, unit);
    text.remove_prefix(unit.size());
  }
  document.is_valid =
      document.is_valid && csv_fini(&parser, finish_csv_field, finish_csv_record, &document) == 0;
  return document;
}

std::vector<std::size_t> list_matching_columns(const CsvRecord& header, ColumnNames names) {
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < header.size(); ++index) {
    std::string name = boost::to_lower_copy(header[index].text);
    std::erase_if(name, [](char byte) {
      return byte == ' ' || byte == '_' || byte == '-' || byte == '\r' || byte == '\n';
    });
    if (std::ranges::find(names, name) != names.end()) indices.push_back(index);
  }
  return indices;
}

std::optional<char> find_separator(std::string_view line, ColumnNames names) {
  // Format recognition calls this for every line of a pack, and few of them need the parser.
  std::string lower_case(line);
  for (char& byte : lower_case) {
    if (byte >= 'A' && byte <= 'Z') byte += 'a' - 'A';
  }
  const auto is_in_line = [&](std::string_view name) {
    return lower_case.find(name) != std::string::npos;
  };
  if (std::ranges::none_of(names, is_in_line)) return std::nullopt;
  std::optional<char> best_separator;
  std::size_t best_field_count = 0;
  for (const char separator : {',', ';', '\t'}) {
    const CsvDocument document = parse_csv(line, separator, 1);
    const CsvRecord& header = document.records.empty() ? document.open_record : document.records[0];
    if (header.size() <= best_field_count || list_matching_columns(header, names).empty()) continue;
    best_separator = separator;
    best_field_count = header.size();
  }
  return best_separator;
}

struct RowLayout {
  char separator = ',';
  std::size_t required_column_count = 0;
  std::size_t key_index = 0;
  KeyPredicate is_key_value = nullptr;
};

// True if `line`, with its quotes taken literally, has the required fields and a key value at
// key_index. If `can_be_shifted`, a quoted separator can precede the value.
bool can_be_table_row(std::string_view line, const RowLayout& layout, bool can_be_shifted) {
  std::size_t field_count = 0;
  bool has_key_value = false;
  bool has_earlier_quote = false;
  for (const auto part : std::views::split(line, layout.separator)) {
    const std::string_view field(part.begin(), part.end());
    if (field_count == layout.key_index ||
        (field_count > layout.key_index && can_be_shifted && has_earlier_quote)) {
      has_key_value |= std::ranges::any_of(split_fields(field, "\""), [&](std::string_view value) {
        return (!has_inner_whitespace(value) || has_joined_rows(value)) &&
               layout.is_key_value(trim_whitespace(value));
      });
    }
    has_earlier_quote |= std::ranges::count(field, '"') % 2 == 1;
    ++field_count;
  }
  return has_key_value && field_count >= layout.required_column_count;
}

// `record` spans `lines`. Stray quotes and a note that cites a row have the same bytes, so any of
// them that can be a row is an error, except the lines of the record's own key value.
void check_no_merged_row(const CsvRecord& record, std::span<const TextLine> lines,
                         const RowLayout& layout) {
  const CsvField key = layout.key_index < record.size() ? record[layout.key_index] : CsvField{};
  const int last_key_line = advance_position(key.position, key.text).line;
  const bool has_key = layout.is_key_value(key.text) || !is_comment_line(record[0].text);
  for (const TextLine& line : lines) {
    if (has_key && line.number >= key.position.line && line.number <= last_key_line) continue;
    if (!can_be_table_row(line.text, layout, /*can_be_shifted=*/&line == lines.data())) continue;
    throw add_text_position(
        PuzzleError({.message = fmt::format(
                         "a quote merges the rows up to line {} into one; write the value in "
                         "place of a ditto mark and a literal quote as \"\"\"\", or pass --format "
                         "csv if they are one row",
                         lines.back().number),
                     .option = "format",
                     .candidates = {"csv"}}),
        {.line = lines.front().number});
  }
}

// Throws if a field of `header` has several lines, of which one can be a row.
void check_no_row_in_header(const CsvRecord& header, const RowLayout& layout) {
  for (const CsvField& field : header) {
    if (field.text.find_first_of("\r\n") == std::string::npos) continue;
    for (const TextLine& line : split_lines(field.text)) {
      const std::vector<std::string_view> parts = split_leading_line(line.text);
      // One value alone, such as "DD.MM.YYYY", continues a column's name.
      if (parts.size() < layout.required_column_count || (parts.size() == 1 && header.size() > 1) ||
          std::ranges::none_of(parts, layout.is_key_value)) {
        continue;
      }
      throw add_text_position(
          PuzzleError({.message = "a quote merges the row into the header; remove the quote, or "
                                  "pass --format csv if the line is part of a column name",
                       .option = "format",
                       .candidates = {"csv"}}),
          {.line = field.position.line + line.number - 1});
    }
  }
}

}  // namespace

std::optional<std::int64_t> parse_csv_integer(std::string_view text) {
  std::string number(text);
  std::ranges::replace(number, ',', '.');
  boost::replace_first(number, "\u2212", "-");
  if (number.starts_with('+')) number.erase(0, 1);
  const char* const end = number.data() + number.size();
  constexpr double kMaxExactInteger = 0x1p53;
  double value = 0;
  const auto result = std::from_chars(number.data(), end, value);
  const bool is_integer = result.ec == std::errc{} && result.ptr == end &&
                          value == std::floor(value) && std::abs(value) <= kMaxExactInteger;
  if (!is_integer) return std::nullopt;
  return static_cast<std::int64_t>(value);
}

bool is_csv_header(std::string_view line, ColumnNames names) {
  return find_separator(line, names).has_value();
}

std::vector<std::string_view> split_leading_line(std::string_view line) {
  std::vector<std::string_view> parts = split_fields(line, ",;\t\"");
  std::ranges::transform(parts, parts.begin(), trim_whitespace);
  return parts;
}

PuzzleError make_leading_row_error(const TextLine& line) {
  return add_text_position({"",
                            "the row is above the header; move the header to the top, or delete "
                            "the line if it is a title"},
                           {.line = line.number});
}

CsvTable::CsvTable(std::span<const TextLine> lines, ColumnNames key_column,
                   KeyPredicate is_key_value, std::size_t required_column_count,
                   PuzzleFormat format) {
  const std::string_view text(lines.front().text.begin(), lines.back().text.end());
  separator_ = find_separator(lines.front().text, key_column).value_or(',');
  CsvDocument document = parse_csv(text, separator_, lines.front().number);
  if (!document.is_valid) {
    throw add_text_position({"",
                             "a CSV field has an unmatched quote; enclose the field in quotes, and "
                             "double each quote inside it"},
                            document.field_position.value_or(document.position));
  }
  if (document.records.empty()) throw PuzzleError("", "the CSV table is empty");
  records_ = std::move(document.records);
  header_ = std::move(records_.front());
  records_.erase(records_.begin());
  if (header_.size() > kMaxCsvColumnCount) {
    throw add_text_position(
        {"", fmt::format("the header has more than {} columns", kMaxCsvColumnCount)},
        header_.back().position);
  }
  const std::vector<std::size_t> key_indices = list_matching_columns(header_, key_column);
  if (key_indices.empty() || format == PuzzleFormat::kCarCsv) return;
  const RowLayout layout{.separator = separator_,
                         .required_column_count = required_column_count,
                         .key_index = key_indices[0],
                         .is_key_value = is_key_value};
  check_no_row_in_header(header_, layout);
  for (const auto& [first_line, last_line, record_index] : document.multiline_ranges) {
    if (record_index == 0) continue;
    const auto begin = std::ranges::lower_bound(lines, first_line, {}, &TextLine::number);
    const auto end = std::ranges::upper_bound(lines, last_line, {}, &TextLine::number);
    check_no_merged_row(records_[record_index - 1], {begin, end}, layout);
  }
}

std::optional<std::size_t> CsvTable::find_column(ColumnNames names) const {
  for (const std::string_view name : names) {
    const std::vector<std::size_t> indices = list_matching_columns(header_, {name});
    if (indices.empty()) continue;
    if (indices.size() == 1) return indices[0];
    throw add_text_position({"", fmt::format("the header has the column {} more than once", name)},
                            header_[indices[1]].position);
  }
  return std::nullopt;
}

std::size_t CsvTable::get_column(ColumnNames names) const {
  if (const auto index = find_column(names)) return *index;
  throw add_text_position({"", fmt::format("the header lacks the column {}", *names.begin())},
                          header_[0].position);
}

CsvRecord CsvTable::align_record(CsvRecord record, std::size_t last_required_column) const {
  // Further empty fields are harmless only if the last column cannot be the empty one.
  while (last_required_column + 1 == header_.size() && record.size() > header_.size() &&
         record.back().text.empty()) {
    record.pop_back();
  }
  // Two ditto marks enclose the separators between them, which shifts the later columns.
  for (const CsvField& field : record) {
    if (record.size() >= header_.size() || !field.text.starts_with(separator_) ||
        !field.text.ends_with(separator_)) {
      continue;
    }
    throw add_text_position(
        {"", "two quotes merge several fields into one; write the value in place of a ditto mark"},
        field.position);
  }
  if (record.size() <= header_.size()) {
    record.resize(header_.size(), {.position = record.back().position});
    return record;
  }
  throw add_text_position({"", fmt::format("the row has {} fields, the header has {}; enclose a "
                                           "value that contains the separator in quotes",
                                           record.size(), header_.size())},
                          record[header_.size()].position);
}

}  // namespace neroli
