#pragma once

#include <span>

#include "engine/balance/load_forecast.h"
#include "engine/balance/partition_plan.h"
#include "engine/protocol/engine.pb.h"

namespace neroli {

// Adds to `summary` the ranges that `slot` gives up to approach its target, and the share that it
// retains. `intervals` are the ranges that it owns under both maps of `partition plan`.
// `whole_position_count` positions make kWholeShare; it must be positive, and equal on all members.
// A member offers nothing unless it exceeds its target by imbalance_tolerance_percent.
void offer_ranges(const PartitionPlan& partition_plan, Slot slot,
                  std::span<const PrefixInterval> intervals, const LoadForecast& forecast,
                  double whole_position_count, const SearchTuning& tuning,
                  wire::RoundSummary& summary);

}  // namespace neroli
