#pragma once

#include <memory>

#include "search/moves/group/group_plan.h"

namespace neroli {

// Returns the bit-sliced generator for `carry` and `push`. It passes a batch to the group generator
// if that is expected to be faster, or if `plan` exceeds its limits. It must not outlive its
// arguments.
std::unique_ptr<MoveGenerator> create_sliced_group_generator(const BoardLayout& layout,
                                                             const GroupTables& tables,
                                                             const LazyGroupPlan& plan);

}  // namespace neroli
