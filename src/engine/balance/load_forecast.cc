#include "engine/balance/load_forecast.h"

#include <algorithm>

namespace neroli {
namespace {

// A profile resolves about one chunk, so smaller intervals tend toward the frontier's growth.
constexpr double kPriorPositionCount = 200;
constexpr double kMaxGrowth = 4;

}  // namespace

LoadForecast::LoadForecast(const RunTable& runs, const RunList& admitted_runs, double growth,
                           std::size_t max_sample_count)
    : current_({{runs[kPreviousRole]}}, max_sample_count),
      next_({{runs[kAcceptedRole]}, {admitted_runs}}, max_sample_count),
      growth_(growth) {}

LoadForecast::LoadForecast(const RunList& goal_runs, std::size_t max_sample_count)
    : current_({{goal_runs}}, max_sample_count), next_(current_), growth_(1) {}

LoadForecast::Prediction LoadForecast::predict_positions(const PrefixInterval& interval) const {
  const auto current_count = static_cast<double>(current_.get_load(interval));
  const auto next_count = static_cast<double>(next_.get_load(interval));
  const double growth =
      std::min((next_count + kPriorPositionCount * growth_) / (current_count + kPriorPositionCount),
               kMaxGrowth);
  return {next_count * growth, growth};
}

PrefixInterval LoadForecast::halve_interval(const PrefixInterval& interval) const {
  return next_.cut_interval(interval, next_.get_load(interval) / 2);
}

}  // namespace neroli
