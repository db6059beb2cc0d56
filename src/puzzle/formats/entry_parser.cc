#include "puzzle/formats/entry_parser.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <functional>
#include <nlohmann/json.hpp>

#include "puzzle/cell_grid.h"
#include "puzzle/enum_names.h"
#include "puzzle/formats/board_table.h"
#include "puzzle/formats/format_recognition.h"
#include "puzzle/formats/importers.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/formats/native_keys.h"
#include "puzzle/formats/native_location.h"

namespace neroli {
namespace {

PuzzleEntry make_file_entry(const std::filesystem::path& path) {
  return {.name = replace_invalid_utf8(path.stem().string()),
          .path = replace_invalid_utf8(path.string())};
}

// Parses the entries of one file. An error in one puzzle becomes that puzzle's entry; an error
// that concerns the whole file is thrown as a PuzzleError.
class EntryParser {
 public:
  EntryParser(std::string_view text, const std::filesystem::path& path, const ReadOptions& options,
              const EntryVisitor& on_entry)
      : text_(remove_byte_order_mark(text)),
        options_(options),
        on_entry_(on_entry),
        file_entry_(make_file_entry(path)) {
    if (!options.default_name.empty())
      file_entry_.name = replace_invalid_utf8(options.default_name);
    if (text_.find('\0') != std::string_view::npos) {
      throw PuzzleError("", "the file is not UTF-8 text; save it as plain text in UTF-8");
    }
    lines_ = split_normalized_lines(text_, normalized_text_);
    if (lines_.empty()) throw PuzzleError("", "the file is empty");
    file_entry_.format = options.format == PuzzleFormat::kAuto
                             ? recognize_format(lines_, path, options)
                             : options.format;
    if (file_entry_.format == PuzzleFormat::kJson) {
      lines_ = std::vector<TextLine>();  // Frees the memory first.
      lines_ = split_lines(text_);
    }
  }

  void parse_entries() && {
    switch (file_entry_.format) {
      case PuzzleFormat::kToml:
        add_toml_file();
        break;
      case PuzzleFormat::kCarCsv:
        add_csv_file();
        break;
      case PuzzleFormat::kCarLines:
        add_car_lines();
        break;
      case PuzzleFormat::kJimSlide:
        emit_entry(import_whole_file([&] { return import_jimslide(lines_); }));
        break;
      case PuzzleFormat::kJson:
        add_json_objects();
        break;
      case PuzzleFormat::kGrid:
        add_grids();
        break;
      default:
        add_board_rows();
    }
    if (entry_count_ == 0) throw PuzzleError("", "the file has no puzzle");
  }

 private:
  [[nodiscard]] const std::string& get_file_stem() const {
    return options_.file_stem.empty() ? file_entry_.name : options_.file_stem;
  }

  void emit_entry(PuzzleEntry entry) {
    ++entry_count_;
    on_entry_(std::move(entry));
  }

  void add_entry(PuzzleEntry entry, const std::function<ImportedPuzzle()>& import_puzzle) {
    emit_entry(import_entry(std::move(entry), import_puzzle));
  }

  PuzzleEntry import_entry(PuzzleEntry entry,
                           const std::function<ImportedPuzzle()>& import_puzzle) {
    start_rows_.clear();
    try {
      ImportedPuzzle imported = import_puzzle();
      if (imported.format != PuzzleFormat::kAuto) entry.format = imported.format;
      entry.stated_moves = imported.stated_moves;
      entry.stated_positions = imported.stated_positions;
      entry.tier = std::move(imported.tier);
      if (imported.definition.name.empty()) imported.definition.name = entry.name;
      if (imported.definition.name.size() <= kMaxNameBytes) entry.name = imported.definition.name;
      apply_read_options(options_, imported.definition);
      entry.parsed = resolve_puzzle(std::move(imported.definition));
      std::ranges::move(imported.warnings, std::back_inserter(entry.parsed->warnings));
    } catch (const PuzzleError& error) {
      entry.error = locate_error(error.get_diagnostic(), entry.line_number);
    }
    return entry;
  }

  // An error without a position is at its cell of the start grid, or else at the puzzle's line.
  [[nodiscard]] Diagnostic locate_error(Diagnostic error, std::optional<int> line_number) const {
    if (!error.position && error.key == "start" && error.row) {
      error.position = locate_cell(start_rows_, *error.row, error.column.value_or(1));
    }
    if (!error.position && line_number) error.position = {.line = *line_number};
    return error;
  }

  void add_toml_file() {
    PuzzleEntry entry = import_whole_file([&] { return parse_toml_definition(text_); });
    if (entry.error) entry.error->position = locate_in_toml(text_, *entry.error);
    emit_entry(std::move(entry));
  }

  void add_csv_file() {
    if (add_board_table()) return;
    if (find_csv_header(lines_) == lines_.size() && begins_with_car_lines(lines_))
      return add_car_lines();
    check_puzzle_size(text_);
    add_entry(file_entry_, [&] { return import_car_list(lines_, get_file_stem(), options_); });
  }

  PuzzleEntry import_whole_file(const std::function<PuzzleDefinition()>& parse_definition) {
    check_puzzle_size(text_);
    return import_entry(file_entry_,
                        [&] { return ImportedPuzzle{.definition = parse_definition()}; });
  }

  // The only puzzle of a file is named like the file.
  [[nodiscard]] PuzzleEntry make_pack_entry(int line_number, std::size_t puzzle_count) const {
    check_puzzle_count(puzzle_count);
    PuzzleEntry entry = file_entry_;
    entry.line_number = line_number;
    if (puzzle_count > 1) entry.name += fmt::format(":{}", line_number);
    return entry;
  }

  // Returns false unless the first CSV header is that of a pack of boards.
  bool add_board_table() {
    const std::size_t header_index = find_csv_header(lines_);
    if (header_index == lines_.size() || is_car_list_header(lines_[header_index].text))
      return false;
    const BoardTable table(
        {lines_.begin() + static_cast<std::ptrdiff_t>(header_index), lines_.end()},
        options_.format);
    const std::vector<const CsvRecord*> records = table.list_records();
    std::vector<TextLine> leading_rows;
    std::ranges::copy_if(std::span(lines_).first(header_index), std::back_inserter(leading_rows),
                         [&](const TextLine& line) { return table.is_leading_row(line.text); });
    const std::size_t row_count = leading_rows.size() + records.size();
    for (const TextLine& row : leading_rows) {
      add_entry(make_pack_entry(row.number, row_count),
                [&]() -> ImportedPuzzle { throw make_leading_row_error(row); });
    }
    for (const CsvRecord* record : records) {
      add_entry(make_pack_entry(record->front().position.line, row_count),
                [&] { return table.import_record(*record, options_, start_rows_); });
    }
    return true;
  }

  void add_board_rows() {
    if (add_board_table()) return;
    const std::vector<TextLine> rows = select_board_rows(lines_);
    for (const TextLine& row : rows) {
      add_entry(make_pack_entry(row.number, rows.size()),
                [&] { return import_board_row(row, options_, start_rows_); });
    }
  }

  void add_grids() {
    const auto grids = split_grids(lines_, options_);
    for (const std::span<const TextLine> grid : grids) {
      add_entry(make_pack_entry(grid.front().number, grids.size()),
                [&] { return import_grid(grid, options_, start_rows_); });
    }
  }

  void add_car_lines() {
    const auto lots = split_car_lines(lines_);
    for (const std::span<const TextLine> lot : lots) {
      add_entry(make_pack_entry(lot.front().number, lots.size()), [&] {
        return ImportedPuzzle{.definition = import_car_lines(lot, get_file_stem(), options_)};
      });
    }
  }

  // `object` begins at `origin` of the file.
  void add_json_object(PuzzleEntry entry, std::string_view object, TextPosition origin) {
    const std::optional<int> line_number = std::exchange(entry.line_number, std::nullopt);
    entry = import_entry(std::move(entry), [&] {
      return ImportedPuzzle{.definition = parse_json_definition(object)};
    });
    entry.line_number = line_number;
    if (auto& error = entry.error) {
      const TextPosition inner = locate_in_json(object, *error).value_or(TextPosition{});
      error->position = {.line = origin.line + inner.line - 1,
                         .column = inner.column + (inner.line == 1 ? origin.column - 1 : 0)};
    }
    emit_entry(std::move(entry));
  }

  void add_json_objects() {
    const auto is_object_line = [](const TextLine& line) {
      return trim_whitespace(line.text).starts_with('{') && line.text.ends_with('}');
    };
    if (trim_whitespace(text_).starts_with('[')) {
      add_json_array();
    } else if (lines_.size() > 1 && std::ranges::any_of(lines_, is_object_line) &&
               !nlohmann::json::accept(text_)) {
      for (const TextLine& line : lines_) {
        add_json_object(make_pack_entry(line.number, lines_.size()), line.text,
                        {.line = line.number});
      }
    } else {
      add_json_object(file_entry_, text_, {});
    }
  }

  static void check_json_pack(const nlohmann::json& array) {
    check_puzzle_count(array.size());
    if (array.empty() || std::ranges::any_of(array, &nlohmann::json::is_object)) return;
    throw PuzzleError("", R"(the list has no puzzle object; write a grid as {"start": [...]})");
  }

  void add_json_array() {
    const std::string masked_text = mask_surrogate_escapes(text_);
    check_json_pack(parse_json_text(masked_text, /*allows_duplicate_keys=*/true));
    TextPosition position;
    std::string_view rest = text_;
    for (const std::string_view element : list_json_elements(text_, masked_text)) {
      position = advance_position(position, {rest.begin(), element.begin()});
      rest = {element.begin(), text_.end()};
      PuzzleEntry entry = file_entry_;
      const std::string suffix = fmt::format("[{}]", entry_count_ + 1);
      entry.name += suffix;
      entry.path += suffix;
      add_json_object(std::move(entry), element, position);
    }
  }

  static void check_puzzle_count(std::size_t puzzle_count) {
    constexpr std::size_t kMaxPuzzleCount = 250'000;
    if (puzzle_count <= kMaxPuzzleCount) return;
    throw PuzzleError("", fmt::format("the file has {} puzzles, the limit is {}; split it",
                                      puzzle_count, kMaxPuzzleCount));
  }

  std::string_view text_;
  const ReadOptions& options_;
  const EntryVisitor& on_entry_;
  PuzzleEntry file_entry_;
  std::string normalized_text_;  // lines_ can point into it.
  std::vector<TextLine> lines_;
  std::vector<TextLine> start_rows_;  // Of the puzzle that is being imported.
  std::size_t entry_count_ = 0;
};

}  // namespace

std::string_view get_format_name(PuzzleFormat format) {
  return kFormatNames.at(static_cast<std::size_t>(format));
}

PuzzleFormat parse_format(std::string_view name) {
  return parse_enum_name<PuzzleFormat>("format", kFormatNames, name);
}

void apply_read_options(const ReadOptions& options, PuzzleDefinition& definition) {
  if (options.kind && *options.kind != definition.kind) {
    throw PuzzleError("kind", fmt::format("the puzzle is {}; --kind applies only to a bare grid",
                                          get_kind_name(definition.kind)));
  }
  if (options.metric) definition.metric = options.metric;
  if (options.target) definition.target = options.target;
}

std::string get_lowercase_extension(const std::filesystem::path& path) {
  return boost::to_lower_copy(path.extension().string());
}

PuzzleEntry make_error_entry(const std::filesystem::path& path, const PuzzleError& error) {
  PuzzleEntry entry = make_file_entry(path);
  entry.error = error.get_diagnostic();
  return entry;
}

void visit_text_entries(std::string_view text, const std::filesystem::path& path,
                        const ReadOptions& options, const EntryVisitor& on_entry) {
  try {
    EntryParser(text, path, options, on_entry).parse_entries();
  } catch (const PuzzleError& error) {
    on_entry(make_error_entry(path, error));
  }
}

std::vector<PuzzleEntry> parse_puzzle_entries(std::string_view text,
                                              const std::filesystem::path& path,
                                              const ReadOptions& options) {
  std::vector<PuzzleEntry> entries;
  visit_text_entries(text, path, options,
                     [&](PuzzleEntry entry) { entries.push_back(std::move(entry)); });
  return entries;
}

}  // namespace neroli
