#include "puzzle/formats/format_recognition.h"

#include <fmt/format.h>

#include <algorithm>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/board_table.h"
#include "puzzle/formats/entry_parser.h"
#include "puzzle/formats/grid_drawing.h"
#include "puzzle/formats/importers.h"
#include "puzzle/formats/native_keys.h"

namespace neroli {
namespace {

bool is_native_assignment(std::string_view line) {
  const std::size_t equals = line.find('=');
  if (equals == std::string_view::npos) return false;
  const std::string_view key = trim_whitespace(line.substr(0, equals));
  return std::ranges::find(kNativeKeys, key) != kNativeKeys.end();
}

// True for a 4x4 or 5x5 parking lot on one line, which is short enough to be a row of a grid.
bool is_short_parking_board(std::string_view line) {
  line = trim_whitespace(line);
  if (line.size() != 16 && line.size() != 25) return false;
  try {
    std::vector<TextLine> start_rows;
    const ReadOptions options{.target = line.find('A') == std::string_view::npos ? "X" : "A"};
    resolve_puzzle(import_board_row({.number = 1, .text = line}, options, start_rows).definition);
    return true;
  } catch (const PuzzleError&) {
    return false;
  }
}

// True for a line such as "A,A,.,B" or "4:0:3": only short cells.
bool is_separated_grid_row(std::string_view line) {
  const std::vector<std::string_view> fields = split_fields(line, " \t,;:\"/");
  const auto is_short_cell = [](std::string_view field) {
    return field.size() <= 2 && (has_only_drawing_characters(field) || field == "*");
  };
  return line.find_first_of(",;:\t") != std::string_view::npos && fields.size() > 1 &&
         std::ranges::all_of(fields, is_short_cell);
}

// One such row needs a symbol for an empty cell. Several can have a blank field instead.
bool has_separated_grid_rows(std::span<const TextLine> lines) {
  bool has_row = false;
  for (const TextLine& line : lines) {
    if (!is_separated_grid_row(line.text)) continue;
    if (has_row || line.text.find_first_of("._-0ox*") != std::string_view::npos) return true;
    has_row = true;
  }
  return false;
}

// True if the header lines.front() has one column, and is followed by a row of a grid and by no
// line with a whole board.
bool is_grid_title(std::span<const TextLine> lines) {
  const auto is_whole_board = [](std::string_view line) {
    const std::string_view text = trim_whitespace(line);
    const bool is_square = text.size() == 9 || text.size() == 16 || text.size() == 25;
    return has_joined_rows(text) || is_board_row(text) ||
           (is_square && !has_inner_whitespace(text));
  };
  return lines.size() > 2 && lines.front().text.find_first_of(",;\t\"") == std::string_view::npos &&
         has_only_drawing_characters(lines[1].text) &&
         std::ranges::none_of(lines, is_whole_board, &TextLine::text);
}

// Returns the length of the character at the beginning of `text` if `characters` has it, or else 0.
// Precondition: each of `characters` has 2 or 3 bytes.
std::size_t match_first_character(std::string_view text, std::string_view characters) {
  if (text.empty() || static_cast<unsigned char>(text[0]) < 0xC0) return 0;
  const std::size_t length = static_cast<unsigned char>(text[0]) < 0xE0 ? 2 : 3;
  const bool is_listed = characters.find(text.substr(0, length)) != std::string_view::npos;
  return length <= text.size() && is_listed ? length : 0;
}

bool is_ascii_byte(char byte) { return static_cast<unsigned char>(byte) < 0x80; }

// Keeps a joiner or a directional mark after a non-ASCII character, whose shape it can affect.
// With `keeps_blank_cells`, also keeps a Unicode space beside a tab, which can be a cell of a grid.
std::string replace_invisible_characters(std::string_view text, bool keeps_blank_cells) {
  constexpr std::string_view kSpaces =
      "\u00A0\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200A\u202F\u205F\u3000";
  constexpr std::string_view kZeroWidthCharacters =
      "\u00AD\u200B\u200C\u200D\u200E\u200F\u2060"
      "\u202A\u202C\u202B\u202C\u202D\u202C\u202E\u202C\u2066\u2069\u2067\u2069\u2068\u2069\uFEFF";
  constexpr char kLatin1NoBreakSpace = '\xA0';
  std::string result;
  result.reserve(text.size());
  while (!text.empty()) {
    const bool follows_ascii = result.empty() || is_ascii_byte(result.back());
    const std::size_t space_length =
        follows_ascii && text[0] == kLatin1NoBreakSpace ? 1 : match_first_character(text, kSpaces);
    if (space_length > 0) {
      const bool is_beside_tab =
          result.ends_with('\t') || text.substr(space_length).starts_with('\t');
      result += keeps_blank_cells && is_beside_tab ? text.substr(0, space_length) : " ";
      text.remove_prefix(space_length);
    } else if (const std::size_t length =
                   match_first_character(text, follows_ascii ? kZeroWidthCharacters : "\uFEFF")) {
      text.remove_prefix(length);
    } else {
      result += text[0];
      text.remove_prefix(1);
    }
  }
  return result;
}

// The first and the last line of a record with line breaks have an odd number of quotes.
void join_multiline_header(std::vector<TextLine>& lines) {
  const auto has_unpaired_quote = [](const TextLine& line) {
    return std::ranges::count(line.text, '"') % 2 == 1;
  };
  auto first = std::ranges::find_if(lines, has_unpaired_quote);
  if (first == lines.end() || find_csv_header(lines) < lines.size()) return;
  for (auto last = first + 1; last != lines.end(); ++last) {
    if (!has_unpaired_quote(*last)) continue;
    const TextLine record{.number = first->number, .text = {first->text.begin(), last->text.end()}};
    if (find_csv_header({&record, 1}) == 0) {
      *first = record;
      lines.erase(first + 1, last + 1);
      return;
    }
    first = last;
  }
}

std::vector<TextLine> normalize_lines(std::string_view text, std::string& buffer,
                                      bool keeps_blank_cells) {
  text = remove_byte_order_mark(text);
  if (!std::ranges::all_of(text, is_ascii_byte)) {
    std::string normalized = replace_invisible_characters(text, keeps_blank_cells);
    if (normalized != text) {
      buffer = std::move(normalized);
      text = buffer;
    }
  }
  std::vector<TextLine> lines = split_lines(text);
  join_multiline_header(lines);
  return lines;
}

}  // namespace

std::vector<TextLine> split_normalized_lines(std::string_view text, std::string& buffer) {
  // A CSV table keeps its blank fields, but a grid would lose a cell that becomes " ".
  if (std::vector<TextLine> lines = normalize_lines(text, buffer, /*keeps_blank_cells=*/false);
      buffer.find('\t') == std::string::npos || find_csv_header(lines) < lines.size()) {
    return lines;
  }
  return normalize_lines(text, buffer, /*keeps_blank_cells=*/true);
}

std::size_t find_csv_header(std::span<const TextLine> lines) {
  const auto is_header = [](std::string_view line) {
    const std::string_view text = trim_whitespace(line);
    const bool is_comment = is_comment_line(text) || text.starts_with('!');
    return !is_comment && (is_car_list_header(line) || is_board_table_header(line));
  };
  return std::ranges::find_if(lines, is_header, &TextLine::text) - lines.begin();
}

PuzzleFormat recognize_format(std::span<const TextLine> lines, const std::filesystem::path& path,
                              const ReadOptions& options) {
  const auto has_line = [lines](const auto& predicate) {
    return std::ranges::any_of(lines, predicate, &TextLine::text);
  };
  const std::string extension = get_lowercase_extension(path);
  const std::string_view first_line = trim_whitespace(lines.front().text);
  if (extension == ".toml") return PuzzleFormat::kToml;
  // A Huarong Dao string can also begin with "[".
  const bool begins_object_list =
      first_line == "[" ||
      (first_line.starts_with('[') && trim_whitespace(first_line.substr(1)).starts_with('{'));
  if (extension == ".json" || first_line.starts_with('{') || begins_object_list)
    return PuzzleFormat::kJson;
  const std::size_t header_index = find_csv_header(lines);
  const bool has_header = header_index < lines.size();
  const bool has_csv_extension =
      extension == ".csv" || extension == ".tsv" || (options.has_csv_media_type && has_header);
  // A row of a table, or its title, can begin like a key or a command.
  // A comment can make a key or a command look like a header.
  const auto keyed_lines =
      has_header ? lines.first(has_csv_extension ? 0 : header_index + 1) : lines;
  if (std::ranges::any_of(keyed_lines, is_native_assignment, &TextLine::text))
    return PuzzleFormat::kToml;
  if (std::ranges::any_of(keyed_lines, is_jimslide_command, &TextLine::text))
    return PuzzleFormat::kJimSlide;
  if (has_header && is_car_list_header(lines[header_index].text)) return PuzzleFormat::kCarCsv;
  if (begins_with_car_lines(lines)) return PuzzleFormat::kCarLines;
  const bool is_inside_block = has_header && header_index > 0 &&
                               lines[header_index - 1].number + 1 == lines[header_index].number;
  const bool is_table = has_header && (has_csv_extension || is_inside_block ||
                                       !is_grid_title(lines.subspan(header_index)));
  if (is_table || has_line(is_board_row)) return PuzzleFormat::kAuto;
  if (first_line.starts_with('[')) return PuzzleFormat::kJson;
  if (has_line(is_short_parking_board)) {
    if (lines.size() == 1 || lines.size() > kMaxBoardSide) return PuzzleFormat::kAuto;
    throw PuzzleError({.message = "the lines can be separate parking lots or the rows of one grid; "
                                  "pass --format fogleman or --format grid",
                       .option = "format",
                       .candidates = {"fogleman", "grid"}});
  }
  if (!has_line(is_car_line) && has_separated_grid_rows(lines)) return PuzzleFormat::kGrid;
  if (has_csv_extension) return PuzzleFormat::kCarCsv;
  // The first lines of a grid can be text.
  if (has_only_drawing_characters(first_line) ||
      (lines.size() > 1 && has_line(has_only_drawing_characters))) {
    return PuzzleFormat::kGrid;
  }
  throw PuzzleError(
      "", fmt::format("the format is not recognized from the first line, {}; pass "
                      "--format with one of {}",
                      quote_text(first_line), fmt::join(std::span(kFormatNames).subspan(1), ", ")));
}

}  // namespace neroli
