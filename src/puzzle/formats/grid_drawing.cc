#include "puzzle/formats/grid_drawing.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <utility>

#include "puzzle/formats/prose.h"

namespace neroli {
namespace {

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

TextLine crop_to_cells(const TextLine& row, std::string_view first, std::string_view last) {
  return crop_line(row, {first.begin(), last.end()});
}

bool begins_with_frame_side(std::string_view row) {
  return is_in_set(split_characters(trim_whitespace(row)).front(), kFrameSides);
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

// Such a rule has no sides, so it would mark an exit on both.
void check_no_inner_rule(const TextLine& row) {
  const RowCells characters = split_characters(trim_whitespace(row.text));
  const auto is_junction = [](std::string_view character) {
    return is_in_set(character, "+├┼┤╠╬╣");
  };
  const bool is_markdown_rule = row.text.find("--|-") != std::string_view::npos;
  if (!is_markdown_rule && !is_junction(characters.front())) return;
  throw add_text_position({"", "a frame cannot have a rule between two rows; delete the line"},
                          {.line = row.number});
}

// Such a row does not end with its side, so it would mark an exit.
void check_no_text_after_frame(const TextLine& row) {
  const RowCells characters = split_characters(trim_whitespace(row.text));
  const auto is_side = [](std::string_view character) { return is_in_set(character, kFrameSides); };
  if (std::ranges::count_if(characters, is_side) != 2) return;
  const std::string_view side = *std::find_if(characters.rbegin(), characters.rend(), is_side);
  if (collect_words({side.end(), row.text.end()}).empty()) return;
  throw add_text_position({"", "text follows the frame; move it to a line of its own"},
                          {.line = row.number});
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
  for (std::size_t index = 1; index + 1 < rows.size(); ++index) check_no_inner_rule(rows[index]);
  std::ranges::for_each(rows, check_no_text_after_frame);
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

bool has_frame_side(std::string_view line) {
  const RowCells characters = split_characters(trim_whitespace(line));
  return is_in_set(characters.front(), kFrameSides) || is_in_set(characters.back(), kFrameSides);
}

bool is_frame_rule(const TextLine& line, Edge edge) {
  return std::ranges::all_of(split_characters(line.text), [&](std::string_view character) {
    return is_in_set(character, kFrameRules) || is_exit_marker(character, edge);
  });
}

std::string_view remove_row_borders(std::string_view row) {
  row = trim_whitespace(row);
  for (const std::string_view border : {"<=", "<", "←", "|", "│", "┃", "║"}) {
    if (row.starts_with(border)) row = trim_whitespace(row.substr(border.size()));
  }
  for (const std::string_view border : {"=>", ">", "→", "|", "│", "┃", "║"}) {
    if (row.ends_with(border)) row = trim_whitespace(row.substr(0, row.size() - border.size()));
  }
  return row;
}

std::vector<std::int64_t> parse_size_numbers(std::string_view line) {
  const std::string text = boost::replace_all_copy(std::string(line), "×", "x");
  std::vector<std::int64_t> numbers;
  for (const std::string_view field : split_fields(text, " \t,;xX*\"")) {
    const std::optional<std::int64_t> number = parse_integer(field);
    if (!number || field.size() > 2 || numbers.size() == 2) return {};
    numbers.push_back(*number);
  }
  return numbers;
}

bool is_size_line(std::string_view line) { return !parse_size_numbers(line).empty(); }

GridDrawing parse_drawing(std::span<const TextLine> lines) {
  GridDrawing drawing;
  if (lines.size() == 1) {
    TextLine rest = lines[0];
    for (const std::string_view row : split_fields(lines[0].text, "/")) {
      rest = crop_line(rest, {row.begin(), rest.text.end()});
      drawing.rows.push_back(crop_line(rest, trim_whitespace(row)));
    }
    if (drawing.rows.empty()) drawing.rows.push_back(lines[0]);
    return drawing;
  }
  drawing.rows.assign(lines.begin(), lines.end());
  remove_line_frame(drawing);
  remove_marker_line(drawing, Edge::kTop);
  remove_marker_line(drawing, Edge::kBottom);
  remove_side_marker(drawing);
  return drawing;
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
