#pragma once

#include "engine/protocol/routed_run.h"
#include "engine/resources/run_store.h"

namespace neroli {

// Returns the kind of a run that a task has written or a member has received.
inline RunKind get_run_kind(RunRole role, RoutedRunTag tag) {
  if (role != kCandidateRole) return RunKind::kDepth;
  return tag == kNextRoundTag ? RunKind::kScattered : RunKind::kCompacted;
}

}  // namespace neroli
