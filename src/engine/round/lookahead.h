#pragma once

#include <cstddef>
#include <vector>

#include "engine/protocol/round_summary.h"
#include "engine/round/round_task.h"

namespace neroli {

// The part of a member's next round that it has run while waiting for the end of the current one.
// That step lacks only the candidates that arrive later, and a CompletionTask adds those.
class Lookahead {
 public:
  // The steps read the first `candidate_run_count` candidate runs of the next round.
  explicit Lookahead(std::size_t candidate_run_count = 0)
      : candidate_run_count_(candidate_run_count) {}

  // Takes a step that ran with RoundInput::is_lookahead. The intervals of all steps are disjoint.
  void add_step(std::vector<PrefixInterval> intervals, TaskResult result);

  // Returns the intervals of all steps, ascending.
  [[nodiscard]] std::vector<PrefixInterval> list_intervals() const;
  // Returns the sums of all steps. The completion tasks do not repeat them.
  [[nodiscard]] const SumList& get_counters() const { return counters_; }

  // Returns one task per step. `runs` is the whole input of the round.
  [[nodiscard]] std::vector<CompletionTask> create_completion_tasks(const RunTable& runs) &&;

 private:
  std::size_t candidate_run_count_;
  SumList counters_;
  std::vector<CompletionTask> tasks_;  // Ascending, and without their input runs.
};

}  // namespace neroli
