#include "puzzle/formats/grid_drawing.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <regex>
#include <utility>

namespace neroli {
namespace {

using RowCells = std::vector<std::string_view>;

// Sets of UTF-8 characters.
constexpr std::string_view kFrameSides = "|│┃║";
constexpr std::string_view kFrameRules = "-=_+─━═┌┐└┘┏┓┗┛╔╗╚╝╭╮╰╯ \t";
constexpr const char* kSeveralExitsMessage = "the drawing marks more than one exit";
// Indexed by Edge.
constexpr std::array<std::string_view, 4> kExitMarkers{"K>→", "K<←", "K^↑", "KvV↓"};

bool is_in_set(std::string_view character, std::string_view set) {
  const RowCells members = split_characters(set);
  return std::ranges::find(members, character) != members.end();
}

bool is_exit_marker(std::string_view cell, Edge edge) {
  return is_in_set(cell, kExitMarkers.at(static_cast<std::size_t>(edge)));
}

void set_exit(GridDrawing& drawing, Edge edge, std::size_t lane, std::string_view marker) {
  if (drawing.exit &&
      (drawing.exit->edge != edge || std::cmp_not_equal(drawing.exit->lane, lane))) {
    throw PuzzleError("", kSeveralExitsMessage);
  }
  drawing.exit = {.edge = edge, .lane = static_cast<int>(lane)};
  drawing.is_exit_marked_by_k |= marker == "K";
}

// A space before an exit marker must not turn the rows into tokens, so most rows decide.
std::vector<RowCells> split_drawing_cells(std::span<const TextLine> rows) {
  const bool has_tokens =
      2 * std::ranges::count_if(rows, has_inner_whitespace, &TextLine::text) > std::ssize(rows);
  std::vector<RowCells> cells;
  for (const TextLine& row : rows) {
    cells.push_back(split_row_cells(row.text, has_tokens));
    std::erase(cells.back(), " ");
  }
  return cells;
}

TextLine crop_to_cells(const TextLine& row, std::string_view first, std::string_view last) {
  return crop_line(row, {first.begin(), last.end()});
}

std::vector<std::int64_t> parse_size_numbers(std::string_view line) {
  std::vector<std::int64_t> numbers;
  for (const std::string_view field : split_fields(line, " \t,x")) {
    const std::optional<std::int64_t> number = parse_integer(field);
    if (!number || field.size() > 2 || numbers.size() == 2) return {};
    numbers.push_back(*number);
  }
  return numbers;
}

bool is_size_line(std::string_view line) { return !parse_size_numbers(line).empty(); }

bool has_word(std::string_view line) {
  const auto is_lower_case = [](char byte) { return byte >= 'a' && byte <= 'z'; };
  return std::ranges::any_of(split_fields(line, " \t:,-0123456789"), [&](std::string_view field) {
    return field.size() > 2 && std::ranges::all_of(field.substr(1), is_lower_case) &&
           field.find_first_not_of(std::string{field[1], 'o', 'x'}, 1) != std::string_view::npos;
  });
}

bool begins_with_frame_side(std::string_view row) {
  return is_in_set(split_characters(trim_whitespace(row)).front(), kFrameSides);
}

bool is_frame_rule(const TextLine& line, Edge edge) {
  return std::ranges::all_of(split_characters(line.text), [&](std::string_view character) {
    return is_in_set(character, kFrameRules) || is_exit_marker(character, edge);
  });
}

// Returns the last of `rows` that is neither a frame nor an exit marker, or else the first.
std::string_view find_last_cell_row(std::span<const TextLine> rows) {
  while (rows.size() > 1 && is_frame_rule(rows.back(), Edge::kBottom))
    rows = rows.first(rows.size() - 1);
  return trim_whitespace(rows.back().text);
}

bool has_lower_case_label(std::string_view row) {
  return !is_exit_marker(trim_whitespace(row), Edge::kBottom) &&
         row.find_first_of("abcdefghijklmnpqrstuvwyz") != std::string_view::npos;
}

// True for a row such as "..AA. >", whose only space does not separate cells.
bool has_only_space_at_arrow(std::string_view row) {
  const RowCells fields = split_fields(row);
  return fields.size() == 2 && (is_in_set(fields[0], "<←") || is_in_set(fields[1], ">→"));
}

// True if `line` is as wide as the `rows` below it, but is made of words that share no cell with
// them.
bool can_be_title_or_row(std::string_view line, std::span<const TextLine> rows) {
  if (rows.size() < 2 || !has_word(line)) return false;
  const std::string_view last_row = find_last_cell_row(rows);
  if (has_only_space_at_arrow(last_row)) return false;
  const bool has_tokens = has_inner_whitespace(last_row);
  const RowCells cells = split_row_cells(line, has_tokens);
  const auto is_title_cell = [](std::string_view cell) {
    return is_piece_label(cell) || cell == "-" || cell == "#";
  };
  if (cells.size() != split_row_cells(last_row, has_tokens).size() ||
      !std::ranges::all_of(cells, is_title_cell) || !is_piece_label(cells.back())) {
    return false;
  }
  const auto has_repeated_cell = std::ranges::adjacent_find(cells) != cells.end();
  if (has_tokens) {
    return !has_repeated_cell && std::ranges::none_of(rows, has_word, &TextLine::text);
  }
  const bool is_capitalized = line[0] >= 'A' && line[0] <= 'Z';
  if (std::ranges::none_of(rows, has_lower_case_label, &TextLine::text)) {
    return is_capitalized || !has_repeated_cell;
  }
  return is_capitalized && rows.front().text.find(line[0]) == std::string_view::npos &&
         !has_repeated_cell;
}

// True if `line` is as wide as the `rows` below it, but is letters and then a number, such as
// "LOT-01". No piece continues below it, and the labels there do not mix letters and digits.
bool can_be_numbered_title(std::string_view line, std::span<const TextLine> rows) {
  static const std::regex title_pattern(
      R"(([A-Za-z])(?!\1)([A-Za-z]+[-_.#]?|[-_#]?(?=\d\d))0*[1-9]\d*)");
  if (rows.size() < 2 || line.size() > kMaxBoardSide ||
      !std::regex_match(line.begin(), line.end(), title_pattern)) {
    return false;
  }
  // Unless several digits or a separator such as "-" follow, "AB" and "ABB" are labels rather than
  // a word.
  const std::string_view letters = line.substr(0, line.find_first_of("-_.#0123456789"));
  const char next_character = line[letters.size()];
  const bool has_one_digit = line.find_first_of("0123456789") == line.size() - 1;
  if (has_one_digit && std::string_view("-_#").find(next_character) == std::string_view::npos &&
      (std::ranges::adjacent_find(letters) != letters.end() ||
       (letters.size() == 2 && next_character != '.'))) {
    return false;
  }
  const std::string_view next_row = trim_whitespace(rows.front().text);
  if (line.size() != next_row.size()) return false;
  for (std::size_t index = 0; index < line.size(); ++index) {
    if (line[index] == next_row[index] && is_piece_label(line.substr(index, 1))) return false;
  }
  const auto has_label_in = [rows](std::string_view labels) {
    return std::ranges::any_of(rows, [labels](const TextLine& row) {
      return row.text.find_first_of(labels) != std::string_view::npos;
    });
  };
  return !has_label_in("123456789") ||
         !(has_label_in("ABCDEFGHIJKLMNOPQRSTUVWXYZ") ||
           std::ranges::any_of(rows, has_lower_case_label, &TextLine::text));
}

// Returns the nonblank `row` without an arrow or a spaced "K" at either end.
std::string_view remove_exit_markers(std::string_view row) {
  row = trim_whitespace(row);
  for (const std::string_view marker : {"<", "←", "K "}) {
    if (row.starts_with(marker)) row.remove_prefix(marker.size());
  }
  for (const std::string_view marker : {">", "→", " K"}) {
    if (row.ends_with(marker)) row.remove_suffix(marker.size());
  }
  return row;
}

RowCells split_unmarked_cells(std::string_view row) {
  row = remove_exit_markers(row);
  return split_row_cells(row, has_inner_whitespace(row));
}

// Returns the number of labels of `line` that continue neither beside it nor in `next_row`, or
// nullopt if the two have different numbers of cells.
std::optional<int> count_isolated_labels(std::string_view line, std::string_view next_row) {
  const RowCells cells = split_unmarked_cells(line);
  const RowCells next_cells = split_unmarked_cells(next_row);
  if (cells.size() != next_cells.size()) return std::nullopt;
  int isolated_count = 0;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const std::string_view cell = cells[index];
    const bool has_neighbor = cell == next_cells[index] ||
                              (index > 0 && cell == cells[index - 1]) ||
                              (index + 1 < cells.size() && cell == cells[index + 1]);
    if (!has_neighbor && !is_in_set(cell, ".-_0ox#")) ++isolated_count;
  }
  return isolated_count;
}

// True if `line` has as many cells as `next_row`, and each of its labels continues beside or below.
// If `line` begins in lower case, one label can be mistyped.
bool is_vehicle_row(std::string_view line, std::string_view next_row) {
  const std::optional<int> isolated_count = count_isolated_labels(line, next_row);
  return isolated_count == 0 || (isolated_count == 1 && line[0] >= 'a' && line[0] <= 'z');
}

// True if most labels of `line`, a row without spaces, continue beside it or occur in `next_row`.
bool has_mostly_vehicles(std::string_view line, std::string_view next_row) {
  int balance = 0;
  for (std::size_t index = 0; index < line.size(); ++index) {
    if (is_in_set(line.substr(index, 1), ".0ox#")) continue;
    const bool has_neighbor = next_row.find(line[index]) != std::string_view::npos ||
                              (index > 0 && line[index] == line[index - 1]) ||
                              (index + 1 < line.size() && line[index] == line[index + 1]);
    balance += has_neighbor ? 1 : -1;
  }
  return balance > 0;
}

// True if `line`, which is_title accepts, can be an invalid row of the `rows`, whose last row with
// a piece has the exit marker. A word of mostly isolated labels can be one only if it has their
// width, rows of "-" follow the marker, and the `rows` are no square lot.
bool can_be_invalid_row(std::string_view line, std::span<const TextLine> rows) {
  const std::string_view last_row = find_last_cell_row(rows);
  const RowCells cells = split_unmarked_cells(line);
  const auto is_cell = [](std::string_view cell) {
    return is_piece_label(cell) || is_in_set(cell, ".-_#");
  };
  const bool has_marker = remove_exit_markers(last_row) != last_row;
  if (!has_marker || begins_with_frame_side(last_row) ||
      has_inner_whitespace(line) != has_inner_whitespace(remove_exit_markers(last_row)) ||
      !std::ranges::all_of(cells, is_cell)) {
    return false;
  }
  const std::size_t width = split_unmarked_cells(last_row).size();
  const std::string_view last_line = trim_whitespace(rows.back().text);
  const bool has_final_dashes =
      last_line != last_row && split_unmarked_cells(last_line).size() == width;
  const bool is_capitalized = line[0] >= 'A' && line[0] <= 'Z';
  const std::optional<int> isolated_count = count_isolated_labels(line, rows.front().text);
  if (!isolated_count) {
    return !has_inner_whitespace(line) && has_mostly_vehicles(line, rows.front().text) &&
           (!is_capitalized ||
            (has_final_dashes && std::ranges::any_of(rows, has_lower_case_label, &TextLine::text)));
  }
  if (has_final_dashes && rows.size() != width) return true;
  return *isolated_count <= std::ssize(cells) / (is_capitalized ? 3 : 2);
}

// True for three or more letters, of which only the first can be upper case.
bool is_single_word(std::string_view line) {
  return line.size() > 2 && is_piece_label(line) && line[0] >= 'A' &&
         line.find_first_not_of("abcdefghijklmnopqrstuvwxyz", 1) == std::string_view::npos;
}

// True for letters such as "Abcc", which follow the alphabet like the labels of a first row.
bool is_label_sequence(std::string_view line) {
  const std::string labels = boost::to_lower_copy(std::string(line));
  return std::ranges::is_sorted(labels) && labels.back() - labels.front() <= std::ssize(labels);
}

// True if the lower-case labels of `line` and the `rows` follow "a" without a gap, as in a shuffled
// tray. "o" and "x" can be labels or symbols, so `line` needs another letter.
bool completes_alphabet(std::string_view line, std::span<const TextLine> rows) {
  std::string text(line);
  for (const TextLine& row : rows) text += row.text;
  bool has_gap = false;
  bool has_own_label = false;
  for (const char label : std::string_view("abcdefghijklmnpqrstuvwyz")) {
    const std::size_t index = text.find(label);
    if (index != std::string::npos && has_gap) return false;
    has_gap |= index == std::string::npos;
    has_own_label |= index < line.size();
  }
  return has_own_label;
}

bool is_square_lot(std::span<const TextLine> rows) {
  try {
    CellGrid grid = parse_cell_grid("start", rows);
    translate_foreign_empty_symbols(grid);
    return grid.row_count == grid.column_count && can_be_lot(grid);
  } catch (const PuzzleError&) {
    return false;
  }
}

// True if `line` is one word such as "Book" that is as wide as the `rows`, but unlike them.
bool is_word_above_grid(std::string_view line, std::span<const TextLine> rows) {
  if (rows.size() < 2 || !is_single_word(line)) return false;
  const bool is_capitalized = line[0] <= 'Z';
  const bool has_foreign_o = line.find('o') != std::string_view::npos &&
                             std::ranges::none_of(rows, [](const TextLine& row) {
                               return row.text.find('o') != std::string_view::npos;
                             });
  if ((is_label_sequence(line) && !(is_capitalized && has_foreign_o)) ||
      count_isolated_labels(line, rows.front().text).value_or(0) < (is_capitalized ? 1 : 2)) {
    return false;
  }
  const bool has_vowel = has_foreign_o || line.find_first_of("aeiuy", 1) != std::string_view::npos;
  const bool has_other_symbols = is_capitalized || has_foreign_o ||
                                 std::ranges::none_of(rows, has_lower_case_label, &TextLine::text);
  if (has_vowel && has_other_symbols && !trim_whitespace(rows.front().text).starts_with(line[0]) &&
      !completes_alphabet(line, rows)) {
    return true;
  }
  return (has_vowel || has_other_symbols) && has_word(line) && is_square_lot(rows);
}

// A title has a word, and cannot be a row like the `rows` below it, or a mistyped one.
bool is_title(std::string_view line, std::span<const TextLine> rows) {
  if (rows.size() < 2 || !has_word(line)) return false;
  const std::string_view last_row = find_last_cell_row(rows);
  if (begins_with_frame_side(last_row)) return !begins_with_frame_side(line);
  if (is_vehicle_row(line, rows.front().text)) return false;
  if (has_inner_whitespace(last_row)) {
    const RowCells fields = split_fields(line);
    return (fields.size() != split_fields(last_row).size() || has_only_space_at_arrow(last_row)) &&
           std::ranges::count(fields, ".") == 0 &&
           std::ranges::none_of(rows, has_word, &TextLine::text);
  }
  const bool has_other_width = line.size() != last_row.size();
  if (std::ranges::any_of(rows, has_lower_case_label, &TextLine::text)) {
    return has_inner_whitespace(line) && has_other_width;
  }
  const bool is_capitalized = line[0] >= 'A' && line[0] <= 'Z';
  return has_inner_whitespace(line) || (has_other_width && is_capitalized);
}

PuzzleError make_first_line_error(std::string_view role, const TextLine& line) {
  return PuzzleError({.message = fmt::format("the first line can be the {0} or a row of the grid; "
                                             "delete it if it is the {0}, or pass --format grid",
                                             role),
                      .position = TextPosition{.line = line.number},
                      .option = "format",
                      .candidates = {"grid"}});
}

void remove_title(GridDrawing& drawing, const ReadOptions& options) {
  const std::string_view line = trim_whitespace(drawing.rows.front().text);
  const std::span<const TextLine> rows = std::span(drawing.rows).subspan(1);
  if (!is_title(line, rows)) {
    if (options.format == PuzzleFormat::kGrid ||
        !(can_be_title_or_row(line, rows) || can_be_numbered_title(line, rows) ||
          is_word_above_grid(line, rows) || boost::iequals(line, "board"))) {
      return;
    }
    throw make_first_line_error("title", drawing.rows.front());
  }
  if (can_be_invalid_row(line, rows)) {
    if (options.format == PuzzleFormat::kGrid) return;
    throw make_first_line_error("title", drawing.rows.front());
  }
  const RowCells words = split_fields(line, " \t#/:");
  drawing.title = replace_invalid_utf8({words.front().begin(), words.back().end()});
  drawing.rows.erase(drawing.rows.begin());
}

// Returns the index of the character of `rule` that is an exit marker or a gap.
std::optional<std::size_t> find_rule_opening(const TextLine& rule, Edge edge) {
  const RowCells characters = split_characters(rule.text);
  const auto is_marker = [&](std::string_view cell) { return is_exit_marker(cell, edge); };
  if (std::ranges::count_if(characters, is_marker) > 1) throw PuzzleError("", kSeveralExitsMessage);
  const auto marker = std::ranges::find_if(characters, is_marker);
  if (marker != characters.end()) return marker - characters.begin();
  const RowCells segments = split_fields(rule.text);
  const auto get_gap_width = [&](std::size_t index) -> std::size_t {
    return segments[index].begin() - segments[index - 1].end();
  };
  std::size_t min_gap_width = rule.text.size();
  for (std::size_t index = 1; index < segments.size(); ++index) {
    min_gap_width = std::min(min_gap_width, get_gap_width(index));
  }
  std::optional<std::size_t> opening;
  for (std::size_t index = 1; index < segments.size(); ++index) {
    const std::size_t gap_width = get_gap_width(index);
    const bool is_tab_gap = *(segments[index].begin() - 1) == '\t';
    // In a rule such as "+ -   - +", the narrowest gaps only separate the cells.
    if (is_tab_gap ? gap_width == 1 : segments.size() > 2 && gap_width == min_gap_width) continue;
    if (opening || (is_tab_gap && gap_width > 2)) throw PuzzleError("", kSeveralExitsMessage);
    opening = locate_part(rule, segments[index]).column - 2 - (is_tab_gap ? 0 : gap_width / 2);
  }
  return opening;
}

// True if the `character` of `rule` is directly above or below the `cell` of `row`. A spreadsheet
// writes a tab after each cell, also after an empty one.
bool is_aligned_with_cell(const TextLine& rule, std::string_view character, const TextLine& row,
                          std::string_view cell) {
  if (rule.text.find('\t') == std::string_view::npos || !has_inner_whitespace(row.text)) {
    return locate_part(rule, character).column == locate_part(row, cell).column;
  }
  return std::count(rule.text.begin(), character.begin(), '\t') ==
         std::count(row.text.begin(), cell.begin(), '\t');
}

// True if `rule` has a character above or below each cell of the drawing's first row, which is
// `first_row` without the sides of the frame.
bool spans_cells(const TextLine& rule, const TextLine& first_row, const GridDrawing& drawing) {
  const RowCells characters = split_characters(rule.text);
  return std::ranges::all_of(split_drawing_cells(drawing.rows).front(), [&](std::string_view cell) {
    return std::ranges::any_of(characters, [&](std::string_view character) {
      return !trim_whitespace(character).empty() &&
             is_aligned_with_cell(rule, character, first_row, cell);
    });
  });
}

// Sets the exit if `rule` has an opening. The drawing's first row is `first_row` without the sides
// of the frame.
void read_rule_exit(const TextLine& rule, Edge edge, const TextLine& first_row,
                    GridDrawing& drawing) {
  const std::optional<std::size_t> opening = find_rule_opening(rule, edge);
  if (!opening) return;
  const RowCells cells = split_drawing_cells(drawing.rows).front();
  const std::string_view character = split_characters(rule.text)[*opening];
  const auto cell = std::ranges::find_if(cells, [&](std::string_view candidate) {
    return is_aligned_with_cell(rule, character, first_row, candidate);
  });
  if (cell == cells.end()) {
    throw add_text_position({"", "the exit is not aligned with a column"}, {.line = rule.number});
  }
  set_exit(drawing, edge, cell - cells.begin(), character);
}

// True for a line such as "|___|", which can be a rule of the frame or a row of cells.
bool is_rule_between_sides(const TextLine& line, Edge edge) {
  const RowCells characters = split_characters(trim_whitespace(line.text));
  return characters.size() > 2 && is_in_set(characters.front(), kFrameSides) &&
         is_in_set(characters.back(), kFrameSides) &&
         line.text.find_first_of("-_=") != std::string_view::npos &&
         is_frame_rule(crop_to_cells(line, characters[1], characters[characters.size() - 2]), edge);
}

// Returns `text` without the frame's side at `edge`. Anything else there marks the exit.
std::string_view remove_frame_side(std::string_view text, Edge edge, std::size_t row_index,
                                   GridDrawing& drawing) {
  const bool is_left = edge == Edge::kLeft;
  const auto remove_outer_character = [&](std::string_view set) {
    const RowCells characters = split_characters(text);
    if (characters.empty() || !is_in_set(is_left ? characters.front() : characters.back(), set)) {
      return false;
    }
    text = trim_whitespace(is_left ? text.substr(characters.front().size())
                                   : text.substr(0, text.size() - characters.back().size()));
    return true;
  };
  const bool has_arrow = remove_outer_character(is_left ? "<←" : ">→");
  if (has_arrow) remove_outer_character("=");
  if (!remove_outer_character(kFrameSides) || has_arrow) set_exit(drawing, edge, row_index, "");
  return text;
}

void remove_line_frame(GridDrawing& drawing) {
  std::vector<TextLine>& rows = drawing.rows;
  if (std::ranges::count_if(rows, begins_with_frame_side, &TextLine::text) < 2) return;
  std::vector<std::pair<TextLine, Edge>> rules;
  while (is_frame_rule(rows.front(), Edge::kTop)) {
    rules.emplace_back(rows.front(), Edge::kTop);
    rows.erase(rows.begin());
  }
  while (is_frame_rule(rows.back(), Edge::kBottom)) {
    rules.emplace_back(rows.back(), Edge::kBottom);
    rows.pop_back();
  }
  // Below a top rule, such a line closes the frame.
  if (rows.size() > 2 && !rules.empty() && rules.back().second == Edge::kTop &&
      is_rule_between_sides(rows.back(), Edge::kBottom)) {
    rules.emplace_back(rows.back(), Edge::kBottom);
    rows.pop_back();
  }
  const TextLine first_row = rows.front();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    std::string_view text = trim_whitespace(rows[index].text);
    for (const Edge edge : {Edge::kLeft, Edge::kRight})
      text = remove_frame_side(text, edge, index, drawing);
    rows[index] = crop_line(rows[index], text);
  }
  for (const auto& [rule, edge] : rules) read_rule_exit(rule, edge, first_row, drawing);
  // A rule that is only misaligned has no counterpart that spans the cells.
  const bool is_aligned = std::ranges::any_of(
      rules, [&](const auto& rule) { return spans_cells(rule.first, first_row, drawing); });
  if (drawing.exit || !is_aligned) return;
  for (const auto& [rule, edge] : rules) {
    if (!spans_cells(rule, first_row, drawing)) {
      throw add_text_position(
          {"", "the frame is open at a corner or in several places; mark the exit with ^ or v"},
          {.line = rule.number});
    }
  }
}

// Removes a marker that is alone on the line above or below the board.
void remove_marker_line(GridDrawing& drawing, Edge edge) {
  if (drawing.rows.size() < 3 || trim_whitespace(drawing.rows[1].text).size() == 1) return;
  const auto line = edge == Edge::kTop ? drawing.rows.begin() : drawing.rows.end() - 1;
  if (!is_exit_marker(trim_whitespace(line->text), edge)) return;
  const TextLine marker_line = *line;
  drawing.rows.erase(line);
  read_rule_exit(marker_line, edge, drawing.rows.front(), drawing);
}

// Removes a marker that makes one row longer than all others.
void remove_side_marker(GridDrawing& drawing) {
  std::vector<RowCells> cells = split_drawing_cells(drawing.rows);
  const auto longest = std::ranges::max_element(cells, {}, &RowCells::size);
  const std::size_t width = longest->size() - 1;
  if (cells.size() < 3 || longest->size() < 3 ||
      std::ranges::count(cells, width, &RowCells::size) != std::ssize(cells) - 1) {
    return;
  }
  const Edge edge = is_exit_marker(longest->back(), Edge::kRight) ? Edge::kRight : Edge::kLeft;
  const auto marker = edge == Edge::kRight ? longest->end() - 1 : longest->begin();
  std::ptrdiff_t occurrence_count = 0;  // A K that occurs again is a vehicle in a ragged row.
  for (const RowCells& row : cells) occurrence_count += std::ranges::count(row, *marker);
  if (!is_exit_marker(*marker, edge) || occurrence_count > 1) return;
  set_exit(drawing, edge, longest - cells.begin(), *marker);
  longest->erase(marker);
  for (std::size_t index = 0; index < cells.size(); ++index) {
    drawing.rows[index] =
        crop_to_cells(drawing.rows[index], cells[index].front(), cells[index].back());
  }
}

void remove_frame_and_marker(GridDrawing& drawing) {
  remove_line_frame(drawing);
  remove_marker_line(drawing, Edge::kTop);
  remove_marker_line(drawing, Edge::kBottom);
  remove_side_marker(drawing);
}

// Returns the drawing below a size line and up to two more numeric lines, if it has that size.
std::optional<GridDrawing> parse_sized_drawing(GridDrawing drawing) {
  std::vector<std::int64_t> numbers;
  const bool is_size_on_one_line = parse_size_numbers(drawing.rows[0].text).size() == 2;
  while (drawing.rows.size() > 2 && numbers.size() < 3 && is_size_line(drawing.rows[0].text)) {
    std::ranges::copy(parse_size_numbers(drawing.rows[0].text), std::back_inserter(numbers));
    drawing.rows.erase(drawing.rows.begin());
    // A count line follows.
    if (parse_size_numbers(drawing.rows[0].text).size() == 1 &&
        !is_size_line(drawing.rows.back().text))
      continue;
    GridDrawing board = drawing;
    remove_frame_and_marker(board);
    const std::array size{std::ssize(board.rows), std::ssize(split_drawing_cells(board.rows)[0])};
    const bool has_stated_size =
        (!is_size_on_one_line && std::ranges::count(size, numbers[0]) == 2) ||
        (numbers.size() > 1 && std::ranges::is_permutation(size, std::span(numbers).first(2)));
    if (has_stated_size) return board;
    break;
  }
  return std::nullopt;
}

// Returns the exit that the cell of the border would be, in the coordinates of the inner board.
std::optional<LotExit> convert_border_cell(const CellGrid& grid, int row, int column) {
  if (column == 0) return LotExit{.edge = Edge::kLeft, .lane = row - 1};
  if (column == grid.column_count - 1) return LotExit{.edge = Edge::kRight, .lane = row - 1};
  if (row == 0) return LotExit{.edge = Edge::kTop, .lane = column - 1};
  if (row == grid.row_count - 1) return LotExit{.edge = Edge::kBottom, .lane = column - 1};
  return std::nullopt;
}

}  // namespace

bool has_only_drawing_characters(std::string_view line) {
  return std::ranges::all_of(split_characters(line), [](std::string_view character) {
    return is_piece_label(character) || is_in_set(character, ".#/<>^←→↑") ||
           is_in_set(character, kFrameSides) || is_in_set(character, kFrameRules);
  });
}

void check_unambiguous_title(std::span<const TextLine> lines, const ReadOptions& options) {
  GridDrawing drawing{.rows = {lines.begin(), lines.end()}};
  remove_title(drawing, options);
}

void check_no_lone_title(std::span<const TextLine> lines, const ReadOptions& options) {
  const std::string_view line = trim_whitespace(lines.front().text);
  if (options.format != PuzzleFormat::kGrid && lines.size() == 1 && line[0] >= 'A' &&
      line[0] <= 'Z' && has_word(line) && line.find_first_of("./") == std::string_view::npos) {
    throw make_first_line_error("title", lines.front());
  }
}

void check_no_title_in_pack(std::span<const TextLine> lines, const ReadOptions& options) {
  if (options.format != PuzzleFormat::kGrid && lines.size() == 1 &&
      is_single_word(trim_whitespace(lines.front().text))) {
    throw make_first_line_error("title", lines.front());
  }
}

GridDrawing parse_drawing(std::span<const TextLine> lines, const ReadOptions& options) {
  GridDrawing drawing{.rows = {lines.begin(), lines.end()}};
  if (lines.size() > std::size_t{2} * kMaxBoardSide) return drawing;
  if (lines.size() == 1) {
    drawing.rows.clear();
    TextLine rest = lines[0];
    for (const std::string_view row : split_fields(lines[0].text, "/")) {
      rest = crop_line(rest, {row.begin(), rest.text.end()});
      drawing.rows.push_back(crop_line(rest, trim_whitespace(row)));
    }
    return drawing;
  }
  remove_title(drawing, options);
  std::optional<GridDrawing> sized = parse_sized_drawing(drawing);
  if (!sized) {
    remove_frame_and_marker(drawing);
    return drawing;
  }
  const std::vector<RowCells> cells = split_drawing_cells(drawing.rows);
  if (cells.front().size() != cells.back().size() || sized->exit) return std::move(*sized);
  if (options.format == PuzzleFormat::kGrid) return drawing;
  throw make_first_line_error("size", drawing.rows.front());
}

void remove_wall_frame(const CellGrid& grid, GridDrawing& drawing) {
  if (grid.row_count < 3 || grid.column_count < 3) return;
  std::optional<LotExit> gap;
  for (int cell = 0; cell < std::ssize(grid.cells); ++cell) {
    const int row = cell / grid.column_count;
    const std::optional<LotExit> exit = convert_border_cell(grid, row, cell % grid.column_count);
    if (!exit || grid.cells[cell] == "#") continue;
    const bool is_corner = is_side_edge(exit->edge) && (row == 0 || row == grid.row_count - 1);
    const bool is_marker = is_exit_marker(grid.cells[cell], exit->edge) &&
                           std::ranges::count(grid.cells, grid.cells[cell]) == 1;
    if (gap || is_corner || (grid.cells[cell] != "." && !is_marker)) return;
    gap = exit;
  }
  if (drawing.exit) {
    const LotExit marked{.edge = drawing.exit->edge, .lane = drawing.exit->lane - 1};
    const int lane_count = (is_side_edge(marked.edge) ? grid.row_count : grid.column_count) - 2;
    if (marked.lane < 0 || marked.lane >= lane_count)
      throw PuzzleError("", "the exit is at a corner of the frame");
    if (gap && (gap->edge != marked.edge || gap->lane != marked.lane))
      throw PuzzleError("", kSeveralExitsMessage);
    gap = marked;
  }
  const std::vector<RowCells> cells = split_drawing_cells(drawing.rows);
  std::vector<TextLine> rows;
  for (int row = 1; row < grid.row_count - 1; ++row) {
    rows.push_back(
        crop_to_cells(drawing.rows[row], cells[row][1], cells[row][grid.column_count - 2]));
  }
  drawing.rows = std::move(rows);
  drawing.exit = gap;
  drawing.has_wall_frame = true;
}

}  // namespace neroli
