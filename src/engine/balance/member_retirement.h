#pragma once

#include <cstddef>

#include "engine/balance/partition_plan.h"
#include "engine/protocol/engine.pb.h"

// A straggler leaves its attempt without a recovery. It swaps slots with the last member of the
// grid, the width shrinks below that slot, and then the member list drops it.

namespace neroli {

// Returns the number of slots that later rounds may use.
std::size_t count_usable_members(const wire::SearchState& state);

// Applies the step of a retirement that is due before the round of `state` and `partition plan`.
// Returns the new slot of the member in `slot`. Ignores summary.retired_node_ids while the width
// changes or another member retires, and for the driver.
Slot advance_retirement(const wire::RoundSummary& summary, wire::SearchState& state,
                        PartitionPlan& partition_plan, Slot slot);

}  // namespace neroli
