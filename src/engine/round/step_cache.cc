#include "engine/round/step_cache.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

namespace neroli {

bool is_step_cached(const wire::SearchState& state, std::uint64_t step) {
  constexpr std::uint64_t kCachedStepCount = 4;
  return !state.is_replay() && state.members_size() > 1 && state.resumed_step() > 0 &&
         step < state.resumed_step() + kCachedStepCount &&
         get_sum(state.counters(), kRecoveryCounter) > 1;
}

void StepResults::add_task(const StepTask& task, const TaskResult& result) {
  intervals.insert(intervals.end(), task.intervals.begin(), task.intervals.end());
  intervals = merge_intervals(std::move(intervals));
  const auto add_runs = [this](RunRole role, const RunList& runs) {
    output[role].insert(output[role].end(), runs.begin(), runs.end());
  };
  for (const RunRole role : kRunRoles) {
    add_runs(role, result.local_runs[role]);
    add_runs(role, result.sent_runs[role]);
  }
  for (const MigrationTask& deferred : result.deferred_tasks)
    add_runs(deferred.role, deferred.runs);
  merge_summary(summary, result.summary);
}

// A replay takes each prefix from one source, so no further run has a prefix of the earlier input.
// Equal positions would not suffice, because recomputed candidates have other digests.
StepResults StepCache::begin_step(const LogEntry& snapshot) {
  std::unordered_set<const StoredRun*> present_runs;
  std::vector<std::weak_ptr<StoredRun>> input;
  for (const RunList& list : snapshot.content.runs) {
    for (const auto& run : list) {
      present_runs.insert(run.get());
      input.push_back(run);
    }
  }
  const auto is_present = [&](const std::weak_ptr<StoredRun>& run) {
    return present_runs.contains(run.lock().get());
  };
  const wire::EntryHeader& header = snapshot.header;
  if (header.step() != header_.step() || header.history_id() != header_.history_id() ||
      !std::ranges::all_of(input_, is_present) ||
      !subtract_intervals(results_.intervals, decode_intervals(header.covered())).empty())
    discard_results();
  header_.set_step(header.step());
  header_.set_history_id(header.history_id());
  header_.set_attempt_id(header.attempt_id());
  input_ = std::move(input);
  return results_;
}

void StepCache::add_task(std::uint64_t attempt_id, const StepTask& task, const TaskResult& result) {
  if (attempt_id != header_.attempt_id() || result.summary.exceeds_position_limit() ||
      result.summary.has_representation_error())
    return;
  results_.add_task(task, result);
}

void StepCache::end_step(std::uint64_t attempt_id) {
  if (attempt_id != header_.attempt_id()) return;
  header_.Clear();
  input_.clear();
  results_ = {};
}

void StepCache::discard_results() {
  discarded_count_ += get_sum(results_.summary.counters(), kExpandedCounter);
  end_step(header_.attempt_id());
}

}  // namespace neroli
