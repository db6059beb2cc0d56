#include "puzzle/formats/outer_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>
#include <regex>
#include <set>
#include <string>

#include "puzzle/formats/grid_drawing.h"
#include "puzzle/formats/importers.h"

namespace neroli {
namespace {

constexpr std::string_view kUpperCaseLabels = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr std::string_view kLowerCaseLabels = "abcdefghijklmnpqrstuvwyz";  // Without "o" and "x".
constexpr std::size_t kMaxAnalyzedBytes = 512;  // Bounds the recursion of std::regex.

bool contains_any(std::string_view text, std::string_view characters) {
  return text.find_first_of(characters) != std::string_view::npos;
}

// Returns the runs of three or more letters in `text` that are capitalized or have a vowel.
// Consecutive letters, such as "abbc", are no word, nor is the "Ioo" of "IooJ".
std::string collect_words(std::string_view text) {
  static const std::regex word_pattern("[A-Z][a-z]{2,}|[a-z]{3,}|[A-Z]{3,}(?![a-z])");
  text = text.substr(0, kMaxAnalyzedBytes);
  std::string words;
  for (std::cregex_iterator match(text.begin(), text.end(), word_pattern), end; match != end;
       ++match) {
    const std::string word = match->str();
    const std::string letters = boost::to_lower_copy(word);
    const auto is_gap = [](char left, char right) { return right != left && right != left + 1; };
    const bool is_capitalized = word[0] != letters[0] && word[1] == letters[1];
    const bool is_label_among_symbols =
        word.find_first_not_of("ox", 1) == std::string::npos &&
        std::ranges::count(split_fields(text, " \t.,:;!?-"), word) == 0;
    if (std::ranges::adjacent_find(letters, is_gap) != letters.end() && !is_label_among_symbols &&
        (is_capitalized || contains_any(letters, "aeiouy"))) {
      words += word;
    }
  }
  return words;
}

// One such character alone can be a mistaken symbol for an empty cell.
bool has_non_ascii_word(std::string_view text) {
  std::set<std::string_view> characters;
  for (const std::string_view character : split_characters(text.substr(0, kMaxAnalyzedBytes))) {
    if (character.size() > 1 && !has_only_drawing_characters(character))
      characters.insert(character);
  }
  return characters.size() > 1;
}

// True for text such as "Lv-1", "No. 5", "V1.0" or "#12".
bool is_numbered_name(std::string_view text) {
  static const std::regex name_pattern(R"((#|[A-Za-z]+[-_.#]? ?)\d+(\.\d+)?)");
  return text.size() <= kMaxAnalyzedBytes &&
         std::regex_match(text.begin(), text.end(), name_pattern);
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

// True if most `cells` are empty cells or walls, or continue a piece beside them or in the
// neighbor, whose columns a typo can shift by one.
bool resembles_row(const RowCells& cells, const ReferenceRows& rows) {
  std::size_t match_count = 0;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const std::string_view cell = cells[index];
    bool has_match =
        cell == "." || cell == "#" ||
        (cell.size() == 1 && contains_any(cell, "-_ox0") && contains_any(rows.text, cell));
    for (std::size_t other = std::max<std::size_t>(index, 1) - 1; other <= index + 1; ++other) {
      has_match |=
          (other < rows.neighbor.size() && cell == rows.neighbor[other]) ||
          (other < cells.size() && other != index && cell == cells[other] && is_piece_label(cell));
    }
    match_count += has_match ? 1 : 0;
  }
  return 2 * match_count > cells.size() || (rows.has_tokens && std::ranges::count(cells, ".") > 0 &&
                                            cells.size() <= rows.neighbor.size() + 1);
}

bool is_cell(std::string_view text, const ReferenceRows& rows) {
  return is_piece_label(text) || text == "." || text == "#" || text == "-" ||
         (text == "_" && !contains_any(rows.text, "."));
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
  if (parse_integer(text)) return !contains_any(rows.text, "0123456789");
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
           (is_rule(next_line) || !resembles_row(split_characters(line.text), rows));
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
  const bool is_like_row = resembles_row(cells, rows) || (can_be_row && continued_label_count > 1);
  // "Coffee" and "P77" resemble rows by their repeated characters.
  const bool is_name =
      is_foreign &&
      (can_be_row ? is_numbered_name(text) && continued_label_count < 2
                  : is_numbered_name(text) ||
                        (rows.has_tokens ? !has_tokens && contains_any(words, kLowerCaseLabels)
                                         : is_capitalized));
  const bool has_word = !words.empty() || is_foreign;
  const bool can_be_text = has_word && (!is_like_row || is_name);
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
          .has_only_labels = has_only_labels || is_sentence,
          .continues_neighbor = count_continued_cells(cells, rows) > 1,
          .has_unrelated_label = !is_like_row && has_unrelated_label(text, words, rows),
          .has_word = has_word,
          .can_be_text = can_be_text,
          .has_foreign_word = can_be_text && is_foreign,
          .is_text = (can_be_text && !can_be_row && !can_be_mistyped_row) ||
                     is_decoration(line, lines, rows)};
}

}  // namespace neroli
