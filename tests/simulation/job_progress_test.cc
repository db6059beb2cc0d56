#include <gmock/gmock.h>

#include <algorithm>
#include <set>
#include <vector>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

TEST(JobProgressTest, UnfinishedDistanceHistogramOfLabelsIsAPrefixOfTheFinalOne) {
  const SolvedPuzzle& puzzle = get_workload("small-parking");
  const std::vector<std::uint64_t>& expected = puzzle.hardest_start.value().distance_histogram;
  LargeJob job(create_long_job_scenario(3, 1), puzzle);
  job.submit_job(0, {.find_hardest_start = true, .representation = RepresentationKind::kLabels});
  std::set<std::vector<std::uint64_t>> histograms;
  job.wait_for_job(0, [&](const Job& current) {
    if (current.progress) histograms.insert(current.progress->distance_histogram);
    return current.has_ended();
  });
  EXPECT_GT(histograms.size(), 3);
  for (const std::vector<std::uint64_t>& histogram : histograms)
    EXPECT_EQ(std::ranges::mismatch(histogram, expected).in1, histogram.end());
}

TEST(JobProgressTest, ACancellationKeepsTheProgressOfALostDriver) {
  RunningJob job(create_long_job_scenario(3, 1));
  const std::string job_id = job.wait_for_depth(0, kFaultDepth).id;
  job.simulator.crash_node(0);
  job.cluster.get_service(1).cancel_job(job_id, [](const ServiceResult<Job>&) {});
  const Job ended = job.wait_for_end(2);
  ASSERT_EQ(ended.state, JobState::kCancelled);
  ASSERT_TRUE(ended.progress);
  const std::vector<std::uint64_t>& histogram = ended.progress->depth_histogram;
  EXPECT_GE(histogram.size(), kFaultDepth);
  EXPECT_EQ(std::ranges::mismatch(histogram, get_large_job_puzzle().result.depth_histogram).in1,
            histogram.end());
}

TEST(JobProgressTest, ACancellationKeepsTheProgressBeforeARestartAtDepthZero) {
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.tuning.run_memory_bytes = 1;
  scenario.tuning.solo_snapshot_interval = 1h;
  RunningJob job(scenario);
  const std::string job_id = job.wait_for_depth(0, kFaultDepth).id;
  job.simulator.get_disk(0).set_read_failing(true);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.restart_at_depth_zero") > 0; }, 1min));
  job.simulator.block_executor(0, ExecutorKind::kCompute, 5s);
  job.cluster.get_service(0).cancel_job(job_id, [](const ServiceResult<Job>&) {});
  const Job ended = job.wait_for_end(0);
  ASSERT_EQ(ended.state, JobState::kCancelled);
  ASSERT_TRUE(ended.progress);
  EXPECT_GE(ended.progress->depth_histogram.size(), kFaultDepth);
}

TEST(JobProgressTest, WaitingForTheCoordinatorIsNoSearchTime) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.positions_per_thread = 100;  // The first depths need no share.
  LargeJob job(scenario, get_large_job_puzzle());
  const NodeId driver_id = (job.get_coordinator_id() + 1) % 3;
  job.submit_job(driver_id, {.max_seconds = 300});
  Simulator& simulator = job.cluster.simulator;
  for (const NodeId offset : {1, 2}) simulator.pause_node((driver_id + offset) % 3);
  simulator.run_for(400s);
  for (const NodeId offset : {1, 2}) simulator.resume_node((driver_id + offset) % 3);
  const Job ended = job.wait_for_end(driver_id);
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_EQ(ended.outcome->result, get_large_job_puzzle().result);
}

TEST(JobProgressTest, WaitingForAThreadIsNoSearchTime) {
  for (const std::size_t depth : {std::size_t{0}, kFaultDepth}) {
    LargeJob job(create_large_job_scenario(1, 1), get_large_job_puzzle());
    job.submit_job(0, {.max_seconds = 4});
    if (depth > 0) job.wait_for_depth(0, depth);
    // As another job's long task does. The event thread continues.
    job.cluster.simulator.block_executor(0, ExecutorKind::kCompute, 8s);
    const Job ended = job.wait_for_end(0);
    EXPECT_TRUE(ended.outcome) << ended.error;
  }
}

TEST(JobProgressTest, WaitingForAThreadOfAnotherMemberIsNoSearchTime) {
  LargeJob job(create_large_job_scenario(3, 1), get_large_job_puzzle());
  job.submit_job(0, {.max_seconds = 4});
  ASSERT_EQ(job.wait_for_depth(0, kFaultDepth).progress.value().node_count, 3);
  job.cluster.simulator.block_executor(1, ExecutorKind::kCompute, 8s);
  const Job ended = job.wait_for_end(0);
  EXPECT_TRUE(ended.outcome) << ended.error;
}

TEST(JobProgressTest, TheTimeLimitEndsALongTaskOfAnotherMember) {
  LargeJob job(create_large_job_scenario(3, 1), get_large_job_puzzle());
  job.submit_job(0, {.max_seconds = 4});
  ASSERT_EQ(job.wait_for_depth(0, kFaultDepth).progress.value().node_count, 3);
  // Until its effect, a simulated task counts as waiting for a thread.
  job.cluster.simulator.slow_down_compute(1, 1'000'000);
  const Job ended = job.wait_for_end(0);
  EXPECT_THAT(ended.error, ::testing::HasSubstr("max_seconds"));
  EXPECT_LT(ended.progress.value().elapsed_seconds, 5.5);
}

TEST(JobProgressTest, ASuccessorInheritsTheSearchTimeWithoutTheWaits) {
  LargeJob job(create_large_job_scenario(3, 1), get_large_job_puzzle());
  job.submit_job(0, {.max_seconds = 4});
  const SearchProgress earlier = job.wait_for_depth(0, kFaultDepth).progress.value();
  const double earlier_seconds = earlier.elapsed_seconds;
  job.cluster.simulator.block_executor(0, ExecutorKind::kCompute, 8s);
  job.wait_for_depth(0, earlier.depth_histogram.size() + 5);
  job.cluster.simulator.crash_node(0);
  const Job resumed = job.wait_for_job(1, [](const Job& reply) {
    return reply.has_ended() || (reply.progress && !reply.progress->depth_histogram.empty());
  });
  EXPECT_GT(earlier_seconds, 0);
  EXPECT_GE(resumed.progress.value().elapsed_seconds, earlier_seconds);
  EXPECT_LT(resumed.progress.value().elapsed_seconds, 4);
  const Job ended = job.wait_for_end(1);
  EXPECT_TRUE(ended.outcome) << ended.error;
}

TEST(JobProgressTest, ASuccessorFailsAtTheTimeLimitOfTheWholeSearch) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
  scenario.options.message_latency = {80ms, 90ms, 0, 90ms};  // It counts as search time.
  LargeJob job(scenario, get_large_job_puzzle());
  job.submit_job(0, {.max_seconds = 8});
  const Job earlier = job.wait_for_job(0, [](const Job& reply) {
    return reply.has_ended() || (reply.progress && reply.progress->elapsed_seconds > 7);
  });
  ASSERT_FALSE(earlier.has_ended()) << earlier.error;
  job.cluster.simulator.crash_node(0);
  const Job ended = job.wait_for_end(1);
  EXPECT_THAT(ended.error, ::testing::HasSubstr("max_seconds"));
  EXPECT_LT(ended.progress.value().elapsed_seconds, 8.6);
}

TEST(JobProgressTest, SuspensionOfTheDriverIsNoSearchTime) {
  for (const std::size_t node_count : {1, 3}) {
    LargeJob job(create_large_job_scenario(node_count, 1), get_large_job_puzzle());
    job.submit_job(0, {.max_seconds = 4});
    job.wait_for_depth(0, kFaultDepth);
    Simulator& simulator = job.cluster.simulator;
    for (NodeId node_id = 0; node_id < node_count; ++node_id) simulator.pause_node(node_id);
    simulator.run_for(60s);
    for (NodeId node_id = 0; node_id < node_count; ++node_id) simulator.resume_node(node_id);
    const Job ended = job.wait_for_end(0);
    EXPECT_TRUE(ended.outcome) << ended.error;
  }
}

TEST(JobProgressTest, ADistributedSearchFailsAtItsTimeLimit) {
  LargeJob job(create_large_job_scenario(3, 1), get_large_job_puzzle());
  job.submit_job(0, {.force = true});
  const double max_seconds = job.wait_for_depth(0, kFaultDepth).progress.value().elapsed_seconds;
  job.wait_for_end(0);
  job.submit_job(0, {.force = true, .max_seconds = max_seconds});
  EXPECT_THAT(job.wait_for_end(0).error, ::testing::HasSubstr("max_seconds"));
}

TEST(JobProgressTest, PauseAfterALookaheadIsNoSearchTime) {
  for (const std::size_t depth : {20, 25, 30, 35}) {
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.tuning.min_lookahead_key_count = 1;
    LargeJob job(scenario, get_large_job_puzzle());
    const std::string paused_id = job.submit_job(0, {.force = true}, JobPriority::kLow);
    job.wait_for_depth(0, depth);
    for (NodeId node_id = 0; node_id < 3; ++node_id) job.submit_job(node_id, {.force = true});
    job.select_job(paused_id);
    job.wait_for_job(0, [](const Job& reply) { return reply.state == JobState::kQueued; });
    const auto is_running = [](const Job& reply) { return reply.state == JobState::kRunning; };
    const SearchProgress resumed = job.wait_for_job(0, is_running).progress.value();
    const Job advanced = job.wait_for_depth(0, resumed.depth_histogram.size() + 3);
    EXPECT_LT(advanced.progress.value().elapsed_seconds, resumed.elapsed_seconds + 10)
        << "depth=" << depth;
  }
}

}  // namespace
}  // namespace neroli::simulation
