#include "engine/round/lookahead.h"

#include <algorithm>
#include <utility>

namespace neroli {

void Lookahead::add_step(std::vector<PrefixInterval> intervals, TaskResult result) {
  add_sums(counters_, result.summary.counters());
  result.summary.clear_counters();
  const auto successor = std::ranges::upper_bound(
      tasks_, intervals.front().first, {},
      [](const CompletionTask& task) { return task.step.intervals.front().first; });
  tasks_.insert(successor, {StepTask{std::move(intervals), {}},
                            std::make_shared<TaskResult>(std::move(result))});
}

std::vector<PrefixInterval> Lookahead::list_intervals() const {
  std::vector<PrefixInterval> intervals;
  for (const CompletionTask& task : tasks_) {
    intervals.insert(intervals.end(), task.step.intervals.begin(), task.step.intervals.end());
  }
  return intervals;
}

std::vector<CompletionTask> Lookahead::create_completion_tasks(const RunTable& runs) && {
  if (tasks_.empty()) return {};
  // The expanded positions take the older role, in which they only reject candidates.
  const auto add_older_runs = [](const RunList& expanded_runs, auto& table) {
    table[kOlderRole].insert(table[kOlderRole].end(), expanded_runs.begin(), expanded_runs.end());
  };
  RunTable input;
  input[kOlderRole] = runs[kOlderRole];
  add_older_runs(runs[kAcceptedRole], input);
  input[kPreviousRole] = runs[kPreviousRole];
  input[kCandidateRole].assign(
      runs[kCandidateRole].begin() + static_cast<std::ptrdiff_t>(candidate_run_count_),
      runs[kCandidateRole].end());

  std::vector<std::vector<PrefixInterval>> interval_lists;
  interval_lists.reserve(tasks_.size());
  for (const CompletionTask& task : tasks_) interval_lists.push_back(task.step.intervals);
  std::vector<StepTask> steps = create_step_tasks(input, std::move(interval_lists));
  for (std::size_t index = 0; index < steps.size(); ++index) {
    CompletionTask& task = tasks_[index];
    task.step = std::move(steps[index]);
    add_older_runs(task.lookahead->local_runs[kPreviousRole], task.step.runs);
  }
  return std::move(tasks_);
}

}  // namespace neroli
