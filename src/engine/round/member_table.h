#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "engine/balance/partition_plan.h"
#include "engine/checkpoint/shard.h"
#include "engine/resources/attempt_context.h"
#include "engine/resources/speed_estimate.h"
#include "engine/round/lookahead.h"
#include "engine/round/round_task.h"

namespace neroli {

// One member's slice of the transposition table, with its copy of the search state. It turns a
// round into tasks and their results into a report, and performs no I/O itself. One thread at a
// time may use it.
class MemberTable {
 public:
  struct RoundPlan {
    std::shared_ptr<const RoundInput> input;
    std::vector<RoundTask> tasks;
    std::vector<Shard> shards;  // To be saved.
  };

  MemberTable(std::shared_ptr<const AttemptContext> context, Slot slot, wire::SearchState state,
              PartitionPlan partition_plan);

  [[nodiscard]] Slot get_slot() const { return slot_; }
  [[nodiscard]] const wire::SearchState& get_state() const { return state_; }
  [[nodiscard]] const PartitionPlan& get_partition_plan() const { return partition_plan_; }
  // The member's report on the current round, so far.
  [[nodiscard]] wire::RoundSummary& get_report() { return report_; }

  // Returns true if the next round is one task, on this member alone, and saves no checkpoint.
  [[nodiscard]] bool is_single_task_round() const;
  // Returns true if the round takes only milliseconds, however many moves its positions have.
  [[nodiscard]] bool is_short_round() const;
  // False on a driver without a disk, which holds runs only until other members take them.
  [[nodiscard]] bool can_spill() const;

  // Moves the stored runs into the plan. Each round is one call of this, add_run or add_result for
  // everything that it produces for this member, and one call of end_round.
  RoundPlan plan_round();
  void add_run(RunRole role, std::shared_ptr<StoredRun> run);
  void add_result(TaskResult& result);
  // Adds the member's speed and its offers to the report, after its last task. Single-task rounds
  // omit it. The lookahead took `lookahead_time` before the round began.
  void complete_report(Duration busy_time, Duration lookahead_time, SpeedEstimate& speed);
  // Returns steps of the next round that can run now, or none. Any of them may run, and their
  // results must be in get_lookahead() before the next plan_round. Precondition: the report is
  // complete.
  RoundPlan plan_lookahead();
  [[nodiscard]] Lookahead& get_lookahead() { return lookahead_; }
  // Takes the merged reports of all members. Throws CorruptDataError.
  void end_round(const wire::RoundSummary& summary);

  // Frees the scratch memory of the workers.
  void release_steppers();

 private:
  [[nodiscard]] std::uint64_t get_task_key_count() const;
  [[nodiscard]] std::shared_ptr<RoundInput> create_round_input() const;
  // Returns true if the next round can have another representation.
  [[nodiscard]] bool is_choice_due() const;
  void add_step_tasks(RoundPlan& plan, const RunTable& runs,
                      const std::vector<PrefixInterval>& intervals, std::uint64_t max_load) const;
  void plan_step(RoundPlan& plan, const RunTable& runs,
                 const std::vector<PrefixInterval>& intervals);
  void plan_migration(RoundPlan& plan, const RunList& runs, RunRole next_role,
                      std::span<const PrefixInterval> lost_intervals);
  void plan_shards(RoundPlan& plan, const RunTable& runs,
                   std::span<const PrefixInterval> intervals) const;
  void add_offers();

  std::shared_ptr<const AttemptContext> context_;
  std::shared_ptr<StepperPool> steppers_;
  Slot slot_;
  wire::SearchState state_;
  PartitionPlan partition_plan_;
  RunTable runs_;  // Input of the next round.
  Lookahead lookahead_;
  // The rest describes the current round.
  std::uint64_t load_ = 0;
  std::vector<PrefixInterval> kept_intervals_;  // Owned under both maps.
  RunList admitted_runs_;
  wire::RoundSummary report_;
};

}  // namespace neroli
