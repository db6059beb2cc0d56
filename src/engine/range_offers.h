#pragma once

#include <cstdint>
#include <span>

#include "engine/engine.pb.h"
#include "engine/layout.h"
#include "engine/load_profile.h"

namespace neroli {

// Adds to `summary` the ranges that `slot` gives up to approach its target, and the share that it
// retains. `intervals` are the ranges that it owns under both maps of `layout`, and `total_load` is
// the load of all members.
void offer_ranges(const Layout& layout, Slot slot, std::span<const PrefixInterval> intervals,
                  const LoadProfile& profile, std::uint64_t total_load, const SearchTuning& tuning,
                  wire::RoundSummary& summary);

}  // namespace neroli
