#pragma once

#include <array>
#include <span>

#include "search/matrices/block_tables.h"
#include "search/matrices/line_set.h"

namespace neroli {

// Sets tables.goal_masks for the block whose rows and columns are `lines`. A visit then costs the
// same for any number of goals. Precondition: tables.words is not empty.
void write_goal_masks(std::span<const Word> goals, const std::array<LineSet, 2>& lines,
                      std::size_t max_builder_bytes, BlockTables& tables);

}  // namespace neroli
