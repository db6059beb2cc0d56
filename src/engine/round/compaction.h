#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "engine/round/round_task.h"

namespace neroli {

// The candidates that one task writes belong to most tasks of the next round, so the reads of
// spilled ones would grow with the square of the task count. A member that spills therefore merges
// each batch of them, of a fixed share of its memory, into runs with disjoint prefixes. A task then
// reads one slice per batch. It serves one round.
class CompactionPlanner {
 public:
  // Takes a batch of RunKind::kScattered runs out of `candidates` if one is due, and returns the
  // tasks whose results replace it. With `is_last`, the member's tasks write no further candidates.
  // Precondition: since the last call, `candidates` has only been appended to.
  std::vector<RoundTask> plan_tasks(RunList& candidates, const NodeResources& node, bool is_last);

 private:
  std::size_t counted_run_count_ = 0;
  std::uint64_t scattered_bytes_ = 0;  // Of the counted runs.
  bool has_planned_last_batch_ = false;
};

// Returns the load of a task of the step that reads `runs`, some of which are spilled. It replaces
// `resident_load`, which would be that of an input in memory.
std::uint64_t plan_spilled_task_load(const RunTable& runs, const wire::SearchState& state,
                                     std::uint64_t resident_load, const MemoryPlan& memory);

}  // namespace neroli
