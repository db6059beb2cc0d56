#include "engine/balance/load_forecast.h"

#include <algorithm>
#include <cmath>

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

LoadForecast::LoadForecast(const RunTable& runs, const LoadProfile& table_loads,
                           double table_weight, double growth, double depth_count,
                           std::size_t max_sample_count)
    : current_({{runs[kOlderRole]}}, max_sample_count),
      next_({{runs[kPreviousRole]}}, max_sample_count),
      growth_(growth),
      depth_count_(depth_count),
      table_weight_(table_weight),
      record_loads_(std::in_place, weight_runs(runs), max_sample_count),
      table_loads_(&table_loads) {}

LoadForecast::Prediction LoadForecast::predict_positions(const PrefixInterval& interval) const {
  const auto current_count = static_cast<double>(current_.get_load(interval));
  const auto next_count = static_cast<double>(next_.get_load(interval));
  const double growth =
      std::min((next_count + kPriorPositionCount * growth_) / (current_count + kPriorPositionCount),
               kMaxGrowth);
  if (table_loads_ == nullptr) return {next_count * growth, growth};
  const double count = static_cast<double>(record_loads_->get_load(interval)) / kLoadPerRecordKey *
                       std::min(std::pow(growth / growth_, depth_count_), kMaxGrowth);
  const auto table_load = static_cast<double>(table_loads_->get_load(interval));
  return {count + (table_weight_ * table_load), std::max(count / (table_load + 1), 1.0)};
}

PrefixInterval LoadForecast::halve_interval(const PrefixInterval& interval) const {
  const bool follows_tables =
      table_loads_ != nullptr && table_loads_->get_load(interval) > next_.get_load(interval);
  const LoadProfile& profile = follows_tables ? *table_loads_ : next_;
  return profile.cut_interval(interval, profile.get_load(interval) / 2);
}

}  // namespace neroli
