#include "base/count.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string>

namespace neroli {
namespace {

template <typename Integer>
std::optional<Integer> parse_digits(std::string_view text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> parse_exact_count(std::string_view text) {
  const std::string_view significand = text.substr(0, text.find_first_of("eE"));
  std::string_view exponent_text = significand == text ? "0" : text.substr(significand.size() + 1);
  if (exponent_text.starts_with('+')) exponent_text.remove_prefix(1);
  const std::optional<std::uint8_t> exponent = parse_digits<std::uint8_t>(exponent_text);
  const std::string integer_part(significand.substr(0, significand.find('.')));
  std::string fraction(significand.substr(std::min(integer_part.size() + 1, significand.size())));
  if (!exponent || integer_part.empty() ||
      fraction.find_first_not_of('0', *exponent) != std::string::npos) {
    return std::nullopt;
  }
  fraction.resize(*exponent, '0');
  const std::optional<std::uint64_t> count = parse_digits<std::uint64_t>(integer_part + fraction);
  return count <= kMaxCount ? count : std::nullopt;
}

std::string format_byte_count(double byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  std::size_t unit_index = 0;
  for (; byte_count >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) byte_count /= 1024;
  if (byte_count >= 1024) return fmt::format("{:.1e} {}", byte_count, kUnits.back());
  return fmt::format("{:.{}f} {}", byte_count, unit_index == 0 ? 0 : 1, kUnits.at(unit_index));
}

}  // namespace neroli
