#include "engine/round/sealed_lookahead.h"

#include <utility>

namespace neroli {

std::optional<StepTask> SealedLookahead::take_task(const RunTable& runs,
                                                   const std::vector<bool>& sealed_slots) {
  if (started_load_ >= limits_.total_load) return std::nullopt;
  if (IntervalSet sealed = sources_.take_sealed_intervals(sealed_slots); !sealed.empty()) {
    sealed.insert(sealed.end(), sealed_intervals_.begin(), sealed_intervals_.end());
    sealed_intervals_ = merge_intervals(std::move(sealed));
  }
  if (sealed_intervals_.empty()) return std::nullopt;
  IntervalSet intervals =
      std::move(divide_intervals(profile_, sealed_intervals_, 1, 0, limits_.max_task_load).front());
  std::uint64_t load = 0;
  for (const PrefixInterval& interval : intervals) load += profile_.get_load(interval);
  if (load < limits_.min_task_load) return std::nullopt;
  started_load_ += load;
  sealed_intervals_ = subtract_intervals(sealed_intervals_, intervals);
  return std::move(create_step_tasks(runs, {std::move(intervals)}).front());
}

}  // namespace neroli
