#pragma once

#include <span>

#include "engine/engine.pb.h"
#include "engine/layout.h"
#include "engine/load_forecast.h"

namespace neroli {

// Adds to `summary` the ranges that `slot` gives up to approach its target, and the share that it
// retains. `intervals` are the ranges that it owns under both maps of `layout`.
// `whole_position_count` positions make kWholeShare; it must be positive, and equal on all members.
void offer_ranges(const Layout& layout, Slot slot, std::span<const PrefixInterval> intervals,
                  const LoadForecast& forecast, double whole_position_count,
                  const SearchTuning& tuning, wire::RoundSummary& summary);

}  // namespace neroli
