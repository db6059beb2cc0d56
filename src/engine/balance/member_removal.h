#pragma once

#include <functional>
#include <set>
#include <vector>

#include "engine/balance/partition_plan.h"

namespace neroli {

// Descending, so that the removal of one slot renumbers none of the following ones.
using SlotSet = std::set<Slot, std::greater<>>;

// A sole member can be suspended between two rounds, which would repeat its lookahead.
inline constexpr std::uint32_t kMinWidthAfterRemoval = 2;

// Removes the members of summary.drained_slots() between two rounds. The last active member takes
// the slot of each, so that few others change their peers. Nothing is removed while the width
// changes or the attempt ends. Every member derives the same `state`, `plan` and `draining_slots`,
// which are those of the next round. Returns the new number of `own_slot`: that of a removed or
// idle member is beyond the width.
Slot remove_drained_members(const wire::RoundSummary& summary, const PartitionPlanInput& input,
                            const SearchTuning& tuning, Slot own_slot, wire::SearchState& state,
                            PartitionPlan& plan, SlotSet& draining_slots);

// Returns the members of `state` to which the one in `own_slot` will probably send its end markers,
// once `draining_slots` are removed.
std::vector<const wire::MemberId*> list_peers_after_removal(const wire::SearchState& state,
                                                            const SlotSet& draining_slots,
                                                            Slot own_slot, std::size_t node_count,
                                                            const SearchTuning& tuning);

}  // namespace neroli
