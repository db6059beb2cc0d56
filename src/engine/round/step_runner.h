#pragma once

#include <functional>
#include <vector>

#include "engine/round/round_task.h"

namespace neroli {

// Runs the depth step of `task`, and buffers about MemoryPlan::task_buffer_bytes of its candidates
// and of its successors at most. Passes the successors beyond that to `drain_runs`, as
// StepInput::drain_runs does. Blocks, and throws CorruptDataError or StorageError.
StepOutput run_step_task(const RoundInput& input, const StepTask& task,
                         const std::function<void(RunRole, std::vector<OwnedRun>&)>& drain_runs);

}  // namespace neroli
