#pragma once

#include "engine/balance/partition_plan.h"

namespace neroli {

// A sole member can be suspended between two rounds, which would repeat its lookahead.
inline constexpr std::uint32_t kMinWidthAfterRemoval = 2;

// Removes the members of summary.drained_slots() between two rounds. The last active member takes
// the slot of each, so that no other one changes its peers. Nothing is removed while the width
// changes or the attempt ends. Every member derives the same `state` and `partition_plan`, which
// are those of the next round. Returns the new number of `own_slot`: that of a removed or idle
// member is beyond the width.
Slot remove_drained_members(const wire::RoundSummary& summary, const PartitionPlanInput& input,
                            const SearchTuning& tuning, Slot own_slot, wire::SearchState& state,
                            PartitionPlan& partition_plan);

}  // namespace neroli
