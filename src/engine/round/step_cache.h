#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "engine/round/round_task.h"

namespace neroli {

// Returns true if all members keep the results of their tasks of `step`, which costs a second copy
// of its output, and neither cut it nor look ahead. They do for the first steps of an attempt, once
// failures recur.
bool is_step_cached(const wire::SearchState& state, std::uint64_t step);

// The combined results of StepTasks.
struct StepResults {
  void add_task(const StepTask& task, const TaskResult& result);

  IntervalSet intervals;
  RunTable output;  // All that the tasks have written, for any owner.
  wire::RoundSummary summary;
};

// The results of the tasks that one node has finished in a step that has not ended. A later attempt
// that gives the node the same input, or its StepCut, only routes them, so a step can outlast
// several attempts.
class StepCache {
 public:
  // Starts the step whose input on this node is `snapshot`, and returns its earlier results, if
  // they are of that input. From then on, the next two methods ignore every other attempt. With
  // `has_lookahead`, it returns none: a concurrent attempt can have cached the same intervals.
  StepResults begin_step(const LogEntry& snapshot, bool has_lookahead);
  void add_task(std::uint64_t attempt_id, const StepTask& task, const TaskResult& result);
  // Drops the results, which the ended round has reported.
  void end_step(std::uint64_t attempt_id);

  [[nodiscard]] bool has_results() const { return !results_.intervals.empty(); }
  void discard_results();
  // Returns the expansions of the results that have been discarded since the last call.
  std::uint64_t take_discarded_count() { return std::exchange(discarded_count_, 0); }

 private:
  [[nodiscard]] bool has_same_input(const RunTable& runs) const;
  // If `runs` have the seeds of the results instead of their input, makes them the results of
  // those seeds and returns true.
  bool adopt_seeds(const RunTable& runs);

  wire::EntryHeader header_;  // Only the step, history ID and attempt ID.
  RoleArray<std::vector<std::weak_ptr<StoredRun>>> input_;
  StepResults results_;
  std::uint64_t discarded_count_ = 0;
};

}  // namespace neroli
