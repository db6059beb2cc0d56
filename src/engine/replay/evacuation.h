#pragma once

#include "engine/log/log_entry.h"
#include "engine/protocol/exchange_grid.h"

// A stopping node cannot stay for a long replay. In an evacuation, the draining members copy their
// sources of that replay to the logs of the others. The next attempt then replays without them.
namespace neroli {

// The first round copies the entries, and the second shows that every member has stored them.
inline constexpr std::uint64_t kEvacuationRoundCount = 2;

// Makes `plan` one that restores nothing, and only evacuates its sources.
void convert_to_evacuation(wire::ReplayPlan& plan);

// Returns those of `entries`, which the member in `slot` holds, that it must copy.
EntryList list_evacuated_entries(const wire::ReplayPlan& plan, Slot slot, const EntryList& entries);

}  // namespace neroli
