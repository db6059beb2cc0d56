#pragma once

#include <vector>

#include "engine/log/log_entry.h"
#include "engine/protocol/exchange_grid.h"

namespace neroli {

// A log entry that holds a part of a step's input. Exactly one of the pointers into the ReplayPlan
// is set.
struct ReplaySource {
  EntryPointer entry;
  const wire::SnapshotSource* snapshot = nullptr;
  const wire::OutputSources* outputs = nullptr;
};

// Returns the `entries` that `slot` reads, by the step whose input they hold. Unlike in `plan`, the
// steps are ascending.
std::vector<std::vector<ReplaySource>> find_replay_sources(const wire::ReplayPlan& plan, Slot slot,
                                                           const EntryList& entries);

}  // namespace neroli
