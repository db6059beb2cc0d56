#include "puzzle/formats/grid_bounds.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <ranges>

#include "puzzle/formats/importers.h"
#include "puzzle/formats/outer_line.h"
#include "puzzle/formats/prose.h"

namespace neroli {
namespace {

using LineSpan = std::span<const TextLine>;

constexpr std::size_t kMaxLineCount = std::size_t{2} * kMaxBoardSide;

// What the content of a drawing proves about its number of rows.
enum class RowCountProof : std::uint8_t {
  kNone,
  kPieces,  // Only vehicles, or complete lettered tiles, so no row is a word.
  kShape,   // A square lot or complete tiles. With another row, they can still be a valid tray.
  kExact,   // A size line, a frame, or a lot that can be no tray.
};

// One choice of the lines that are the drawing.
struct GridReading {
  LineSpan lines{};
  GridDrawing drawing{};
  RowCountProof proof = RowCountProof::kNone;
};

bool is_lot_stated(const GridDrawing& drawing, const ReadOptions& options) {
  return drawing.exit || options.target || options.kind == PuzzleKind::kParking;
}

// True if `grid` has one empty cell, and once each of the first letters of the alphabet.
bool has_complete_letter_tiles(const CellGrid& grid) {
  std::string tiles = fmt::to_string(fmt::join(grid.cells, ""));
  std::ranges::sort(tiles);
  return std::string_view(".ABCDEFGHIJKLMNOPQRSTUVWXYZ").starts_with(tiles) ||
         std::string_view(".abcdefghijklmnopqrstuvwxyz").starts_with(tiles);
}

RowCountProof find_row_count_proof(const GridDrawing& drawing, const ReadOptions& options) {
  try {
    const CellGrid grid = read_drawing_cells(drawing.rows);
    const bool is_lot = can_be_lot(grid);
    if (has_partial_frame(grid) || (is_lot && is_lot_stated(drawing, options)))
      return RowCountProof::kExact;
    if (make_ordered_tiles(grid) || (is_lot && grid.row_count == grid.column_count))
      return RowCountProof::kShape;
    return is_lot || has_complete_letter_tiles(grid) ? RowCountProof::kPieces
                                                     : RowCountProof::kNone;
  } catch (const PuzzleError&) {
    return RowCountProof::kNone;
  }
}

// True if `size_numbers`, one side or both in either order, are the size of `drawing`.
bool has_stated_size(const GridDrawing& drawing, std::span<const std::int64_t> size_numbers) {
  const std::array size{std::ssize(drawing.rows),
                        std::ssize(split_drawing_cells(drawing.rows).front())};
  return size_numbers.size() == 1 ? std::ranges::count(size, size_numbers[0]) == 2
                                  : std::ranges::is_permutation(size, size_numbers);
}

// Returns the reading of `lines` that a proof selects, if there is exactly one. It omits the first
// and the last line only if they can be text. `is_proven` gets a reading, and whether an omitted
// line can be a row.
template <typename Predicate>
std::optional<GridReading> select_reading(LineSpan lines, const ReadOptions& options,
                                          const Predicate& is_proven) {
  const OuterLine first = analyze_outer_line(lines.front(), lines);
  const OuterLine last = analyze_outer_line(lines.back(), lines);
  std::vector<GridReading> readings;
  for (const auto& [top, bottom] : {std::pair(0U, 0U), {1U, 0U}, {0U, 1U}, {1U, 1U}}) {
    const bool has_larger_reading =
        !readings.empty() && readings[0].lines.size() > lines.size() - top - bottom;
    if ((top > 0 && !first.can_be_text) || (bottom > 0 && !last.can_be_text) ||
        top + bottom >= lines.size() || has_larger_reading) {
      continue;
    }
    GridReading reading{.lines = lines.subspan(top, lines.size() - top - bottom)};
    reading.drawing = parse_drawing(reading.lines);
    reading.proof = find_row_count_proof(reading.drawing, options);
    if (is_proven(reading, (top > 0 && first.can_be_row) || (bottom > 0 && last.can_be_row)))
      readings.push_back(std::move(reading));
  }
  if (readings.size() != 1) return std::nullopt;
  return std::move(readings[0]);
}

LineSpan remove_text_lines(LineSpan lines) {
  while (lines.size() > 1 && analyze_outer_line(lines.front(), lines).is_text)
    lines = lines.subspan(1);
  while (lines.size() > 1 && analyze_outer_line(lines.back(), lines).is_text)
    lines = lines.first(lines.size() - 1);
  return lines;
}

// Returns the drawing below a size on one or two lines and an optional line with a count, if it has
// that size. A word can precede the size.
std::optional<GridReading> select_sized_reading(LineSpan lines, const ReadOptions& options) {
  if (lines.size() > 1 && is_size_line(lines[1].text) &&
      analyze_outer_line(lines[0], lines).has_word)
    lines = lines.subspan(1);
  std::vector<std::int64_t> numbers;
  const bool is_size_on_one_line = parse_size_numbers(lines[0].text).size() == 2;
  while (lines.size() > 2 && numbers.size() < 3 && is_size_line(lines[0].text) &&
         (numbers.empty() ||
          (parse_size_numbers(lines[0].text).size() == 1 && !is_size_line(lines.back().text)))) {
    std::ranges::copy(parse_size_numbers(lines[0].text), std::back_inserter(numbers));
    lines = lines.subspan(1);
  }
  if (numbers.empty()) return std::nullopt;
  return select_reading(remove_text_lines(lines), options, [&](const GridReading& reading, bool) {
    return (!is_size_on_one_line && has_stated_size(reading.drawing, {numbers.data(), 1})) ||
           (numbers.size() > 1 && has_stated_size(reading.drawing, {numbers.data(), 2}));
  });
}

Diagnostic make_annotation_error(const TextLine& line) {
  return add_text_position(
             {"", fmt::format("{} can be a row together with text; move the text to a line of its "
                              "own, or delete the line if it has no row",
                              quote_text(trim_whitespace(line.text)))},
             {.line = line.number})
      .get_diagnostic();
}

Diagnostic make_ambiguity(const TextLine& line, std::string_view role, bool can_be_row) {
  Diagnostic diagnostic{
      .message =
          fmt::format("{} can be the {} or a {}", quote_text(trim_whitespace(line.text)), role,
                      can_be_row ? "row of the grid; delete it, or pass --format grid if "
                                   "it is a row"
                                 : "mistyped row; delete it, or correct it if it is a row")};
  if (can_be_row) {
    diagnostic.option = "format";
    diagnostic.candidates = {"grid"};
  }
  return add_text_position(PuzzleError(std::move(diagnostic)), {.line = line.number})
      .get_diagnostic();
}

// Returns the error for the first or last of `reading.lines` if nothing shows that it is a row.
std::optional<Diagnostic> find_ambiguous_line(const GridReading& reading, bool has_title,
                                              const ReadOptions& options) {
  for (const TextLine* line : {&reading.lines.front(), &reading.lines.back()}) {
    const OuterLine outer = analyze_outer_line(*line, reading.lines);
    if (outer.begins_with_row && !outer.can_be_row && outer.has_word &&
        has_inner_whitespace(line->text))
      return make_annotation_error(*line);
  }
  // As a row, a word makes a lot invalid, and that error names the piece.
  const bool is_confirmed =
      options.format != PuzzleFormat::kAuto || is_lot_stated(reading.drawing, options);
  for (const bool is_first : {true, false}) {
    const TextLine& line = is_first ? reading.lines.front() : reading.lines.back();
    const char* const role = is_first ? "title" : "caption";
    const OuterLine outer = analyze_outer_line(line, reading.lines);
    if (!outer.can_be_row && outer.has_word && reading.lines.size() > 1)
      return make_ambiguity(line, role, /*can_be_row=*/false);
    // A title shows where the rows begin, unless it has a second line. A caption can follow them.
    const bool is_row = !outer.has_only_labels || outer.continues_neighbor ||
                        (has_title && !outer.has_unrelated_label && (is_first || !outer.has_word));
    const LineSpan other_lines = reading.lines.subspan(is_first ? 1 : 0, reading.lines.size() - 1);
    if (outer.can_be_row && !is_confirmed &&
        (!is_row || outer.has_foreign_word || has_complete_tiles(other_lines)))
      return make_ambiguity(line, role, /*can_be_row=*/true);
  }
  return std::nullopt;
}

// Returns the first parts of `text` that cut no word, and can have `cell_count` cells under some
// separator. The limits bound the work per line, because each part costs a parse of the grid.
std::vector<std::string_view> list_row_candidates(std::string_view text, std::size_t cell_count) {
  constexpr std::size_t kMaxLabelBytes = 32;
  constexpr std::size_t kMaxPartBytes = 160;
  constexpr std::size_t kMaxPartCount = 24;
  const auto is_in_word = [text](std::size_t index) {
    return index < text.size() && (is_piece_label(text.substr(index, 1)) ||
                                   static_cast<unsigned char>(text[index]) >= 0x80);
  };
  std::vector<std::string_view> parts;
  for (std::size_t begin = 0; begin < std::min(text.size(), kMaxLabelBytes); ++begin) {
    if (begin > 0 && is_in_word(begin - 1)) continue;
    for (std::size_t end = begin + 1; end <= std::min(text.size(), begin + kMaxPartBytes); ++end) {
      const std::string_view part = text.substr(begin, end - begin);
      if (is_in_word(end) || part == text || trim_whitespace(part) != part) continue;
      const std::size_t field_count = split_fields(part, " \t,;:|").size();
      if (field_count > cell_count) break;
      if (part.size() == cell_count || field_count == cell_count) parts.push_back(part);
      if (parts.size() == kMaxPartCount) return parts;
    }
  }
  return parts;
}

// Returns nullopt unless the rows of `drawing` are a grid of connected pieces.
std::optional<RowCountProof> try_prove_row_count(const GridDrawing& drawing,
                                                 const ReadOptions& options) {
  try {
    if (!has_connected_pieces(read_drawing_cells(drawing.rows))) return std::nullopt;
  } catch (const PuzzleError&) {
    return std::nullopt;
  }
  return find_row_count_proof(drawing, options);
}

// True if `prefix` is a label such as "Start:", or else `suffix` is a comment.
bool is_set_apart(std::string_view prefix, std::string_view suffix) {
  if (!prefix.empty()) {
    return suffix.empty() && (trim_whitespace(prefix).ends_with(':') || prefix.ends_with("  ") ||
                              prefix.ends_with('\t'));
  }
  return begins_comment(suffix);
}

// True if `line`, which `grid` omits, has a second reading as a row with a label or a comment:
// with a part of it as another row, the grid is as valid as without.
bool can_have_row(const TextLine& line, const BoundedGrid& grid, const ReadOptions& options) {
  const bool is_above = line.number < grid.drawing_lines.front().number;
  const TextLine& neighbor = is_above ? grid.drawing.rows.front() : grid.drawing.rows.back();
  if (neighbor.number != (is_above ? grid.drawing_lines.front() : grid.drawing_lines.back()).number)
    return false;  // A rule or an exit marker is between them.
  const std::string_view text = trim_whitespace(line.text);
  const std::vector<std::string_view> parts =
      list_row_candidates(text, split_drawing_cells(grid.drawing.rows).front().size());
  if (parts.empty()) return false;
  GridDrawing drawing = grid.drawing;
  for (TextLine& row : drawing.rows) row.text = trim_whitespace(row.text);
  const RowCountProof proof = find_row_count_proof(drawing, options);
  TextLine& row = *drawing.rows.insert(is_above ? drawing.rows.begin() : drawing.rows.end(), line);
  return std::ranges::any_of(parts, [&](std::string_view part) {
    row.text = part;
    const OuterLine outer = analyze_outer_line(row, drawing.rows);
    if (!outer.can_be_row || !outer.has_row_alphabet) return false;
    const std::optional<RowCountProof> extended_proof = try_prove_row_count(drawing, options);
    if (!extended_proof || *extended_proof < proof) return false;
    if (*extended_proof > proof || *extended_proof >= RowCountProof::kShape ||
        outer.begins_with_row)
      return true;
    // Many a sentence has a word of the grid's width, so that needs more evidence.
    if (outer.has_foreign_word) return false;
    const std::string_view prefix(text.begin(), part.begin());
    const std::string_view suffix(part.end(), text.end());
    if (is_set_apart(prefix, suffix)) return true;
    return (prefix.empty() && !outer.has_unrelated_label) ||
           ((prefix.empty() || suffix.empty()) && outer.continued_label_count > 1);
  });
}

// Returns the first `cell_count` characters of `text` that are no separators, if they can be a row.
std::optional<std::string> join_leading_cells(std::string_view text, std::size_t cell_count) {
  const std::string cells = fmt::to_string(fmt::join(split_fields(text, " \t,;"), ""));
  if (cells.size() < cell_count || cells.find_first_not_of("-_#") >= cell_count)
    return std::nullopt;
  return cells.substr(0, cell_count);
}

// Returns the line up to which the omitted `lines`, nearest first, begin with further rows of the
// lot `grid`, whatever their labels, spaces and comments. Hardly any words consist of vehicles.
const TextLine* find_further_lot_row(std::ranges::range auto lines, bool is_above,
                                     const BoundedGrid& grid) {
  const auto& rows = grid.drawing.rows;
  const TextLine& neighbor = is_above ? rows.front() : rows.back();
  if (neighbor.number != (is_above ? grid.drawing_lines.front() : grid.drawing_lines.back()).number)
    return nullptr;  // A rule or an exit marker is between them.
  const std::vector<RowCells> cells = split_drawing_cells(rows);
  std::deque<std::string> texts;
  for (const RowCells& row : cells) texts.push_back(fmt::to_string(fmt::join(row, "")));
  for (const TextLine& line : lines) {
    std::optional<std::string> text = join_leading_cells(line.text, cells.front().size());
    if (!text) break;
    texts.insert(is_above ? texts.begin() : texts.end(), std::move(*text));
    std::vector<TextLine> extended_rows;
    for (const std::string& row : texts) extended_rows.push_back({.text = row});
    try {
      if (can_be_lot(read_drawing_cells(extended_rows))) return &line;
    } catch (const PuzzleError&) {
      break;
    }
  }
  return nullptr;
}

// Sets `ambiguity` if `lines`, which have no certain text, have a second reading.
GridReading choose_reading(LineSpan lines, bool has_title, const ReadOptions& options,
                           std::optional<Diagnostic>& ambiguity) {
  std::optional<GridReading> sized = select_sized_reading(lines, options);
  // A first row such as "2,,3" has two numbers too.
  if (sized && !has_complete_tiles(lines)) {
    // From the size to the last row, without a title and a note.
    const LineSpan rows(std::ranges::find_if(lines, is_size_line, &TextLine::text),
                        sized->lines.end());
    const bool can_be_row = !sized->drawing.exit && analyze_outer_line(rows[0], rows).can_be_row;
    if (can_be_row && options.format == PuzzleFormat::kAuto)
      ambiguity = make_ambiguity(rows[0], "size", can_be_row);
    if (!can_be_row) return std::move(*sized);
  }
  const auto is_proven = [&](const GridReading& reading, bool omits_possible_row) {
    if (reading.lines.size() == lines.size()) return reading.proof != RowCountProof::kNone;
    return reading.proof >= (omits_possible_row ? RowCountProof::kExact : RowCountProof::kShape);
  };
  if (std::optional<GridReading> proven = select_reading(lines, options, is_proven))
    return std::move(*proven);
  GridReading literal{.lines = lines, .drawing = parse_drawing(lines)};
  if (!ambiguity) ambiguity = find_ambiguous_line(literal, has_title, options);
  return literal;
}

}  // namespace

BoundedGrid find_grid_bounds(LineSpan lines, const ReadOptions& options) {
  BoundedGrid grid{.drawing_lines = lines};
  if (lines.size() > kMaxLineCount) {
    grid.drawing.rows.assign(lines.begin(), lines.end());
    return grid;
  }
  const LineSpan body = remove_text_lines(lines);
  GridReading reading =
      choose_reading(body, /*has_title=*/body.begin() != lines.begin(), options, grid.ambiguity);
  grid.drawing = std::move(reading.drawing);
  grid.drawing_lines = reading.lines;
  for (const TextLine& line : lines) {
    const bool is_above = &line < &reading.lines.front();
    const RowCells words = split_fields(line.text, " \t#/:,;\"=*~_`");
    if ((!is_above && &line <= &reading.lines.back()) || is_size_line(line.text) || words.empty())
      continue;
    grid.text_lines.push_back(line);
    if (is_above && grid.title.empty())
      grid.title = replace_invalid_utf8({words.front().begin(), words.back().end()});
  }
  return grid;
}

bool is_joined_board(const TextLine& line) {
  constexpr int kMinColumnCount = 3;  // A date has two.
  if (!has_joined_rows(line.text)) return false;
  try {
    const CellGrid grid = read_drawing_cells(parse_drawing({&line, 1}).rows);
    return grid.row_count > 1 && grid.column_count >= kMinColumnCount && has_cell(grid, ".") &&
           has_connected_pieces(grid);
  } catch (const PuzzleError&) {
    return false;
  }
}

void check_no_row_in_text(const BoundedGrid& grid, const ReadOptions& options) {
  for (const TextLine& line : grid.text_lines) {
    if (is_joined_board(line) || can_have_row(line, grid, options))
      throw PuzzleError(make_annotation_error(line));
  }
  const LineSpan lines = grid.text_lines;
  if (lines.empty()) return;
  const auto first_below =
      std::ranges::lower_bound(lines, grid.drawing_lines.front().number, {}, &TextLine::number);
  for (const TextLine* line :
       {find_further_lot_row(LineSpan(lines.begin(), first_below) | std::views::reverse,
                             /*is_above=*/true, grid),
        find_further_lot_row(LineSpan(first_below, lines.end()), /*is_above=*/false, grid)}) {
    if (line != nullptr) throw PuzzleError(make_annotation_error(*line));
  }
}

}  // namespace neroli
