#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "engine/balance/member_removal.h"
#include "engine/balance/partition_plan.h"
#include "engine/resources/attempt_context.h"
#include "engine/resources/speed_estimate.h"
#include "engine/round/lookahead.h"
#include "engine/round/round_table.h"
#include "engine/round/round_task.h"
#include "engine/round/sealed_lookahead.h"
#include "engine/round/step_cache.h"

namespace neroli {

// One member's slice of the transposition table, with its copy of the search state.
class MemberTable final : public RoundTable {
 public:
  MemberTable(std::shared_ptr<const AttemptContext> context, Slot slot, wire::SearchState state,
              PartitionPlan partition_plan);

  // Replaces everything but the scratch memory. `runs` are the input of the next round.
  void reset_table(wire::SearchState state, PartitionPlan partition_plan, RunTable runs);
  RunTable take_runs() { return std::exchange(runs_, {}); }
  // Throws CorruptDataError unless the member holds exactly the runs that it has kept or received
  // in this round. Precondition: the round has no further runs.
  void verify_held_runs();

  [[nodiscard]] Slot get_slot() const override { return slot_; }
  [[nodiscard]] const wire::SearchState& get_state() const override { return state_; }
  [[nodiscard]] const PartitionPlan& get_partition_plan() const { return partition_plan_; }
  [[nodiscard]] const ExchangeGrid& get_grid() const override { return partition_plan_.grid; }
  [[nodiscard]] wire::RoundSummary& get_report() override { return report_; }
  [[nodiscard]] bool is_short_round() const override;
  [[nodiscard]] bool has_large_input() const override;
  [[nodiscard]] std::optional<LogEntry> create_snapshot() const override;

  // Returns the members that the driver's last report has asked to leave.
  [[nodiscard]] const SlotSet& get_draining_slots() const { return draining_slots_; }

  // Returns null unless the members balance tables.
  [[nodiscard]] const std::shared_ptr<const std::vector<KeyWord>>& get_unit_prefixes() const {
    return unit_prefixes_;
  }

  // Returns true if the next round is one task, on this member alone, and saves no snapshot.
  [[nodiscard]] bool is_single_task_round() const;

  // Makes the next round, a step, route `results` instead of running their intervals, and return
  // all output of its other tasks for a StepCache.
  void set_cached_results(StepResults results) { cached_results_ = std::move(results); }

  RoundPlan plan_round() override;
  // Ends the step of `plan` without its StepTasks from `first_index` on; see step_interruption.h.
  void interrupt_step(RoundPlan& plan, std::size_t first_index);
  void add_run(RoutedRunTag tag, RunRole role, std::shared_ptr<StoredRun> run) override;
  void add_result(TaskResult& result) override;
  RunList* find_next_candidates() override {
    // A barrier keeps its input, and the digests of that input.
    const bool writes_runs = state_.action() == wire::ROUND_ACTION_STEP &&
                             state_.suspension() != wire::SUSPENSION_BARRIER;
    return writes_runs ? &runs_[kCandidateRole] : nullptr;
  }
  // Adds the member's speed and its offers. Single-task rounds omit it.
  void complete_report(Duration busy_time, Duration lookahead_time, SpeedEstimate& speed) override;
  void end_round(const wire::RoundSummary& summary) override;
  // Returns work of later rounds that can run now, or none. Any of the tasks may run, and their
  // results must be added before the next plan_round. Precondition: the report is
  // complete.
  RoundPlan plan_lookahead();
  // Returns a further task for that plan, whose input only `sealed_slots` write, if there is one.
  std::optional<StepTask> take_sealed_task(const std::vector<bool>& sealed_slots);
  void add_lookahead_result(RoundTask task, TaskResult result);
  // Drops the results of the lookahead, and returns its counters.
  SumList discard_lookahead();

  // Frees the scratch memory of the threads.
  void release_steppers();
  // The same within a round, whose input shares the pool. Precondition: no task is running.
  void clear_steppers() { steppers_->clear_steppers(); }

 private:
  // The representation ID and the bound that the steppers are for.
  using TableIdentity = std::pair<std::uint64_t, std::optional<BoundChoice>>;

  // The mean of kRoleLoads over a typical round's input.
  static constexpr std::uint64_t kLoadPerKey = 3;

  // Returns the size of a LoadProfile that is to be cut into `part_count` parts.
  static std::size_t count_samples(std::size_t part_count) { return 1024 + 32 * part_count; }

  [[nodiscard]] bool has_matrices() const;
  [[nodiscard]] TableIdentity identify_tables() const;
  void release_replaced_tables(const TableIdentity& earlier_tables);
  // Returns true if the round can take long on this member or the driver, whatever its input.
  [[nodiscard]] bool may_build_bound() const;
  // Precondition: `plan` has no tasks, so that these get all threads.
  void plan_bound_tasks(RoundPlan& plan) const;
  [[nodiscard]] std::uint64_t get_task_key_count() const;
  [[nodiscard]] std::uint64_t get_transfer_key_count() const;
  [[nodiscard]] std::uint64_t get_min_task_key_count() const;
  [[nodiscard]] std::shared_ptr<RoundInput> create_round_input() const;
  // Returns the number of machines that the search can spread to.
  [[nodiscard]] std::size_t get_machine_count() const;
  // Adds the tasks of a step that can lead to a conversion.
  void plan_choice(RoundPlan& plan, const RunTable& runs) const;
  void plan_conversion(RoundPlan& plan, const RunTable& runs);
  void add_step_tasks(RoundPlan& plan, const RunTable& runs,
                      const std::vector<PrefixInterval>& intervals, std::uint64_t max_load) const;
  void plan_step(RoundPlan& plan, RunTable& runs, const std::vector<PrefixInterval>& intervals);
  // Passes on the runs that outlive the step. In a continuation, `runs` then become its input.
  void pass_runs_on(RoundPlan& plan, RunTable& runs, const IntervalSet& lost_intervals);
  // Returns the part of `intervals` that the step's tasks run. A replayed step retains the input
  // that the original one has retained.
  IntervalSet plan_step_intervals(RoundPlan& plan, const RunTable& runs,
                                  IntervalSet intervals) const;
  // Returns the results that the step has from an earlier attempt, or from a sealed lookahead.
  StepResults take_finished_results();
  // Returns true if the step frees the input of its finished tasks, although others can fail.
  [[nodiscard]] bool cuts_step() const;
  void route_results(RoundPlan& plan, const StepResults& results);
  void plan_cut(RoundPlan& plan, const RunTable& runs, const StepResults& results) const;
  void plan_migration(RoundPlan& plan, const RunList& runs, RunRole next_role,
                      std::span<const PrefixInterval> lost_intervals,
                      std::uint64_t min_key_count = 0);
  void plan_entries(RoundPlan& plan, const RunTable& runs) const;
  [[nodiscard]] wire::EntryHeader create_entry_header(wire::EntryKind kind) const;
  [[nodiscard]] std::uint64_t get_table_load() const {
    return table_loads_ ? table_loads_->get_load({}) : 0;
  }
  // Divides a representation with tables into units, if the search has several members.
  void update_units();
  void measure_speed(Duration thread_time, SpeedEstimate& speed);
  void add_offers();

  // member_lookahead.cc

  [[nodiscard]] bool can_look_ahead() const;
  [[nodiscard]] bool has_watermarks() const;
  [[nodiscard]] std::shared_ptr<RoundInput> create_lookahead_input() const;
  [[nodiscard]] bool should_prepare_all_tables() const;
  void plan_preparation_tasks(RoundPlan& plan) const;
  [[nodiscard]] RoundPlan plan_preparation() const;
  void plan_sealed_lookahead(RoundPlan& plan);

  std::shared_ptr<const AttemptContext> context_;
  std::shared_ptr<StepperPool> steppers_;
  Slot slot_;
  wire::SearchState state_;
  PartitionPlan partition_plan_;
  RunTable runs_;                     // Input of the next round.
  std::uint64_t input_checksum_ = 0;  // That of runs_ at the end of the last round.
  Lookahead lookahead_;
  std::optional<SealedLookahead> sealed_lookahead_;
  std::optional<StepResults> cached_results_;
  std::shared_ptr<const LoadProfile> table_loads_;
  std::size_t unit_count_ = 0;
  std::shared_ptr<const std::vector<KeyWord>> unit_prefixes_;
  std::shared_ptr<UnitBalancer> balancer_;  // Only of the driver.
  IntervalSet unprepared_intervals_{PrefixInterval{}};
  std::uint64_t preparation_nanoseconds_ = 0;  // The work of preparations since the last report.
  std::uint64_t expanded_record_count_ = 0;    // By all members, in the last round.
  SlotSet draining_slots_;
  // The rest describes the current round.
  std::uint64_t load_ = 0;
  std::uint64_t exchanged_checksum_ = 0;  // Of the received runs, less that of the routed ones.
  std::vector<PrefixInterval> kept_intervals_;  // Owned under both maps.
  RunList admitted_runs_;
  wire::RoundSummary report_;
};

}  // namespace neroli
