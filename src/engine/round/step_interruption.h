#pragma once

#include <cstddef>
#include <vector>

#include "engine/round/round_task.h"

// A step can end before all its tasks have run. It then passes the input of its unfinished
// intervals on in the retained roles, beside its output so far. The next step is a continuation: it
// runs those intervals at the same depth, and passes the earlier output on unchanged. Both are
// ordinary steps to the log, the digests and a replay. See spec/interrupted_step.pml.
namespace neroli {

// Adds the tasks that retain the keys of `input` inside `intervals`. Each reads about `key_count`.
void add_retention_tasks(const RunTable& input, const IntervalSet& intervals,
                         std::uint64_t key_count, std::vector<RoundTask>& tasks);

// Replaces the StepTasks from `first_index` on with tasks that retain their input, and returns
// their intervals.
IntervalSet replace_step_tasks(std::size_t first_index, std::uint64_t key_count,
                               std::vector<RoundTask>& tasks);

// Moves the retained runs of a continuation to the roles in which its tasks read them. Returns the
// runs that those roles had: the output of the depth's earlier steps.
RunTable restore_retained_runs(RunTable& runs);

}  // namespace neroli
