#include "engine/driver/recovery_plan.h"

#include <gtest/gtest.h>

#include "engine/algorithm/search_state.h"
#include "engine/log/entry_listing.h"
#include "engine/protocol/search_history.h"

namespace neroli {
namespace {

// Each epoch has a history of its own from step 1 on.
std::shared_ptr<LogEntry> create_snapshot_of_epoch(std::uint64_t epoch, std::uint64_t step,
                                                   wire::Suspension suspension) {
  wire::SearchState state = create_initial_state({});
  state.set_epoch(epoch);
  state.set_action(wire::ROUND_ACTION_STEP);
  while (state.step() < step) {
    state.set_step(state.step() + 1);
    record_step(state);
    if (state.step() == 1) branch_history(state, epoch + 1);
  }
  state.set_suspension(suspension);
  return std::make_shared<LogEntry>(
      LogEntry{create_entry_header(wire::ENTRY_KIND_SNAPSHOT, state, 0, 0, IntervalSet(1))});
}

// The attempt of epoch 0 has reached step 9, and that of epoch 1 only step 5.
RecoveryPlan plan_after_rollback(wire::Suspension suspension, std::uint64_t next_epoch,
                                 const RejectedSteps& rejected_steps = {}) {
  RecoveryInput input{
      .replies = {}, .members = {wire::MemberId()}, .job_digest = compute_job_digest({})};
  encode_listing({create_snapshot_of_epoch(0, 9, wire::SUSPENSION_NONE),
                  create_snapshot_of_epoch(1, 5, suspension)},
                 input.job_digest, input.replies[0]);
  input.replies[0].set_next_epoch(next_epoch);
  input.rejected_steps = rejected_steps;
  NodeResources node;
  node.memory.thread_count = 1;
  return plan_recovery(input, node);
}

TEST(RecoveryPlanTest, HandoverAfterARollbackResumesTheSuspendedState) {
  const RecoveryPlan plan = plan_after_rollback(wire::SUSPENSION_COMPLETE, /*next_epoch=*/2);
  EXPECT_EQ(plan.join.value().state().step(), 5);
  EXPECT_TRUE(plan.is_handover);
  EXPECT_FALSE(plan.is_recovery);
}

TEST(RecoveryPlanTest, FailureAfterARollbackResumesTheGreatestStep) {
  const RecoveryPlan plan = plan_after_rollback(wire::SUSPENSION_NONE, /*next_epoch=*/2);
  EXPECT_EQ(plan.join.value().state().step(), 9);
  EXPECT_TRUE(plan.is_recovery);
}

TEST(RecoveryPlanTest, FailureAfterARollbackSkipsTheSnapshotOfARejectedStep) {
  RejectedSteps rejected_steps;
  rejected_steps.reject_step(create_snapshot_of_epoch(0, 4, wire::SUSPENSION_NONE)->header.state());
  const RecoveryPlan plan =
      plan_after_rollback(wire::SUSPENSION_NONE, /*next_epoch=*/2, rejected_steps);
  EXPECT_EQ(plan.join.value().state().step(), 5);
}

TEST(RecoveryPlanTest, RollbackToAReplacedCheckpointRequestsANewOne) {
  for (const bool is_replaced : {false, true}) {
    const auto checkpoint = create_snapshot_of_epoch(0, 5, wire::SUSPENSION_NONE);
    checkpoint->header.set_is_checkpoint(true);
    checkpoint->header.mutable_state()->set_checkpoint_step(1);
    // Its listed state is all that remains of step 9.
    const auto later = create_snapshot_of_epoch(0, 9, wire::SUSPENSION_NONE);
    later->header.clear_covered();
    later->header.mutable_state()->set_checkpoint_step(is_replaced ? 8 : 5);
    RecoveryInput input{
        .replies = {}, .members = {wire::MemberId()}, .job_digest = compute_job_digest({})};
    encode_listing({later, checkpoint}, input.job_digest, input.replies[0]);
    NodeResources node;
    node.memory.thread_count = 1;
    node.node_count = 3;
    const wire::SearchState state = plan_recovery(input, node).join.value().state();
    EXPECT_EQ(state.step(), 5);
    EXPECT_EQ(state.pending_checkpoint_step(), is_replaced ? 5 : 0);
  }
}

// Half of the narrow open step is lost, and output entries remain of the two steps before it.
TEST(RecoveryPlanTest, ReplayOfWideStepsUsesMoreMembersThanTheOpenStep) {
  const auto snapshot = create_snapshot_of_epoch(0, 9, wire::SUSPENSION_NONE);
  *snapshot->header.mutable_covered() = encode_intervals({{0, 99}});
  snapshot->header.mutable_state()->set_width(2);
  EntryList entries{snapshot};
  for (const std::uint64_t step : {8, 7}) {
    wire::EntryHeader output =
        create_entry_header(wire::ENTRY_KIND_OUTPUT, snapshot->header.state(), 0, 0, {{0, 99}});
    output.set_step(step);
    output.set_total_load(std::uint64_t{1} << 40);
    entries.push_back(std::make_shared<LogEntry>(LogEntry{output}));
  }
  RecoveryInput input{.replies = {}, .members = {}, .job_digest = compute_job_digest({})};
  for (NodeId node_id = 0; node_id < 4; ++node_id) {
    input.members.emplace_back().set_node_id(node_id);
    input.replies[node_id].set_capacity_bytes(std::uint64_t{1} << 30);
  }
  encode_listing(entries, input.job_digest, input.replies[0]);
  NodeResources node;
  node.memory.thread_count = 1;
  const wire::ReplayPlan plan = plan_recovery(input, node).join.value().replay();
  EXPECT_EQ(plan.replay_width(), 4);
  EXPECT_EQ(plan.steps(1).width(), 0) << "step 8 has sources";
  EXPECT_EQ(plan.steps(2).width(), 4);
}

TEST(RecoveryPlanTest, SuspendedStateOfAnEarlierAttemptHasNoPrecedence) {
  const RecoveryPlan plan = plan_after_rollback(wire::SUSPENSION_COMPLETE, /*next_epoch=*/3);
  EXPECT_EQ(plan.join.value().state().step(), 9);
  EXPECT_TRUE(plan.is_recovery);
}

}  // namespace
}  // namespace neroli
