#pragma once

#include <chrono>
#include <optional>
#include <string_view>

namespace neroli {

// The first and the last microsecond of a day, a minute, a second or a fraction of a second.
struct TimeRange {
  std::chrono::sys_time<std::chrono::microseconds> first;
  std::chrono::sys_time<std::chrono::microseconds> last;
};

// Parses YYYY-MM-DD[THH:MM[:SS[.FFFFFF]][Z|+HH:MM|-HH:MM]], in UTC unless it has an offset. The
// range covers one unit of the last field. Returns std::nullopt for any other text or an invalid
// date.
std::optional<TimeRange> parse_time_range(std::string_view text);

}  // namespace neroli
