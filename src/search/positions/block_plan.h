#pragma once

#include <cstddef>
#include <vector>

#include "search/positions/depth_step.h"

namespace neroli {

// Divides input.intervals into ascending blocks that cover them exactly. Judging by the chunk
// indexes, a block has at most `target_key_count` input keys unless they share one prefix. Blocks
// end where the common prefix of their neighbors is shortest, which the fewest moves cross.
std::vector<PrefixInterval> plan_blocks(const StepInput& input, std::size_t target_key_count);

struct KeyBlock {
  PrefixInterval interval;
  bool is_partial = false;  // The block has only some keys of its one prefix.
  Key end_key = {};         // If not empty, the block has only keys below this one.
};

// Like plan_blocks, but also divides a prefix that has too many keys.
std::vector<KeyBlock> plan_key_blocks(const StepInput& input, std::size_t target_key_count,
                                      std::size_t key_word_count);

}  // namespace neroli
