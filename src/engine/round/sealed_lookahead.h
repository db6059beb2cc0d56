#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "engine/round/round_task.h"
#include "engine/round/source_index.h"
#include "engine/round/step_cache.h"

namespace neroli {

// The part of a member's next step whose input is complete before the current round has ended,
// because every member that can send to it has finished. The next round only routes its output.
class SealedLookahead {
 public:
  struct Limits {
    std::uint64_t min_task_load = 0;
    std::uint64_t max_task_load = 0;
    std::uint64_t total_load = 0;
  };

  // `profile` is that of the next step's input, so far.
  SealedLookahead(LoadProfile profile, const Limits& limits)
      : profile_(std::move(profile)), limits_(limits) {}

  void set_sources(SourceIndex sources) { sources_ = std::move(sources); }

  // Returns a task for prefixes that no earlier task had, unless too few are sealed. `runs` has all
  // that the `sealed_slots` have sent to this member.
  std::optional<StepTask> take_task(const RunTable& runs, const std::vector<bool>& sealed_slots);

  // Takes a task that ran with RoundInput::is_lookahead.
  void add_result(const StepTask& task, const TaskResult& result) {
    results_.add_task(task, result);
  }
  [[nodiscard]] StepResults& get_results() { return results_; }

 private:
  [[nodiscard]] std::uint64_t compute_task_load(const IntervalSet& intervals) const;
  void plan_tasks(const RunTable& runs, const std::vector<bool>& sealed_slots);

  LoadProfile profile_;
  Limits limits_;
  SourceIndex sources_;
  IntervalSet sealed_intervals_;         // Without a task.
  std::vector<StepTask> planned_tasks_;  // Not yet started, in descending order of prefixes.
  std::uint64_t started_load_ = 0;
  StepResults results_;
};

}  // namespace neroli
