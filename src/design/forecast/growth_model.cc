#include "design/forecast/growth_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>

// The growth ratio is the growth rate of the last depths over that of the sum of all depths. It is
// 1 during exponential growth, and 0 at the widest depth. If the sum follows a logistic curve, the
// remaining positions are the sum so far divided by (1 - growth ratio).

namespace neroli {
namespace {

constexpr std::size_t kWindowsPerHistogram = 32;
// Above this ratio, the logistic curve mostly amplifies the histogram's noise.
constexpr double kMaxLogisticRatio = 0.7;
// Between these ratios, the estimate changes from the logistic curve to the placement count.
constexpr double kMinExponentialRatio = 0.8;
constexpr double kMaxExponentialRatio = 0.9;

double sum_counts(std::span<const std::uint64_t> counts) {
  return std::accumulate(counts.begin(), counts.end(), 0.0);
}

std::size_t choose_window_size(std::span<const std::uint64_t> histogram) {
  return std::max<std::size_t>(1, histogram.size() / kWindowsPerHistogram);
}

double compute_growth_ratio(std::span<const std::uint64_t> histogram, std::size_t window_size) {
  if (histogram.size() <= 2 * window_size) return 1;
  const double last_sum = sum_counts(histogram.last(window_size));
  const double previous_sum = sum_counts(histogram.last(2 * window_size).first(window_size));
  const double earlier_sum = sum_counts(histogram.first(histogram.size() - (2 * window_size)));
  if (std::min({last_sum, previous_sum, earlier_sum}) == 0) return 1;
  return 2 * std::log(last_sum / previous_sum) /
         std::log1p((last_sum + previous_sum) / earlier_sum);
}

}  // namespace

std::optional<double> extrapolate_position_count(std::span<const std::uint64_t> histogram,
                                                 std::optional<double> placement_count) {
  const double found_count = sum_counts(histogram);
  const std::size_t window_size = choose_window_size(histogram);
  const double ratio = compute_growth_ratio(histogram, window_size);
  // The ratio describes the start of the last window. Ignoring that lag before the widest depth
  // compensates for real histograms, which fall more slowly than they rise.
  const double base_count = found_count - (ratio < 0 ? sum_counts(histogram.last(window_size)) : 0);
  const double logistic_count =
      std::max(found_count, base_count * (1 + (1 / (1 - std::min(ratio, kMaxLogisticRatio)))));
  const double placement_weight = std::clamp(
      (ratio - kMinExponentialRatio) / (kMaxExponentialRatio - kMinExponentialRatio), 0.0, 1.0);
  if (!placement_count) return placement_weight > 0 ? std::nullopt : std::optional(logistic_count);
  // A sampled placement count can be too low.
  if (*placement_count < found_count) return logistic_count;
  return std::min(*placement_count, std::pow(logistic_count, 1 - placement_weight) *
                                        std::pow(*placement_count, placement_weight));
}

double extrapolate_widest_depth(std::span<const std::uint64_t> histogram, double position_count) {
  const auto widest_count = static_cast<double>(std::ranges::max(histogram));
  const double found_share = sum_counts(histogram) / position_count;
  if (found_share >= 0.5) return widest_count;
  const std::size_t window_size = choose_window_size(histogram);
  const double depth_count =
      sum_counts(histogram.last(window_size)) / static_cast<double>(window_size);
  // A logistic curve has the divisor 4. Real growth rates also fall before a tenth is found.
  const double divisor = std::max(4.0, 3 - std::log10(found_share));
  return std::max(widest_count, depth_count / (found_share * (1 - found_share) * divisor));
}

}  // namespace neroli
