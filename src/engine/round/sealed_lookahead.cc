#include "engine/round/sealed_lookahead.h"

#include <algorithm>
#include <utility>

namespace neroli {

std::optional<StepTask> SealedLookahead::take_task(const RunTable& runs,
                                                   const std::vector<bool>& sealed_slots) {
  if (started_load_ >= limits_.total_load) return std::nullopt;
  if (planned_tasks_.empty()) plan_tasks(runs, sealed_slots);
  if (planned_tasks_.empty()) return std::nullopt;
  StepTask task = std::move(planned_tasks_.back());
  planned_tasks_.pop_back();
  started_load_ += compute_task_load(task.intervals);
  return task;
}

std::uint64_t SealedLookahead::compute_task_load(const IntervalSet& intervals) const {
  std::uint64_t load = 0;
  for (const PrefixInterval& interval : intervals) load += profile_.get_load(interval);
  return load;
}

// create_step_tasks reads the indices of most runs on the event thread, however few tasks it
// creates. A wide depth has hundreds of tasks, so one call serves all sealed intervals.
void SealedLookahead::plan_tasks(const RunTable& runs, const std::vector<bool>& sealed_slots) {
  if (IntervalSet sealed = sources_.take_sealed_intervals(sealed_slots); !sealed.empty()) {
    sealed.insert(sealed.end(), sealed_intervals_.begin(), sealed_intervals_.end());
    sealed_intervals_ = merge_intervals(std::move(sealed));
  }
  std::vector<IntervalSet> interval_lists =
      divide_intervals(profile_, sealed_intervals_, 1, 0, limits_.max_task_load);
  if (!interval_lists.empty() && compute_task_load(interval_lists.back()) < limits_.min_task_load) {
    sealed_intervals_ = std::move(interval_lists.back());
    interval_lists.pop_back();
  } else {
    sealed_intervals_.clear();
  }
  if (interval_lists.empty()) return;
  planned_tasks_ = create_step_tasks(runs, std::move(interval_lists));
  std::ranges::reverse(planned_tasks_);
}

}  // namespace neroli
