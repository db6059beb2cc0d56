#include "puzzle/formats/prose.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <regex>
#include <set>
#include <vector>

#include "puzzle/formats/grid_drawing.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxAnalyzedBytes = 512;  // Bounds the recursion of std::regex.

const std::regex& get_word_pattern() {
  static const std::regex pattern("[A-Z][a-z]{2,}|[a-z]{3,}|[A-Z]{3,}(?![a-z])");
  return pattern;
}

std::vector<std::string> list_words(std::string_view text) {
  text = text.substr(0, kMaxAnalyzedBytes);
  std::vector<std::string> words;
  for (std::cregex_iterator match(text.begin(), text.end(), get_word_pattern()), end; match != end;
       ++match) {
    const std::string word = match->str();
    const std::string letters = boost::to_lower_copy(word);
    const auto is_gap = [](char left, char right) { return right != left && right != left + 1; };
    const bool is_capitalized = word[0] != letters[0] && word[1] == letters[1];
    const bool is_label_among_symbols =
        word.find_first_not_of("ox", 1) == std::string::npos &&
        std::ranges::count(split_fields(text, " \t.,:;!?-"), word) == 0;
    if (std::ranges::adjacent_find(letters, is_gap) != letters.end() && !is_label_among_symbols &&
        (is_capitalized || letters.find_first_of("aeiouy") != std::string::npos)) {
      words.push_back(word);
    }
  }
  return words;
}

// True if the consonants of `word` can begin and end syllables, and its doubled letters are those
// of words. A row doubles any label, for a piece of two cells.
bool is_pronounceable(const std::string& word) {
  static const std::string onset =
      "(|.|[bcfgkp][lr]|[dtvw]r|[cgkprstwz]h|[gk]n|[dtz]w|ps|xm|(th|sh|ch|ph)r|"
      "s([cklmnpqtvw]|[cpt]r|pl|ch[lmnrw]?))";
  static const std::string coda =
      "(|.|ll|ss|ff|zz|tt|dd|[lrw][bcdfgklmnptz]|m[bnp]|n[cdgktxz]|[cfpsx]t|r?s[kmpt]|ck|tz|"
      "[dflnpr]?th|[lnrst]?ch|r?sh|ph|[cg]ht?|ngth|mpt)s?";
  static const std::regex initial_pattern(onset);
  static const std::regex medial_pattern(coda + onset);
  static const std::regex final_pattern(coda);
  static const std::regex doubling_pattern(R"((.)\1\1|([ahijkquvwxy])\2|(^|[^aeiouy])([^eo])\4)");
  const std::string letters = boost::to_lower_copy(word);
  std::vector<std::string> clusters;
  boost::split(clusters, letters, [](char letter) {
    return std::string_view("aeiouy").find(letter) != std::string_view::npos;
  });
  return clusters.size() > 1 && !std::regex_search(letters, doubling_pattern) &&
         std::regex_match(clusters.front(), initial_pattern) &&
         std::regex_match(clusters.back(), final_pattern) &&
         std::all_of(clusters.begin() + 1, clusters.end() - 1, [](const std::string& cluster) {
           return std::regex_match(cluster, medial_pattern);
         });
}

}  // namespace

std::string collect_words(std::string_view text) {
  std::string words;
  for (const std::string& word : list_words(text)) words += word;
  return words;
}

bool has_non_ascii_word(std::string_view text) {
  std::set<std::string_view> characters;
  for (const std::string_view character : split_characters(text.substr(0, kMaxAnalyzedBytes))) {
    if (character.size() > 1 && !has_only_drawing_characters(character))
      characters.insert(character);
  }
  return characters.size() > 1;
}

bool begins_comment(std::string_view text) {
  return text.starts_with("  ") || text.starts_with('\t') ||
         trim_whitespace(text).find_first_of("#/;%<") == 0;
}

bool is_numbered_name(std::string_view text) {
  static const std::regex name_pattern(R"((#|[A-Za-z]+[-_.#]? ?)\d+(\.\d+)?)");
  return text.size() <= kMaxAnalyzedBytes &&
         std::regex_match(text.begin(), text.end(), name_pattern);
}

bool is_prose_field(std::string_view field) {
  static const std::regex figure_pattern(
      R"(\d+(x\d+|st|nd|rd|th|\.)?|\d{4}-\d\d-\d\d|\d\d?\.\d\d?\.\d{4}|([A-Z]\.){2,3}|([A-Z][a-z]|I{2,3}|IV|VI{1,3}|IX)\.)");
  field = field.substr(0, kMaxAnalyzedBytes);
  if (is_numbered_name(field) || std::regex_match(field.begin(), field.end(), figure_pattern))
    return true;
  if (field.ends_with("...")) field.remove_suffix(3);
  if (field.starts_with('.') || field.find("..") != std::string_view::npos) return false;
  static const std::regex affix_pattern("^Mc|^[A-Za-z]'|'[A-Za-z]$");
  const std::string stem = std::regex_replace(std::string(field), affix_pattern, "");
  const std::string rest = std::regex_replace(stem, get_word_pattern(), "");
  return std::ranges::none_of(rest, boost::is_alpha()) &&
         std::ranges::any_of(list_words(stem), is_pronounceable);
}

}  // namespace neroli
