#include "engine/round/step_interruption.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

namespace neroli {

void add_retention_tasks(const RunTable& input, const IntervalSet& intervals,
                         std::uint64_t key_count, std::vector<RoundTask>& tasks) {
  if (intervals.empty()) return;
  const auto membership = std::make_shared<const PartitionMap>(build_membership_map(intervals));
  for (const RunRole role : kStepInputRoles) {
    std::uint64_t task_key_count = key_count;
    for (const auto& run : input[role]) {
      if (task_key_count >= key_count) {
        tasks.emplace_back(RetentionTask{role, {}, membership});
        task_key_count = 0;
      }
      std::get<RetentionTask>(tasks.back()).runs.push_back(run);
      task_key_count += run->get_digest().count;
    }
  }
}

IntervalSet replace_step_tasks(std::size_t first_index, std::uint64_t key_count,
                               std::vector<RoundTask>& tasks) {
  const auto removed_tasks = std::ranges::stable_partition(
      tasks.begin() + static_cast<std::ptrdiff_t>(first_index), tasks.end(),
      [](const RoundTask& task) { return !std::holds_alternative<StepTask>(task); });
  std::vector<PrefixInterval> intervals;
  RunTable input;
  RoleArray<std::unordered_set<const StoredRun*>> listed_runs;
  const auto add_runs = [&](RunRole role, const RunList& runs) {
    for (const auto& run : runs) {
      if (listed_runs[role].insert(run.get()).second) input[role].push_back(run);
    }
  };
  const RunList* shared_candidates = nullptr;
  for (const RoundTask& task : removed_tasks) {
    const StepTask& step = std::get<StepTask>(task);
    intervals.insert(intervals.end(), step.intervals.begin(), step.intervals.end());
    for (const RunRole role : kStepInputRoles) add_runs(role, step.runs[role]);
    if (step.shared_candidates.get() == shared_candidates) continue;
    shared_candidates = step.shared_candidates.get();
    add_runs(kCandidateRole, *shared_candidates);
  }
  tasks.erase(removed_tasks.begin(), removed_tasks.end());
  intervals = merge_intervals(std::move(intervals));
  add_retention_tasks(input, intervals, key_count, tasks);
  return intervals;
}

RunTable restore_retained_runs(RunTable& runs) {
  RunTable earlier_output;
  for (const RunRole role : kStepInputRoles)
    earlier_output[role] = std::exchange(runs[role], std::exchange(runs[swap_retention(role)], {}));
  return earlier_output;
}

}  // namespace neroli
