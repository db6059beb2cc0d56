#pragma once

#include <cstddef>
#include <vector>

#include "search/positions/depth_step.h"

namespace neroli {

// Divides input.intervals into ascending blocks that cover them exactly. Judging by the chunk
// indexes, a block has at most `target_key_count` input keys unless they share one prefix. Blocks
// end where the common prefix of their neighbors is shortest, which the fewest moves cross.
std::vector<PrefixInterval> plan_blocks(const StepInput& input, std::size_t target_key_count);

}  // namespace neroli
