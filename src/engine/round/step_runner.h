#pragma once

#include <exception>
#include <functional>
#include <vector>

#include "engine/round/round_task.h"

namespace neroli {

// Ends a step once RoundInput::position_limit is exceeded.
class PositionLimitError : public std::exception {};

// Runs the depth step of `task`, and buffers about MemoryPlan::task_buffer_bytes of its candidates
// and of its successors at most. Passes the successors beyond that to `drain_runs`, as
// StepInput::drain_runs does. Blocks, and throws CorruptDataError or StorageError; or
// PositionLimitError or TaskStoppedError, within milliseconds of their cause.
StepOutput run_step_task(const RoundInput& input, const StepTask& task,
                         const std::function<void(RunRole, std::vector<OwnedRun>&)>& drain_runs);

// Returns the candidates of `task` as runs with ascending prefixes. Subtracts the duplicates that
// it removes from `digest`. Blocks, and throws like run_step_task.
std::vector<OwnedRun> compact_candidates(const RoundInput& input, const StepTask& task,
                                         KeyDigest& digest);

}  // namespace neroli
