#include "jobs/recovery_policy.h"

#include <gmock/gmock.h>

#include <random>

namespace neroli {
namespace {

using namespace std::chrono_literals;
using enum RecoveryAction;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Node 0 drives. All three nodes are healthy, and have a capacity of 100 bytes.
class RecoveryPolicyTest : public ::testing::Test {
 protected:
  void fail_disk(NodeId node_id) {
    std::optional<StorageFault>& fault = nodes[node_id].storage_fault;
    fault = StorageFault{.detail = "full", .is_repeated = fault.has_value()};
    nodes[node_id].is_leaving = true;
  }
  void stop_node(NodeId node_id) { nodes[node_id].is_stopping = nodes[node_id].is_leaving = true; }
  void crash_node(NodeId node_id) { nodes[node_id].is_reachable = nodes[node_id].is_ready = false; }
  void require_large_node(NodeId node_id) {
    situation.min_capacity_bytes = nodes[node_id].capacity_bytes = 200;
  }
  [[nodiscard]] RecoveryAction get_action() const { return decide_recovery(situation).action; }
  [[nodiscard]] std::string get_message() const { return decide_recovery(situation).message; }
  [[nodiscard]] std::vector<NodeId> get_successors() const {
    return decide_recovery(situation).successor_ids;
  }

  RecoverySituation situation{
      .nodes = std::vector<NodeCondition>(
          3, {.capacity_bytes = 100, .is_reachable = true, .is_ready = true}),
      .memory_error = "too large"};
  std::vector<NodeCondition>& nodes = situation.nodes;
};

TEST_F(RecoveryPolicyTest, RecurringMismatchFailsTheJobWithItsCause) {
  situation.mismatch_detail = "the trace layers admit no path";
  situation.mismatch_count = 7;
  EXPECT_EQ(get_action(), kRun);
  situation.mismatch_count = 8;
  EXPECT_EQ(get_action(), kFail);
  EXPECT_THAT(get_message(), HasSubstr(situation.mismatch_detail));
  fail_disk(0);
  EXPECT_EQ(get_action(), kHandOver) << "the driver's disk can be the cause";
}

TEST_F(RecoveryPolicyTest, FullDisksFailOnlyAnUndisturbedSearch) {
  for (const NodeId node_id : {0, 1, 2, 0, 1, 2}) fail_disk(node_id);
  EXPECT_EQ(get_action(), kFail);
  situation.is_disturbed = true;
  EXPECT_EQ(get_action(), kStartAgain);
}

TEST_F(RecoveryPolicyTest, DisturbedSearchWaitsForDiskSpaceAsLongAsItHasRun) {
  crash_node(2);
  for (const NodeId node_id : {0, 1, 0, 1}) fail_disk(node_id);
  situation.is_disturbed = true;
  situation.storage_wait_time = 5min;
  situation.search_time = situation.total_retry_delay = 2min;
  EXPECT_EQ(get_action(), kWaitForStorage);
  situation.total_retry_delay += 1s;
  EXPECT_EQ(get_action(), kStartAgain);
}

TEST_F(RecoveryPolicyTest, NodesWithoutRoomTakeTheRangesOfAFullOneOnlyBeforeTheJobFails) {
  situation.lacks_room = true;
  fail_disk(1);
  EXPECT_EQ(get_action(), kWaitForStorage);
  fail_disk(1);
  EXPECT_EQ(get_action(), kRun);
  situation.is_disturbed = true;
  EXPECT_EQ(get_action(), kStartAgain);
}

TEST_F(RecoveryPolicyTest, SearchStartsAgainAtOnceIfOnlyAWideReplayLacksRoom) {
  situation.lacks_room = situation.is_disturbed = true;
  situation.search_time = 1h;
  crash_node(2);
  fail_disk(1);
  situation.replayed_share = 0.1;
  EXPECT_EQ(get_action(), kWaitForStorage);
  situation.replayed_share = 0.5;
  EXPECT_EQ(get_action(), kStartAgain);
}

TEST_F(RecoveryPolicyTest, DriverWithAFullDiskRunsIdleOnlyWithoutASuccessor) {
  situation.can_driver_idle = true;
  fail_disk(0);
  EXPECT_EQ(get_action(), kHandOver);
  for (const NodeId node_id : {1, 2}) fail_disk(node_id);
  EXPECT_EQ(get_action(), kRun);
}

TEST_F(RecoveryPolicyTest, HealthyDriverRuns) {
  nodes[1].capacity_bytes = 200;
  EXPECT_EQ(get_action(), kRun);
}

TEST_F(RecoveryPolicyTest, StoppingDriverPrefersAStayingNodeToARetiredOne) {
  stop_node(0);
  EXPECT_THAT(get_successors(), ElementsAre(1, 2));
  nodes[1].is_leaving = true;
  EXPECT_THAT(get_successors(), ElementsAre(2));
  stop_node(2);
  EXPECT_THAT(get_successors(), ElementsAre(1));
  stop_node(1);
  EXPECT_EQ(get_action(), kRun);
}

TEST_F(RecoveryPolicyTest, RetiredDriverContinuesIfAllNodesAreRetired) {
  for (NodeCondition& node : nodes) node.is_leaving = true;
  EXPECT_EQ(get_action(), kRun);
}

TEST_F(RecoveryPolicyTest, OnlyLargeNodeKeepsItsJobWhileItStops) {
  require_large_node(0);
  stop_node(0);
  EXPECT_EQ(get_action(), kRun);
  situation.fallback_delay = 10s;
  EXPECT_EQ(get_action(), kRun);
}

TEST_F(RecoveryPolicyTest, SmallDriverHandsOverToTheLargestNode) {
  require_large_node(1);
  nodes[2].capacity_bytes = 300;
  EXPECT_THAT(get_successors(), ElementsAre(2));
}

TEST_F(RecoveryPolicyTest, SmallDriverWaitsTenMinutesForALargerNode) {
  require_large_node(2);
  stop_node(2);
  EXPECT_EQ(get_action(), kWaitForRestart);
  nodes[2] = {};  // Its capacity is unknown.
  EXPECT_EQ(get_action(), kWaitForLargerNode);
  situation.memory_wait_time = 10min;
  EXPECT_EQ(get_action(), kFail);
  EXPECT_THAT(get_message(), HasSubstr("10 minutes for node 2;"));
}

TEST_F(RecoveryPolicyTest, FailsAtOnceIfNoAbsentNodeIsLargeEnough) {
  situation.min_capacity_bytes = 200;
  nodes[2].capacity_bytes = 199;
  crash_node(2);
  EXPECT_EQ(get_action(), kFail);
  EXPECT_EQ(get_message(), "too large");
}

TEST_F(RecoveryPolicyTest, FallsBackAfterItsDelayOrIfTheLargeNodeCannotSpill) {
  require_large_node(2);
  situation.fallback_delay = 10s;
  fail_disk(2);
  EXPECT_EQ(get_action(), kRun);
  nodes[2] = {.capacity_bytes = 200};
  EXPECT_EQ(get_action(), kWaitForRestart);
  situation.memory_wait_time = 10s;
  EXPECT_EQ(get_action(), kRun);
}

TEST_F(RecoveryPolicyTest, DriverWaitsIfTheOnlyNodeWithAWorkingDiskIsUnready) {
  for (const NodeId node_id : {0, 1}) fail_disk(node_id);
  EXPECT_THAT(get_successors(), ElementsAre(2));
  nodes[2].is_ready = false;
  EXPECT_EQ(get_action(), kWaitForStorage);
  EXPECT_THAT(get_message(), HasSubstr("2 of 3 nodes"));
}

TEST_F(RecoveryPolicyTest, FailsWhenAllDisksFailTwice) {
  for (const NodeId node_id : {0, 1, 2, 0, 1}) fail_disk(node_id);
  EXPECT_EQ(get_action(), kWaitForStorage);
  fail_disk(2);
  EXPECT_EQ(get_action(), kFail);
  EXPECT_THAT(get_message(), HasSubstr("3 of 3 nodes"));
}

TEST_F(RecoveryPolicyTest, FailsWhenTheDiskOfTheOnlyLargeNodeFailsTwice) {
  require_large_node(0);
  fail_disk(0);
  EXPECT_EQ(get_action(), kWaitForStorage);
  fail_disk(0);
  EXPECT_EQ(get_action(), kFail);
}

TEST_F(RecoveryPolicyTest, MajorityWithoutDisksFailsAfterALongAbsenceOfTheOtherNode) {
  for (const NodeId node_id : {0, 1, 0, 1}) fail_disk(node_id);
  crash_node(2);
  situation.storage_wait_time = 10min;
  EXPECT_EQ(get_action(), kWaitForStorage);
  nodes[2].absence_time = 10min;
  EXPECT_EQ(get_action(), kFail);
}

TEST_F(RecoveryPolicyTest, NoJobReturnsToAnEarlierDriverWhileTheConditionsAreConstant) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is reproducible.
  situation.min_capacity_bytes = 200;
  for (int case_index = 0; case_index < 10'000; ++case_index) {
    for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
      nodes[node_id] = {.capacity_bytes = 100 * (1 + (random() % 3)),
                        .is_reachable = true,
                        .is_ready = random() % 4 > 0,
                        .is_leaving = random() % 4 == 0};
      if (random() % 4 == 0) fail_disk(node_id);
      if (random() % 4 == 0) stop_node(node_id);
    }
    situation.fallback_delay = random() % 2 == 0 ? std::optional<Duration>(1s) : std::nullopt;
    for (std::size_t count = 1; count < nodes.size() && get_action() == kHandOver; ++count)
      situation.driver_id = get_successors().back();
    ASSERT_NE(get_action(), kHandOver) << "case_index=" << case_index;
  }
}

TEST(ResumptionTest, ReplaysUnlessMostOfTheWorkIsLost) {
  const auto choose_for_loss = [](std::uint64_t lost_percent) {
    return choose_resumption(
        std::vector<Resumption>{{.replayed_work = lost_percent}, {.repeated_work = 100}}, 0);
  };
  EXPECT_EQ(choose_for_loss(12), 0);
  EXPECT_EQ(choose_for_loss(50), 0);
  EXPECT_EQ(choose_for_loss(76), 1);
}

TEST(ResumptionTest, CountsTheReplayOfAnEarlierState) {
  const Resumption newest{.replayed_work = 80};
  const Resumption new_start{.repeated_work = 100};
  EXPECT_EQ(choose_resumption(std::vector{newest, Resumption{10, 80}, new_start}, 0), 1);
  EXPECT_EQ(choose_resumption(std::vector{newest, Resumption{20, 80}, new_start}, 0), 2);
}

TEST(ResumptionTest, KeepsTheNewestStateUnlessAnotherSavesEnough) {
  const std::vector<Resumption> resumptions{{.replayed_work = 100}, {.repeated_work = 100}};
  EXPECT_EQ(choose_resumption(resumptions, 49), 1);
  EXPECT_EQ(choose_resumption(resumptions, 50), 0);
}

}  // namespace
}  // namespace neroli
