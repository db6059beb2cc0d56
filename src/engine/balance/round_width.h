#pragma once

#include <cstdint>

#include "engine/balance/partition_plan.h"

namespace neroli {

// The square root of the width that SearchTuning::positions_per_thread refers to.
inline constexpr std::uint64_t kReferenceWidthRoot = 16;

// Returns the width, at most input.member_count, at which a round takes the least time.
std::uint64_t find_fastest_width(const PartitionPlanInput& input, const SearchTuning& tuning);

// Returns the number of slots that should share a depth of input.frontier_size positions, given
// that `width` slots do so now. Uses integer arithmetic, so that all members agree.
std::uint32_t choose_width(std::uint32_t width, const PartitionPlanInput& input,
                           const SearchTuning& tuning);

}  // namespace neroli
