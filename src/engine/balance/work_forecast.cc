#include "engine/balance/work_forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace neroli {

void WorkForecast::add_depth(std::uint64_t depth, std::span<const float> work) {
  constexpr float kMaxSlope = 0.5F;
  constexpr float kSlopeWeight = 0.6F;
  // The first depth of a balancer, or of a phase, has no predecessor.
  const bool has_predecessor = depth > depth_;
  const auto depth_count = static_cast<float>(depth - depth_);
  depth_ = depth;
  float slope_sum = 0;
  float work_sum = 1;
  for (std::size_t unit = 0; unit < trends_.size(); ++unit) {
    Trend& trend = trends_[unit];
    const float log_work = std::log(work[unit] + 1);
    const float change = log_work - std::exchange(trend.log_work, log_work);
    trend.slope =
        has_predecessor
            ? std::lerp(trend.slope, std::clamp(change / depth_count, -kMaxSlope, kMaxSlope),
                        kSlopeWeight)
            : 0;
    slope_sum += trend.slope * work[unit];
    work_sum += work[unit];
  }
  mean_slope_ = slope_sum / work_sum;
}

std::vector<WorkProfile> WorkForecast::predict_work(std::uint32_t lag) const {
  // The part of a unit's deviation from mean_slope_ that remains after one depth.
  constexpr float kDamping = 0.7F;
  std::vector<WorkProfile> profiles(trends_.size());
  for (std::size_t period = 0; period < kPeriodCount; ++period) {
    const float depth_count =
        static_cast<float>(lag) +
        (period == 0 ? 0 : 1 + ((static_cast<float>(period) - 0.5F) * kDepthsPerPeriod));
    const float damped_count = (1 - std::pow(kDamping, depth_count)) / (1 - kDamping);
    for (std::size_t unit = 0; unit < trends_.size(); ++unit) {
      const auto [log_work, slope] = trends_[unit];
      profiles[unit][period] =
          std::exp(log_work + (mean_slope_ * depth_count) + ((slope - mean_slope_) * damped_count));
    }
  }
  return profiles;
}

}  // namespace neroli
