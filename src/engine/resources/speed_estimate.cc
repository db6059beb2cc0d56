#include "engine/resources/speed_estimate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

// A machine stays slow for tens of seconds, so a long, slow round says more about the next ones. It
// regains its work slowly, because it often slows down again.
constexpr double kMemoryNanoseconds = 3e9;
constexpr double kMinCostWeight = 0.12;
constexpr double kMaxCostWeight = 0.4;
constexpr double kDeviationWeight = 0.05;
// This bound keeps one pause from taking a member's work.
constexpr double kMaxCostRatio = 3;

}  // namespace

void SpeedEstimate::add_round(std::uint64_t load, Duration thread_time, std::size_t thread_count,
                              const SearchTuning& tuning, bool is_small_share) {
  if (load == 0) return;
  const double cost = static_cast<double>(thread_time.count()) / static_cast<double>(load);
  // The fixed costs of a small round would make a member with little work look slow. Such a round
  // still shows a speedup, so that a member can regain the work that it lost.
  if ((is_small_share || load < 4 * tuning.min_task_key_count) && cost >= mean_cost_) return;
  if (mean_cost_ == 0) {
    mean_cost_ = cost;
    return;
  }
  const double ratio = std::min(cost / mean_cost_, kMaxCostRatio);
  const double previous_outlier_cost =
      std::exchange(outlier_cost_, ratio == kMaxCostRatio ? cost : 0);
  if (previous_outlier_cost > 0 && outlier_cost_ > 0) {
    record_probe("engine.lasting_slowdown");
    mean_cost_ = std::min(previous_outlier_cost, cost);
    return;
  }
  // The measured time would give a pause the greatest weight.
  const double expected_nanoseconds =
      mean_cost_ * static_cast<double>(load) / static_cast<double>(thread_count);
  const double slowdown_weight =
      std::clamp(expected_nanoseconds / kMemoryNanoseconds, kMinCostWeight, kMaxCostWeight);
  mean_cost_ += mean_cost_ * (ratio - 1) * (ratio > 1 ? slowdown_weight : kMinCostWeight);
  deviation_ += (std::abs(ratio - 1) - deviation_) * kDeviationWeight;
}

std::uint32_t SpeedEstimate::get_speed() const {
  if (mean_cost_ == 0) return 0;
  // A round lasts as long as its slowest member, so a varying speed is worth less than its mean.
  return 1 + static_cast<std::uint32_t>(std::min(10'000 / (mean_cost_ * (1 + deviation_)), 1e7));
}

}  // namespace neroli
