#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

namespace neroli {

// The greatest count in a job: that of a signed 64-bit integer, which SQLite and clients hold.
inline constexpr std::uint64_t kMaxCount = std::numeric_limits<std::int64_t>::max();

// Parses a decimal number such as "1000", "1e9" or "2.5e6" without rounding. Returns std::nullopt
// unless it is an integer from 0 to kMaxCount.
std::optional<std::uint64_t> parse_exact_count(std::string_view text);

// Returns "1.5 GiB".
std::string format_byte_count(double byte_count);

}  // namespace neroli
