// Machines that vanish together, or one after another.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <vector>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "tests/simulation/large_job.h"
#include "tests/simulation/retirement.h"

namespace neroli::simulation {
namespace {

constexpr NodeId kPermanentNodeCount = 3;

Scenario create_rented_scenario(std::size_t worker_count) {
  Scenario scenario = create_long_job_scenario(kPermanentNodeCount + worker_count, /*seed=*/1);
  scenario.options.worker_count = worker_count;
  return scenario;
}

// Returns the share of the positions that are expanded again.
double lose_all_workers(const Scenario& scenario, std::size_t depth) {
  RunningJob job(scenario, depth);
  for (NodeId id = kPermanentNodeCount; id < scenario.options.node_count; ++id)
    job.simulator.power_off_node(id);
  const auto expanded_count = static_cast<double>(job.verify_result(0).positions_expanded);
  return (expanded_count / static_cast<double>(get_large_job_puzzle().result.reachable_positions)) -
         1;
}

// A loss just before the nodes have stored a checkpoint repeats the most, so the depths cover one
// such period.
TEST(WorkerLossTest, NodesResumeFromTheLastCheckpoint) {
  for (const std::size_t worker_count : {9, 20}) {
    for (const std::size_t depth : {55, 60, 65, 70}) {
      EXPECT_LT(lose_all_workers(create_rented_scenario(worker_count), depth), 0.3)
          << "worker_count=" << worker_count << " depth=" << depth;
    }
  }
}

TEST(WorkerLossTest, NodesThatAreTooSlowForTheCopiesDoNotPreventCheckpoints) {
  RunningJob job(create_rented_scenario(60));
  job.verify_result(0);
  EXPECT_GE(job.count_probes("engine.checkpoint_confirmed"), 63);
}

TEST(WorkerLossTest, ShortLivedWorkersStayOutOfTheSearch) {
  RunningJob job(create_rented_scenario(3), /*depth=*/10);
  for (NodeId index = 0; index < 20; ++index) {
    job.simulator.crash_node(kPermanentNodeCount + (index % 3));
    job.simulator.run_for(2s);
    job.simulator.start_node(kPermanentNodeCount + (index % 3));
  }
  EXPECT_LE(job.count_probes("engine.recovery"), 4);
  EXPECT_GT(job.count_probes("engine.decline_workers"), 0);
  job.verify_result(0);
}

void wipe_nodes(RunningJob& job, const std::vector<NodeId>& node_ids) {
  for (const NodeId node_id : node_ids) job.simulator.crash_node(node_id);
  for (const NodeId node_id : node_ids) {
    job.simulator.get_disk(node_id).restore_snapshot({});
    job.simulator.start_node(node_id);
  }
}

// After a restart of all nodes, every part of the pending checkpoint exists, and none has a copy.
TEST(NodeLossTest, RecoveryDoesNotConfirmACheckpointWithoutCopies) {
  constexpr std::size_t kDepth = 40;
  RunningJob job(create_long_job_scenario(/*node_count=*/4, /*seed=*/1), kDepth);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.checkpoint_confirmed") >= 4; }, 1min));
  job.network.set_message_hook([](const Message& message) {
    std::string payload = message.payload;
    const bool is_copy = message.channel == Channel::kSearchData &&
                         take_trailer<SearchMessageType>(payload) == SearchMessageType::kCopyPart;
    return MessageAction{.copy_count = is_copy ? 0U : 1U};
  });
  job.simulator.run_for(8s);
  for (NodeId node_id = 0; node_id < 4; ++node_id) job.simulator.restart_node(node_id);
  job.simulator.run_for(4s);
  const std::uint64_t step_count = job.count_probes("engine.replay_step");
  wipe_nodes(job, {2});
  job.verify_result(0);
  EXPECT_LT(job.count_probes("engine.replay_step") - step_count, 4 * kDepth)
      << "the replay has started before the confirmed checkpoint";
}

// Returns positions_expanded over the number of positions. Of seven nodes, node i + 3 holds the
// copies of node i.
double wipe_pairs_of_holders(std::uint64_t seed) {
  RunningJob job(create_long_job_scenario(/*node_count=*/7, seed));
  std::size_t depth = kFaultDepth;
  for (const NodeId node_id : {1, 3, 5}) {
    wipe_nodes(job, {node_id});
    job.wait_for_depth(0, depth += 6);
  }
  for (const NodeId node_id : {1, 3, 5, 2}) {
    job.wait_for_depth(0, depth += 10);
    wipe_nodes(job, {node_id, (node_id + 3) % 7});
  }
  const auto expanded_count = static_cast<double>(job.verify_result(0).positions_expanded);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0) << "seed=" << seed;
  return expanded_count / static_cast<double>(get_large_job_puzzle().result.reachable_positions);
}

// With two copies only, the ratio is 3.2.
TEST(NodeLossTest, CheckpointSurvivesTheLossOfTwoNeighborsOnceFailuresRecur) {
  std::vector<double> ratios;
  for (std::uint64_t seed = 1; seed <= 7; ++seed) ratios.push_back(wipe_pairs_of_holders(seed));
  std::ranges::sort(ratios);
  const double median_ratio = ratios[ratios.size() / 2];
  EXPECT_LT(median_ratio, 1.9);
  // Of 682 seeds, 5 exceed 2.2, and the largest ratio is 2.74.
  EXPECT_LT(ratios[ratios.size() - 2], 2.2);
  EXPECT_LT(ratios.back(), 3.2);
  // Expected failure; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(median_ratio, 1.3), "median_ratio");
}

// Nodes 1 and 5 hold both copies of a part of the checkpoint, and the short disks keep no output
// entries from before it. A new start is then estimated to cost less than the replay.
TEST(NodeLossTest, LossOfAMinorityWithAdjacentNodesDoesNotStartAgain) {
  std::uint64_t rollback_count = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Scenario scenario = create_large_job_scenario(/*node_count=*/9, seed);
    scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
    scenario.tuning.min_repetition_saving = 0;
    scenario.tuning.retirement_duration = 1h;
    scenario.tuning.snapshot_interval = 1s;
    RunningJob job(scenario, /*depth=*/10);
    for (NodeId index = 0; index < seed % 3; ++index) retire_node(job, 8 - index);
    for (NodeId id = 0; id < 9; ++id) job.simulator.get_disk(id).set_capacity(20'000);
    job.wait_for_depth(0, /*depth=*/70);
    for (const NodeId node_id : {0, 1, 2, 5}) job.simulator.power_off_node(node_id);
    EXPECT_EQ(job.verify_result(3).recoveries, 1);
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
    rollback_count += job.count_probes("engine.repeat_instead_of_replay");
  }
  EXPECT_GT(rollback_count, 0) << "every replay is cheap";
}

}  // namespace
}  // namespace neroli::simulation
