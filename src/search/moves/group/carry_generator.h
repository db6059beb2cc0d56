#pragma once

#include <memory>

#include "search/moves/group/carry_plan.h"

namespace neroli {

// Returns the bit-sliced generator for `carry`. It passes a batch to the group generator if that is
// expected to be faster, or if `plan` exceeds its limits. It must not outlive its arguments.
std::unique_ptr<MoveGenerator> create_carry_generator(const BoardLayout& layout,
                                                      const GroupTables& tables,
                                                      const LazyCarryPlan& plan);

}  // namespace neroli
