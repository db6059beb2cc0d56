#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/log/log_entry.h"
#include "engine/resources/speed_estimate.h"
#include "engine/round/compaction.h"
#include "engine/round/round_task.h"
#include "engine/round/step_cut.h"

namespace neroli {

struct RoundPlan {
  std::shared_ptr<const RoundInput> input;
  std::vector<RoundTask> tasks;
  bool has_watermarks = false;  // The members can use them for their lookahead.
  bool keeps_members = false;   // All of them take part in further rounds.
  std::optional<StepCut> cut;   // Replaces the kept snapshot as the tasks finish.
  CompactionPlanner compaction;
  // For the log, once the round has ended.
  std::optional<wire::EntryHeader> output_header;
  std::optional<LogEntry> trace_entry;
};

// One member's runs and state in a sequence of rounds. It turns a round into tasks and their
// results into a report, and performs no I/O itself. One thread at a time may use it.
//
// A round is one call of plan_round, add_run or add_result for everything that the round produces
// for this member, complete_report after the member's last task, and end_round.
class RoundTable {
 public:
  virtual ~RoundTable() = default;

  [[nodiscard]] virtual Slot get_slot() const = 0;
  [[nodiscard]] virtual const wire::SearchState& get_state() const = 0;
  [[nodiscard]] virtual const ExchangeGrid& get_grid() const = 0;
  // The member's report on the current round, so far.
  [[nodiscard]] virtual wire::RoundSummary& get_report() = 0;
  // Returns true if the round takes only milliseconds, however many moves its positions have.
  [[nodiscard]] virtual bool is_short_round() const = 0;
  // Returns true if plan_round can take too long for the event thread.
  [[nodiscard]] virtual bool has_large_input() const = 0;
  // Returns the whole input of the next round, if that is a step. Call it between two rounds.
  [[nodiscard]] virtual std::optional<LogEntry> create_snapshot() const = 0;

  virtual RoundPlan plan_round() = 0;
  virtual void add_run(RoutedRunTag tag, RunRole role, std::shared_ptr<StoredRun> run) = 0;
  virtual void add_result(TaskResult& result) = 0;
  // Returns the candidates of the next round so far, or null unless this round is a step.
  virtual RunList* find_next_candidates() = 0;
  // The lookahead took `lookahead_time` before the round began.
  virtual void complete_report(Duration busy_time, Duration lookahead_time,
                               SpeedEstimate& speed) = 0;
  // Takes the merged reports of all members. Throws CorruptDataError.
  virtual void end_round(const wire::RoundSummary& summary) = 0;
};

}  // namespace neroli
