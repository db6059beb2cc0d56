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
