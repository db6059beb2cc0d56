#include "engine/driver/failure_policy.h"

#include <gmock/gmock.h>

#include "engine/algorithm/search_state.h"

namespace neroli {
namespace {

constexpr std::uint64_t kStep = 77;

class FailurePolicyTest : public ::testing::Test {
 protected:
  FailurePolicyTest() {
    node.node_count = 9;
    state.set_step(kStep);
  }

  FailureResponse handle_failure(wire::FailureCause cause, NodeId reporter_id, NodeId suspect_id) {
    return policy.handle_failure(create_failure(cause, reporter_id, suspect_id, "detail"), state);
  }

  NodeResources node;  // The driver is node 0.
  FailurePolicy policy{node};
  wire::SearchState state = create_initial_state({});
};

TEST_F(FailurePolicyTest, RetriesAtOnceAfterProgress) {
  EXPECT_EQ(handle_failure(wire::FAILURE_CAUSE_LINK, 1, 2).retry_delay, Duration::zero());
  EXPECT_GT(handle_failure(wire::FAILURE_CAUSE_LINK, 1, 3).retry_delay, Duration::zero());
  policy.record_progress(1);
  EXPECT_EQ(handle_failure(wire::FAILURE_CAUSE_LINK, 1, 4).retry_delay, Duration::zero());
}

TEST_F(FailurePolicyTest, RejectsTheStepOfADigestMismatchUntilTheSearchAdvances) {
  handle_failure(wire::FAILURE_CAUSE_CORRUPT, 2, 2);
  EXPECT_GT(policy.get_first_rejected_step(), kStep);
  handle_failure(wire::FAILURE_CAUSE_MISMATCH, 4, 4);
  EXPECT_EQ(policy.get_first_rejected_step(), kStep);
  policy.record_progress(1);
  EXPECT_GT(policy.get_first_rejected_step(), kStep);
}

TEST_F(FailurePolicyTest, NextDriverContinuesTheCountOfMismatchesUntilTheSearchAdvances) {
  policy.record_progress(10);
  for (int count = 0; count < 3; ++count) handle_failure(wire::FAILURE_CAUSE_MISMATCH, 4, 4);
  FailurePolicy next_policy(node);
  next_policy.adopt_mismatches(policy.describe_mismatches());
  next_policy.record_progress(10);
  EXPECT_EQ(next_policy.get_mismatch_count(), 3);
  EXPECT_EQ(next_policy.get_first_rejected_step(), kStep);
  EXPECT_TRUE(next_policy.take_mismatch());

  next_policy.record_progress(11);
  next_policy.adopt_mismatches(policy.describe_mismatches());
  EXPECT_EQ(next_policy.get_mismatch_count(), 0);
}

TEST_F(FailurePolicyTest, RejectsTheHistoryOfADigestMismatchAfterTheSearchHasAdvanced) {
  handle_failure(wire::FAILURE_CAUSE_CORRUPT, 2, 2);
  EXPECT_FALSE(policy.get_rejected_steps().is_state_rejected(state));
  handle_failure(wire::FAILURE_CAUSE_MISMATCH, 4, 4);
  policy.record_progress(1);
  EXPECT_TRUE(policy.get_rejected_steps().is_state_rejected(state));
}

TEST_F(FailurePolicyTest, CountsMismatchesUntilTheSearchPassesItsGreatestProgress) {
  policy.record_progress(5);
  handle_failure(wire::FAILURE_CAUSE_MISMATCH, 0, 0);
  handle_failure(wire::FAILURE_CAUSE_LINK, 1, 2);
  policy.record_progress(5);
  handle_failure(wire::FAILURE_CAUSE_MISMATCH, 4, 4);
  EXPECT_EQ(policy.get_mismatch_count(), 2);
  EXPECT_EQ(policy.get_mismatch_detail(), "detail");
  policy.record_progress(6);
  EXPECT_EQ(policy.get_mismatch_count(), 0);
}

TEST_F(FailurePolicyTest, RequestsDriverChangeWhenLinksToThreePeersFail) {
  EXPECT_FALSE(handle_failure(wire::FAILURE_CAUSE_LINK, 0, 1).requests_driver_change);
  EXPECT_FALSE(handle_failure(wire::FAILURE_CAUSE_LINK, 2, 0).requests_driver_change);
  EXPECT_FALSE(handle_failure(wire::FAILURE_CAUSE_LINK, 3, 4).requests_driver_change);
  EXPECT_TRUE(handle_failure(wire::FAILURE_CAUSE_LINK, 3, 0).requests_driver_change);
}

TEST_F(FailurePolicyTest, RequestsDriverChangeIfATraceEntryKeepsGettingLost) {
  const wire::Failure failure = create_failure(wire::FAILURE_CAUSE_LOST_TRACE_ENTRY, 0, 0, "");
  for (const std::uint64_t progress : {1, 2}) {
    policy.record_progress(progress);
    for (int count = 1; count < 5; ++count)
      EXPECT_FALSE(policy.handle_failure(failure, state).requests_driver_change);
  }
  EXPECT_TRUE(policy.handle_failure(failure, state).requests_driver_change);
}

TEST_F(FailurePolicyTest, DriverIsCutOffIfItReachesFewerNodesThanItMisses) {
  EXPECT_TRUE(is_driver_cut_off(/*member_count=*/4, /*unreachable_count=*/5));
  EXPECT_FALSE(is_driver_cut_off(/*member_count=*/5, /*unreachable_count=*/4));
  EXPECT_FALSE(is_driver_cut_off(/*member_count=*/1, /*unreachable_count=*/2));
}

}  // namespace
}  // namespace neroli
