#pragma once

#include <cstdint>

#include "engine/balance/partition_plan.h"

namespace neroli {

// Returns the number of slots that should share a depth of input.frontier_size positions, given
// that `width` slots do so now. Uses integer arithmetic, so that all members agree.
std::uint32_t choose_width(std::uint32_t width, const PartitionPlanInput& input,
                           const SearchTuning& tuning);

}  // namespace neroli
