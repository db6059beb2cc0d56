#include "puzzle/formats/stated_figure.h"

#include <regex>

#include "puzzle/formats/csv_table.h"

namespace neroli {
namespace {

// Parses an integer with grouped digits, such as "1,234", "1.234,00", "1 234" or "1,23,456".
std::optional<std::int64_t> parse_grouped_integer(std::string_view text) {
  static const std::regex pattern(
      R"(([1-9]\d{0,2}(?:([,.'_ ]|’)\d{3}(?:\2\d{3})*|(?:,\d\d)+,\d{3}))(?:[,.]00?)?)");
  constexpr std::size_t kMaxTextBytes = 64;  // Bounds the recursion of std::regex.
  if (text.size() > kMaxTextBytes) return std::nullopt;
  std::cmatch match;
  if (!std::regex_match(text.begin(), text.end(), match, pattern)) return std::nullopt;
  std::string digits = match.str(1);
  std::erase_if(digits, [](char byte) { return byte < '0' || byte > '9'; });
  return parse_integer(digits);
}

}  // namespace

std::optional<StatedFigure> parse_stated_figure(std::string_view text) {
  text = trim_whitespace(text);
  if (text.empty() || text == "-" || text == "?") return std::nullopt;
  StatedFigure figure{.text = std::string(text)};
  std::optional<std::int64_t> plain_value = parse_integer(text);
  if (!plain_value) {
    if (const auto grouped_value = parse_grouped_integer(text))
      figure.values.push_back(*grouped_value);
    plain_value = parse_csv_integer(text);
  }
  if (!plain_value) return figure;
  if (*plain_value < 0) return std::nullopt;
  figure.values.push_back(*plain_value);
  return figure;
}

std::optional<StatedFigure> combine_stated_figures(std::optional<StatedFigure> first,
                                                   const std::optional<StatedFigure>& second) {
  if (!first || !second) return first ? first : second;
  first->text.append(" and ").append(second->text);
  std::erase_if(first->values, [&](std::uint64_t value) { return !second->can_be(value); });
  return first;
}

}  // namespace neroli
