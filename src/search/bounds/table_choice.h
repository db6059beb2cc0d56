#pragma once

#include <memory>

#include "puzzle/rule_table.h"
#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// Returns additive tables, anonymous cells or both, whichever suit the goals
// (docs/lower-bounds.md), or null if none do. `puzzle` and `space` must outlive the result.
std::unique_ptr<BoundFamily> create_table_family(const Puzzle& puzzle, const RuleTable& rules,
                                                 const PositionSpace& space);

}  // namespace neroli
