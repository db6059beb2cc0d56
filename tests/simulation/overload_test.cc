// Nodes that are busy, but not faulty. Durations are simulated time.

#include <gtest/gtest.h>

#include "runtime/peer_health.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// Runs `depth_count` depths under `slow_options`, and cuts the power of node 3 after the second.
SearchStatistics lose_node_while_slow(RunningJob& job, const SimulatorOptions& slow_options,
                                      std::size_t depth_count) {
  const std::size_t depth = job.wait_for_depth(0, 0).progress.value().depth_histogram.size();
  const SimulatorOptions fast_options = std::exchange(job.simulator.get_options(), slow_options);
  job.wait_for_depth(0, depth + 1);
  job.simulator.power_off_node(3);
  job.wait_for_depth(0, depth + depth_count - 1);
  job.simulator.get_options() = fast_options;
  return job.verify_result(0);
}

TEST(OverloadTest, PowerLossAmongSaturatedNodesCostsOneRecovery) {
  // A depth's data takes several silence timeouts to leave its node.
  Scenario scenario = create_large_job_scenario(24, 1);
  SimulatorOptions options = scenario.options;
  options.link_time_per_byte = 1500us;
  options.disk_time_per_byte = 300us;
  options.event_time_per_byte = 100us;
  options.event_duration = {10us, 200us, 0, 200us};
  scenario.tuning.max_time_per_byte = 10 * options.link_time_per_byte;
  RunningJob job(scenario);
  EXPECT_EQ(lose_node_while_slow(job, options, 6).recoveries, 1);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(OverloadTest, RecoveryWaitsForTransfersThatProgress) {
  Scenario scenario = create_large_job_scenario(72, 1);
  scenario.tuning.max_frame_size = 256;
  SimulatorOptions options = scenario.options;
  options.disk_time_per_byte = 3ms;
  options.work_duration = {1s, 2s, 0, 2s};
  RunningJob job(scenario, 49);
  EXPECT_EQ(lose_node_while_slow(job, options, 4).recoveries, 1);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(OverloadTest, OneFalseSuspicionMakesEveryNodeTolerateSuchPauses) {
  constexpr NodeId kNodeCount = 9;
  RunningJob job(create_long_job_scenario(kNodeCount, 1));
  // The first pause outlasts the timeout, and each later one would. The driver's is the last.
  for (NodeId count = 1; count <= kNodeCount; ++count) {
    job.simulator.pause_node(kNodeCount - count);
    job.simulator.run_for(3s);
    job.simulator.resume_node(kNodeCount - count);
    job.simulator.run_for(2s);
  }
  EXPECT_FALSE(job.wait_for_depth(0, 0).has_ended());
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
  job.simulator.run_for(10min);
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id)
    EXPECT_EQ(job.simulator.get_environment(node_id).peer_health->get_extra_timeout(), 0s);
}

TEST(OverloadTest, FrameThatWaitsForADecodingThreadIsNoStall) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.options.min_thread_count = scenario.options.max_thread_count = 2;
  scenario.tuning.min_background_frame_size = 0;
  RunningJob job(scenario);
  // The other members finish their tasks during the pause, and await only frames.
  job.simulator.pause_node(2);
  job.simulator.run_for(500ms);
  for (const NodeId node_id : {0, 1})
    job.simulator.block_executor(node_id, ExecutorKind::kCompute, 1min);
  job.simulator.resume_node(2);
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
  EXPECT_GT(job.count_probes("engine.decode_frame_in_background"), 0);
  EXPECT_EQ(job.count_probes("engine.stalled_attempt"), 0);
}

class LongDepthTest : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(NodeCounts, LongDepthTest, testing::Values(80));
// It takes minutes. Run it with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_NodeCounts, LongDepthTest, testing::Values(1000));

TEST_P(LongDepthTest, PowerLossInADepthOfMinutesCostsOneRecovery) {
  const Scenario scenario = create_long_job_scenario(GetParam(), 1);
  const SolvedPuzzle& puzzle = get_workload("small-shapes");
  // Each piece of work takes over 100 ms, also while up to 1,000 nodes found the cluster.
  LargeJob job(scenario, puzzle, {.health_timeout = 15s});
  Simulator& simulator = job.cluster.simulator;
  job.submit_job(0);
  const Job wide_job = job.wait_for_job(0, [](const Job& read) {
    return read.has_ended() || (read.progress && read.progress->node_count > GetParam() * 3 / 4);
  });
  for (NodeId node_id = 0; node_id < GetParam(); ++node_id) {
    simulator.block_executor(node_id, ExecutorKind::kCompute, 2min);
  }
  simulator.run_for(119s);
  EXPECT_LE(job.wait_for_depth(0, 0).progress.value().depth_histogram.size(),
            wide_job.progress.value().depth_histogram.size() + 3);
  simulator.power_off_node(3);
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.result, puzzle.result);
  EXPECT_EQ(outcome.statistics.recoveries, 1);
}

TEST(OverloadTest, PowerLossAfterADepthOfMinutesCostsOneRecovery) {
  constexpr std::size_t kNodeCount = 80;
  // A shallower search can end before the invited nodes have joined.
  const SolvedPuzzle& puzzle = get_large_job_puzzle();
  LargeJob job(create_large_job_scenario(kNodeCount, 1), puzzle);
  Simulator& simulator = job.cluster.simulator;
  job.submit_job(0);
  const Job wide_job = job.wait_for_job(0, [](const Job& read) {
    return read.has_ended() || (read.progress && read.progress->node_count > kNodeCount * 9 / 10);
  });
  simulator.block_executor(50, ExecutorKind::kCompute, 2min);
  simulator.run_for(2min);
  job.wait_for_depth(0, wide_job.progress.value().depth_histogram.size() + 2);
  simulator.power_off_node(3);
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.result, puzzle.result);
  EXPECT_EQ(outcome.statistics.recoveries, 1);
  EXPECT_GE(std::ranges::max(outcome.statistics.timeline, {}, &DepthTiming::elapsed_seconds)
                .elapsed_seconds,
            119);
}

TEST(OverloadTest, EventThreadThatStallsForASecondIsNotSuspected) {
  Scenario scenario = create_large_job_scenario(24, 1);
  scenario.options.event_duration = {10us, 200us, 0.0001, 1s};
  EXPECT_EQ(RunningJob(scenario).verify_result(0).recoveries, 0);
}

TEST(OverloadTest, LinkThatTakesSecondsToOpenIsNotSuspected) {
  RunningJob job(create_large_job_scenario(9, 1));
  job.simulator.get_options().work_duration = {100ms, 200ms, 0.05, 2s};
  job.network.set_link_state(1, 2, LinkState::kSilent);
  job.network.set_link_state(2, 1, LinkState::kSilent);
  job.simulator.run_for(4s);
  job.network.heal_links();
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
}

}  // namespace
}  // namespace neroli::simulation
