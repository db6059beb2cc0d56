#include "api/time_range.h"

#include <regex>
#include <string>

namespace neroli {

std::optional<TimeRange> parse_time_range(std::string_view text) {
  namespace chrono = std::chrono;
  static const std::regex pattern(
      R"((\d{4})-(\d\d)-(\d\d)(?:[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:\.(\d{1,6}))?)?)"
      R"((?:Z|([+-])([01]\d|2[0-3]):([0-5]\d))?)?)");
  std::match_results<std::string_view::const_iterator> match;
  if (!std::regex_match(text.begin(), text.end(), match, pattern)) return std::nullopt;
  const auto get_number = [&](int group) {
    return match[group].matched ? std::stoi(match[group]) : 0;
  };
  const chrono::year_month_day date = chrono::year(get_number(1)) / get_number(2) / get_number(3);
  if (!date.ok()) return std::nullopt;

  chrono::microseconds unit = chrono::days(1);
  if (match[5].matched) unit = chrono::minutes(1);
  if (match[6].matched) unit = chrono::seconds(1);
  for (auto digit_count = match[7].length(); digit_count > 0; --digit_count) unit /= 10;
  const auto offset = chrono::hours(get_number(9)) + chrono::minutes(get_number(10));
  const auto first = chrono::sys_days(date) + chrono::hours(get_number(4)) +
                     chrono::minutes(get_number(5)) + chrono::seconds(get_number(6)) +
                     (get_number(7) * unit) + (match[8] == "-" ? offset : -offset);
  return TimeRange{first, first + unit - chrono::microseconds(1)};
}

}  // namespace neroli
