#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "engine/replay/replay_partition.h"
#include "engine/replay/replay_sources.h"
#include "engine/round/member_table.h"

namespace neroli {

// One member's part in the rounds that carry out a ReplayPlan, and so restore the input of the open
// step: the one at which the search resumes.
class ReplayTable final : public RoundTable {
 public:
  enum class Phase : std::uint8_t {
    kLoad,     // All members find their sources, and report samples of some.
    kSample,   // All members report samples of the input of a step with begins_partition.
    kCollect,  // All members send the sources of one batch of steps to their owners.
    kReplay,   // A few members run one round per step of that batch. The others skip these rounds.
    kResume,   // All members report the digests of the restored input.
    kFinished,
  };

  // `entries` are those that this node holds. `can_spill` is false after a storage failure.
  ReplayTable(std::shared_ptr<const AttemptContext> context, Slot slot, const wire::Join& join,
              EntryList entries, bool can_spill);

  [[nodiscard]] Phase get_phase() const { return phase_; }
  // Returns the number of members that stay.
  [[nodiscard]] int get_member_count() const { return static_cast<int>(plan_.member_count()); }
  [[nodiscard]] const wire::ReplayPlan& get_plan() const { return plan_; }
  [[nodiscard]] std::uint64_t get_current_step() const { return get_step(step_index_).step(); }
  // Returns the table of the open step. Precondition: the phase is kFinished.
  [[nodiscard]] std::shared_ptr<MemberTable> take_resumed_table();

  [[nodiscard]] Slot get_slot() const override { return slot_; }
  [[nodiscard]] const wire::SearchState& get_state() const override { return state_; }
  [[nodiscard]] const ExchangeGrid& get_grid() const override { return grid_; }
  [[nodiscard]] wire::RoundSummary& get_report() override;
  [[nodiscard]] bool is_short_round() const override { return false; }
  [[nodiscard]] bool has_large_input() const override {
    return phase_ == Phase::kReplay ? step_table_->has_large_input() : phase_ != Phase::kResume;
  }
  [[nodiscard]] std::optional<LogEntry> create_snapshot() const override;
  RoundPlan plan_round() override;
  void add_run(RoutedRunTag tag, RunRole role, std::shared_ptr<StoredRun> run) override;
  void add_result(TaskResult& result) override;
  RunList* find_next_candidates() override {
    return phase_ == Phase::kReplay ? step_table_->find_next_candidates() : nullptr;
  }
  void complete_report(Duration busy_time, Duration lookahead_time, SpeedEstimate& speed) override;
  void end_round(const wire::RoundSummary& summary) override;

 private:
  // The owners of the prefixes that stay with no holder.
  struct Pieces {
    PartitionMap replayed;
    PartitionMap open;  // From the open step on.
  };

  // Steps are indexed in ascending order. The last one is the open step.
  [[nodiscard]] const wire::ReplayStep& get_step(std::size_t index) const;
  [[nodiscard]] std::size_t get_open_index() const { return intervals_.size() - 1; }
  // Returns the representation of a step's input.
  [[nodiscard]] std::uint64_t get_representation_id(std::size_t index) const;
  // Returns true if the plan has the pieces of a step, which then needs no samples.
  [[nodiscard]] bool has_units(std::size_t index) const;
  [[nodiscard]] const Pieces& get_pieces(std::size_t index) const;
  // Returns the number of slots that can own a part of a step's input.
  [[nodiscard]] std::uint32_t get_input_width(std::size_t index) const;
  // Returns the first index after `index` whose step has `boundary`, or the number of steps.
  [[nodiscard]] std::size_t find_next_step(std::size_t index,
                                           bool (wire::ReplayStep::*boundary)() const) const;
  // Returns true if all members run every step with sources. Each round then reads the next one's
  // sources, and only a new partition begins a batch. It is constant from the second round on.
  [[nodiscard]] bool is_pipelined() const;
  // Returns the owners of `intervals` in a step.
  [[nodiscard]] std::shared_ptr<const PartitionMap> build_map(std::size_t index,
                                                              IntervalSet intervals) const;
  // Returns the plan of the current step's round.
  [[nodiscard]] PartitionPlan plan_partition(std::uint32_t width) const;

  void plan_load(RoundPlan& plan);
  void plan_collection(RoundPlan& plan);
  // Reads the sources of the steps from `index` up to the first that has a round.
  void read_next_sources(RoundPlan& plan, std::size_t index);
  // Does nothing if an earlier round has read them.
  void read_sources(RoundPlan& plan, std::size_t index);
  void read_snapshot(RoundPlan& plan, std::size_t index, const wire::SnapshotSource& source,
                     const EntryPointer& entry);
  // The end of the round fails unless its verified sources sum to the expected checksums.
  void expect_source_checksum(std::uint64_t checksum);
  void read_output(RoundPlan& plan, std::size_t index, const wire::OutputSources& sources,
                   const EntryPointer& entry);
  // `stays` is true if this member owns `intervals`.
  void read_content(RoundPlan& plan, std::size_t index, Transfer transfer,
                    const IntervalSet& intervals, bool stays) const;
  void add_transfers(RoundPlan& plan, std::size_t index, Transfer transfer,
                     bool is_routed_later = false) const;
  [[nodiscard]] std::shared_ptr<const PartitionMap> build_own_map(
      const IntervalSet& intervals) const;
  [[nodiscard]] IntervalSet list_missing_input(std::size_t index) const;
  void choose_pieces(const wire::RoundSummary& summary);
  void choose_sourceless_pieces(const wire::RoundSummary& summary);
  [[nodiscard]] std::vector<Slot> list_replacing_slots() const;
  [[nodiscard]] PartitionMap choose_open_pieces(PartitionMap pieces,
                                                const std::vector<Slot>& empty_slots) const;
  void begin_next_step();
  void end_replayed_step(const wire::RoundSummary& summary);
  // Returns true if the open step's input is the runs that state_.expected_digests describe.
  [[nodiscard]] bool has_original_input() const;

  std::shared_ptr<const AttemptContext> context_;
  Slot slot_;
  wire::SearchState state_;
  // That of the plan's units. An abandoned conversion changes the one in state_.
  std::uint64_t unit_representation_id_ = state_.representation_id();
  wire::ReplayPlan plan_;
  // False for a draining member or an idle driver that cannot spill. It reads its sources once
  // their owners are known, and so stores none of their runs.
  bool samples_sources_;
  EntryList entries_;                               // Until the first round.
  std::vector<std::vector<ReplaySource>> sources_;  // By step: those that are yet to be read.
  std::vector<IntervalSet> intervals_;              // By step: those that run.

  Phase phase_ = Phase::kLoad;
  ExchangeGrid grid_;
  wire::RoundSummary report_;
  Pieces sampled_pieces_;
  Pieces unit_pieces_;
  Pieces sourceless_pieces_;           // Of the current steps with ReplayStep.width.
  std::vector<RunTable> loaded_runs_;  // By step: from this node's sources, for the samples.
  std::vector<RunTable> input_runs_;   // By step: for this member's intervals.
  // By step and role: of all members' input. Only the driver, which skips no round, has them all.
  SumList input_digests_;
  bool has_seeds_ = false;  // In the open step's input.
  std::size_t step_index_ = 0;
  std::size_t collected_step_count_ = 0;
  std::shared_ptr<MemberTable> step_table_;
};

}  // namespace neroli
