#include "puzzle/formats/outer_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <map>
#include <string>

#include "puzzle/formats/grid_drawing.h"
#include "puzzle/formats/importers.h"
#include "puzzle/formats/prose.h"

namespace neroli {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kUpperCaseLabels = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr std::string_view kLowerCaseLabels = "abcdefghijklmnpqrstuvwyz";  // Without "o" and "x".

bool contains_any(std::string_view text, std::string_view characters) {
  return text.find_first_of(characters) != std::string_view::npos;
}

RowCells split_line_fields(std::string_view line) {
  return split_fields(remove_row_borders(line), " \t,;\"");
}

// The rows to which an outer line is compared: the other lines of the most frequent width.
struct ReferenceRows {
  bool has_tokens = false;
  RowCells neighbor{};  // The cells of the one that is nearest to the outer line.
  std::string text{};   // All of them, without borders.
};

ReferenceRows find_reference_rows(const TextLine& outer_line, std::span<const TextLine> lines) {
  struct Group {
    int weight = 0;
    ReferenceRows rows{};
  };
  std::map<std::pair<bool, std::size_t>, Group> groups;
  for (const TextLine& line : lines) {
    const RowCells fields = split_line_fields(line.text);
    if (&line == &outer_line || fields.empty()) continue;
    const bool has_tokens = fields.size() > 1;
    const RowCells cells = has_tokens ? fields : split_characters(fields[0]);
    Group& group = groups[{has_tokens, cells.size()}];
    // Rules, markers, sizes and sentences must not outweigh the rows.
    const bool is_probable_row =
        has_tokens ? std::ranges::all_of(cells, [](auto cell) { return cell.size() < 3; })
                   : cells.size() > 1 && !contains_any(line.text, "+=");
    group.weight += is_probable_row && !is_size_line(line.text) ? 4 : 1;
    group.rows.has_tokens = has_tokens;
    if (group.rows.neighbor.empty() || &line < &outer_line) group.rows.neighbor = cells;
    group.rows.text.append(remove_row_borders(line.text)).append(" ");
  }
  const auto best =
      std::ranges::max_element(groups, {}, [](const auto& group) { return group.second.weight; });
  return best == groups.end() ? ReferenceRows{} : best->second.rows;
}

// Returns the number of `cells` that equal the cell of the neighbor, and are none of `ignored`.
int count_continued_cells(const RowCells& cells, const ReferenceRows& rows,
                          const RowCells& ignored = {}) {
  int count = 0;
  for (std::size_t index = 0; index < std::min(cells.size(), rows.neighbor.size()); ++index) {
    if (cells[index] == rows.neighbor[index] && std::ranges::count(ignored, cells[index]) == 0)
      ++count;
  }
  return count;
}

// True if most characters of `text` are ".", occur in the rows, or are of a class of their labels.
bool has_row_alphabet(std::string_view text, const ReferenceRows& rows) {
  const auto is_in_alphabet = [&](char byte) {
    const auto is_in_used_class = [&](std::string_view labels) {
      return contains_any(labels, {&byte, 1}) && contains_any(rows.text, labels);
    };
    return byte == '.' || contains_any(rows.text, {&byte, 1}) ||
           std::ranges::any_of(std::array{kUpperCaseLabels, kLowerCaseLabels, kDigits},
                               is_in_used_class);
  };
  return 2 * std::ranges::count_if(text, is_in_alphabet) > std::ssize(text);
}

// Returns the first `fields` that can be cells of `rows`, which have tokens. If the line has as
// many fields as a row, a spreadsheet's error, such as "#REF!", is one of them.
RowCells list_leading_tokens(const RowCells& fields, const ReferenceRows& rows) {
  const RowCells labels = split_line_fields(rows.text);
  const bool has_row_width = fields.size() == rows.neighbor.size();
  const bool can_have_words =
      has_row_width || std::ranges::any_of(labels, [](auto label) { return label.size() > 2; });
  const bool has_symbol_cell = (can_have_words && std::ranges::count(fields, ".") > 0) ||
                               (has_row_width && fields.back() == "#");
  RowCells cells;
  for (const std::string_view field : fields) {
    const std::string_view token = field.substr(0, field.find_first_of("#/", 1));
    const bool is_short = token.size() == 1 || (token.size() == 2 && parse_integer(token));
    if (std::ranges::count(labels, token) > 0 || (is_short && has_row_alphabet(token, rows)) ||
        (has_symbol_cell && (is_piece_label(token) || token == "#"))) {
      cells.push_back(token);
    } else if (has_row_width && field.size() > 3 && field[0] == '#' && !is_numbered_name(field)) {
      cells.push_back(field);
    } else {
      break;
    }
  }
  return cells;
}

// Returns the characters of `field` before any comment, unless they are prose or unlike `rows`.
RowCells list_leading_characters(std::string_view field, const ReferenceRows& rows) {
  const std::size_t width = rows.neighbor.size();
  field = field.substr(0, field.find_first_of("#/", width - 1));
  if (is_prose_field(field) || !has_row_alphabet(field.substr(0, width), rows)) return {};
  return split_characters(field);
}

// True if `cells` are ascending letters that `rows` lack, each within a row's width of one of
// theirs.
bool continues_alphabet(const RowCells& cells, const ReferenceRows& rows) {
  const auto is_next_label = [&](std::string_view cell) {
    const auto is_near = [&](char label) {
      return std::isalpha(static_cast<unsigned char>(label)) != 0 &&
             std::abs(label - cell[0]) <= std::ssize(rows.neighbor);
    };
    return !contains_any(rows.text, cell) && std::ranges::any_of(rows.text, is_near);
  };
  return std::ranges::is_sorted(cells) && std::ranges::all_of(cells, is_next_label);
}

// True if the first cells of `text`, before any word, are a whole row. It can lack a cell if it has
// tokens, a comment or the next labels, and almost half of them if a symbol or a piece shows that
// they are cells.
bool begins_with_row(std::string_view text, const ReferenceRows& rows) {
  const RowCells fields = split_fields(text, " \t,;:\"()[]");
  if (fields.empty()) return false;
  const RowCells cells = rows.has_tokens ? list_leading_tokens(fields, rows)
                                         : list_leading_characters(fields[0], rows);
  if (cells.size() < 2) return false;
  const bool can_lack_cell = rows.has_tokens || begins_comment({cells.back().end(), text.end()}) ||
                             continues_alphabet(cells, rows);
  const bool has_piece_or_symbol = std::ranges::adjacent_find(cells) != cells.end() ||
                                   !std::ranges::all_of(cells, is_piece_label) ||
                                   count_continued_cells(cells, rows) > 0;
  return cells.size() + (can_lack_cell ? 1 : 0) >= rows.neighbor.size() ||
         (has_piece_or_symbol && 2 * cells.size() > rows.neighbor.size());
}

bool is_cell(std::string_view text, const ReferenceRows& rows) {
  return is_piece_label(text) || text == "." || text == "#" || text == "-" ||
         (text == "_" && !contains_any(rows.text, "."));
}

// True if `text`, whose words are `words`, has letters, digits or separators unlike the rows'.
bool is_foreign_text(std::string_view text, std::string_view words, const ReferenceRows& rows) {
  const auto is_foreign = [&](std::string_view part, std::string_view labels) {
    return contains_any(part, labels) && !contains_any(rows.text, labels);
  };
  const bool is_name = is_numbered_name(text);
  if (is_foreign(is_name ? text : words, kLowerCaseLabels) ||
      is_foreign(is_name ? text : words, kUpperCaseLabels) ||
      (is_name && is_foreign(text, "123456789")) || has_non_ascii_word(text)) {
    return true;
  }
  if (rows.has_tokens)
    return !words.empty() && (is_comment_line(text) || collect_words(rows.text).empty());
  // A row can have a space or another symbol in place of an empty cell.
  const RowCells characters = split_characters(text);
  const auto is_row_cell = [&](std::string_view cell) { return is_cell(cell, rows); };
  const bool is_enclosed = !is_row_cell(characters.front()) && !is_row_cell(characters.back());
  return is_comment_line(text) || (is_enclosed && !words.empty()) ||
         (contains_any(words, kLowerCaseLabels) && !std::ranges::all_of(characters, is_row_cell) &&
          (contains_any(words, kUpperCaseLabels) || characters.size() != rows.neighbor.size()));
}

// True if `cells`, which are letters and digits, are written as only a row is: with "o" or "0" as
// the symbol for an empty cell, or as separate letters like those of the rows that spell no word.
bool has_row_notation(const RowCells& cells, const ReferenceRows& rows) {
  const std::string text = fmt::to_string(fmt::join(cells, ""));
  if (text.size() != cells.size() || !collect_words(text).empty() || is_numbered_name(text) ||
      parse_integer(text)) {
    return false;
  }
  return (contains_any(text, "o0") && !contains_any(rows.text, ".-_")) ||
         (rows.has_tokens &&
          contains_any(rows.text, text[0] < 'a' ? kUpperCaseLabels : kLowerCaseLabels));
}

// True if `text` is a number beside rows without digits, or if `words`, its words, have a letter
// from which no run of consecutive letters of `text` leads to a label of the rows.
bool has_unrelated_label(std::string_view text, std::string_view words, const ReferenceRows& rows) {
  if (parse_integer(text)) return !contains_any(rows.text, kDigits);
  const auto leads_to_rows = [&](char letter, int step) {
    for (; !contains_any(rows.text, {&letter, 1}); letter = static_cast<char>(letter + step)) {
      if (!contains_any(text, {&letter, 1})) return false;
    }
    return true;
  };
  return std::ranges::any_of(
      words, [&](char letter) { return !leads_to_rows(letter, -1) && !leads_to_rows(letter, 1); });
}

// True for a line that is no row even without a word: one outside a frame, or an underline.
bool is_decoration(const TextLine& line, std::span<const TextLine> lines,
                   const ReferenceRows& rows) {
  if (std::ranges::count_if(lines, has_frame_side, &TextLine::text) > 1) {
    const auto is_rule = [](const TextLine& other) {
      return is_frame_rule(other, Edge::kTop) || is_frame_rule(other, Edge::kBottom);
    };
    const TextLine& next_line = &line == lines.data() ? lines[1] : lines[lines.size() - 2];
    return !is_size_line(line.text) && !is_rule(line) &&
           (is_rule(next_line) || !begins_with_row(line.text, rows));
  }
  const std::string_view text = trim_whitespace(line.text);
  return text.size() > 2 && contains_any(text.substr(0, 1), "=-_*~`") &&
         text.find_first_not_of(text[0]) == std::string_view::npos &&
         !contains_any(rows.text, text) &&
         (text.size() != rows.neighbor.size() || !contains_any(text, "-_"));
}

}  // namespace

OuterLine analyze_outer_line(const TextLine& line, std::span<const TextLine> lines) {
  const std::string_view text = trim_whitespace(line.text);
  const RowCells fields = split_line_fields(text);
  if (remove_row_borders(text) != text) return {};
  if (fields.empty()) return {.is_text = true};  // An empty row of a spreadsheet.
  const ReferenceRows rows = find_reference_rows(line, lines);
  const bool has_tokens = fields.size() > 1;
  const RowCells cells = has_tokens && (rows.has_tokens || lines.size() == 1)
                             ? fields
                             : split_characters({fields.front().begin(), fields.back().end()});
  const bool has_only_cells =
      std::ranges::all_of(cells, [&](std::string_view cell) { return is_cell(cell, rows); });
  const std::ptrdiff_t extra_cell_count = std::ssize(cells) - std::ssize(rows.neighbor);
  const bool can_be_row =
      has_only_cells &&
      (lines.size() == 1 || (has_tokens == rows.has_tokens && extra_cell_count == 0));

  const std::string words = collect_words(text);
  const bool is_foreign = is_foreign_text(text, words, rows);
  const bool is_capitalized =
      contains_any(words, kUpperCaseLabels) && contains_any(words, kLowerCaseLabels);
  const int continued_label_count = count_continued_cells(cells, rows, {"o", "x", "0"});
  const bool has_leading_cells = begins_with_row(text, rows);
  const bool is_unrelated = !has_leading_cells && has_unrelated_label(text, words, rows);
  // A word can continue two pieces by chance, as "HARD" does above "BACD".
  const bool can_be_chance = !has_tokens && !words.empty() && is_prose_field(text) &&
                             (is_unrelated || (continued_label_count + 1 < std::ssize(cells) &&
                                               std::ranges::adjacent_find(cells) == cells.end()));
  const bool is_like_row = has_leading_cells || (can_be_row && continued_label_count > 1);
  const bool has_word = !words.empty() || is_foreign;
  const bool can_be_text = has_word && !is_like_row;
  // "AAI." begins with a piece of two cells, not with a word.
  const bool is_sentence =
      continued_label_count == 0 && !words.empty() && text == words + "." && text[0] != text[1];
  const bool has_only_labels =
      std::ranges::all_of(cells, is_piece_label) && (has_word || !has_row_notation(cells, rows));
  // A typo adds or omits one cell.
  const bool can_be_mistyped_row =
      std::abs(extra_cell_count) <= 1 &&
      (!is_foreign || (has_only_cells && !is_capitalized && contains_any(text, ".")));
  return {.can_be_row = can_be_row,
          .begins_with_row = has_leading_cells,
          .has_row_alphabet = has_row_alphabet(fmt::to_string(fmt::join(cells, "")), rows),
          .has_only_labels = has_only_labels || is_sentence,
          .continues_neighbor = count_continued_cells(cells, rows) > 1 && !can_be_chance,
          .continued_label_count = continued_label_count,
          .has_unrelated_label = is_unrelated,
          .has_word = has_word,
          .can_be_text = can_be_text,
          .has_foreign_word = can_be_text && is_foreign,
          .is_text = (can_be_text && !can_be_row && !can_be_mistyped_row) ||
                     is_decoration(line, lines, rows)};
}

}  // namespace neroli
