#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr std::size_t kUnequalNodeCount = 6;
constexpr std::uint64_t kSlowNodeDepth = 25;
// The depth in which the fault starts, two to detect it, one to offer and one to move the ranges.
constexpr std::uint64_t kSlowDepthCount = 5;
constexpr std::uint64_t kLastWideDepth = 75;

// Returns the timeline of a job whose node `slow_id` slows down by `factor` after kSlowNodeDepth.
std::vector<DepthTiming> run_job(NodeId slow_id, std::uint32_t factor) {
  // Every task takes equally long, so many small ones make the time follow the load.
  Scenario scenario;
  scenario.options = {.node_count = kUnequalNodeCount,
                      .max_thread_count = 1,
                      .message_latency = {1us, 2us, 0, 2us},
                      .work_duration = {50us, 60us, 0, 60us}};
  scenario.tuning.positions_per_thread = 50;
  scenario.tuning.min_task_key_count = 50;
  scenario.tuning.max_task_key_count = 200;
  const SolvedPuzzle& puzzle = get_workload("small-wide-board");
  LargeJob job(scenario, puzzle);
  job.submit_job(0);
  job.wait_for_depth(0, kSlowNodeDepth);
  job.cluster.simulator.slow_down_node(slow_id, factor);
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.result, puzzle.result);
  EXPECT_EQ(outcome.statistics.recoveries, 0);
  return outcome.statistics.timeline;
}

double sum_seconds(const std::vector<DepthTiming>& timeline, std::uint64_t first_depth,
                   std::uint64_t last_depth) {
  double seconds = 0;
  for (const DepthTiming& timing : timeline) {
    if (timing.depth >= first_depth && timing.depth <= last_depth)
      seconds += timing.elapsed_seconds;
  }
  return seconds;
}

TEST(SlowNodeTest, NodeAtATenthOfItsSpeedLosesItsWork) {
  const std::vector<DepthTiming> normal_timeline = run_job(0, 1);
  for (const NodeId slow_id : {0, 3}) {
    SCOPED_TRACE(testing::Message() << "slow_id=" << slow_id);
    const std::vector<DepthTiming> timeline = run_job(slow_id, 10);
    const auto compute_slowdown = [&](std::uint64_t first_depth, std::uint64_t last_depth) {
      return sum_seconds(timeline, first_depth, last_depth) /
             sum_seconds(normal_timeline, first_depth, last_depth);
    };
    std::uint64_t slow_depth = kSlowNodeDepth;
    while (slow_depth < kLastWideDepth && compute_slowdown(slow_depth, slow_depth) < 2)
      ++slow_depth;
    const std::uint64_t relieved_depth = slow_depth + kSlowDepthCount;
    ASSERT_LT(relieved_depth, kLastWideDepth - 20);
    EXPECT_GT(compute_slowdown(slow_depth, relieved_depth - 1), 4);
    EXPECT_LT(compute_slowdown(relieved_depth, relieved_depth + 4), 2.5);
    EXPECT_LT(compute_slowdown(relieved_depth, kLastWideDepth), 2);
  }
}

}  // namespace
}  // namespace neroli::simulation
