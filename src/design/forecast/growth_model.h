#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace neroli {

// Estimates the sum of the complete histogram that begins with `histogram`. The result is at least
// the sum so far. While the histogram grows exponentially, it is `placement_count`, an estimated
// upper bound. journal/forecast.md has the accuracy.
std::optional<double> extrapolate_position_count(std::span<const std::uint64_t> histogram,
                                                 std::optional<double> placement_count);

// Estimates the greatest count of the complete histogram, whose sum is `position_count`.
// Precondition: the sum of `histogram` is positive, and at most `position_count`.
double extrapolate_widest_depth(std::span<const std::uint64_t> histogram, double position_count);

}  // namespace neroli
