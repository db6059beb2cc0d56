#include "cli/quantities.h"

#include <fmt/core.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <string>

#include "base/count.h"
#include "base/errors.h"
#include "puzzle/diagnostic.h"
#include "puzzle/text.h"

namespace neroli::cli {

std::uint64_t parse_byte_size(std::string_view text) {
  static const std::map<std::string, double> kBytesByUnit = {
      {"", 1},     {"b", 1},      {"k", 0x1p10},   {"kib", 0x1p10}, {"kb", 1e3},
      {"mb", 1e6}, {"m", 0x1p20}, {"mib", 0x1p20}, {"g", 0x1p30},   {"gib", 0x1p30},
      {"gb", 1e9}, {"t", 0x1p40}, {"tib", 0x1p40}, {"tb", 1e12}};
  double number = 0;
  const char* unit_begin =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed).ptr;
  const auto unit = kBytesByUnit.find(
      boost::to_lower_copy(std::string(trim_whitespace({unit_begin, text.end()}))));
  const double byte_count = unit == kBytesByUnit.end() ? 0 : number * unit->second;
  if (byte_count >= 1 && byte_count < 0x1p62) return static_cast<std::uint64_t>(byte_count);
  throw InputError(fmt::format("{} is not a size such as 512MiB or 4GiB", quote_text(text)));
}

std::uint64_t parse_count(std::string_view text, std::uint64_t min_value, std::uint64_t max_value) {
  const std::optional<std::uint64_t> value = parse_exact_count(text);
  if (value && *value >= min_value && *value <= max_value) return *value;
  throw InputError(
      fmt::format("{} is not an integer from {} to {}", quote_text(text), min_value, max_value));
}

double parse_positive_seconds(std::string_view text, double max_value) {
  double seconds = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seconds);
  if (error == std::errc() && end == text.end() && seconds > 0 && seconds <= max_value)
    return seconds;
  throw InputError(fmt::format("expected a number of seconds above 0 and up to {}, found {}",
                               max_value, quote_text(text)));
}

double parse_millimeters(std::string_view text) {
  double length = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), length);
  const std::string_view unit(end, text.end());
  if (error == std::errc() && length >= 0 && std::isfinite(length)) {
    if (unit.empty() || unit == "mm") return length;
    if (unit == "in") return length * 25.4;
  }
  throw InputError(fmt::format("{} is not a length such as 3mm or 0.125in", quote_text(text)));
}

std::pair<double, double> parse_millimeter_size(std::string_view text, double min_side) {
  const std::size_t separator_index = text.find('x');
  if (separator_index == std::string_view::npos) {
    throw InputError(
        fmt::format("{} is not a size such as 63x88mm or 2.5x3.5in", quote_text(text)));
  }
  // A unit at the end applies to both numbers.
  std::string width_text(text.substr(0, separator_index));
  if (text.ends_with("in") && width_text.find_first_of("im") == std::string::npos)
    width_text += "in";
  const double width = parse_millimeters(width_text);
  const double height = parse_millimeters(text.substr(separator_index + 1));
  if (width < min_side || height < min_side)
    throw InputError(fmt::format("each side needs at least {} mm", min_side));
  return {width, height};
}

}  // namespace neroli::cli
