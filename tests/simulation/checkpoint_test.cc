// When a search makes checkpoints, and where their copies go.

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"
#include "tests/simulation/retirement.h"

namespace neroli::simulation {
namespace {

constexpr std::size_t kWideMemberCount = 64;

double compute_repeated_share(const SearchStatistics& statistics) {
  const auto position_count =
      static_cast<double>(get_large_job_puzzle().result.reachable_positions);
  return (static_cast<double>(statistics.positions_expanded) / position_count) - 1;
}

// The job's depths take a few seconds in all.
Scenario create_short_wide_scenario() {
  Scenario scenario = create_large_job_scenario(kWideMemberCount, /*seed=*/1);
  scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
  scenario.tuning.min_checkpoint_interval = 100ms;
  return scenario;
}

TEST(WideCheckpointTest, ShortSearchCopiesNothingWhileItIsWide) {
  RunningJob job(create_short_wide_scenario(), /*depth=*/45);
  ASSERT_EQ(job.wait_for_depth(0, /*depth=*/75).progress.value().node_count, kWideMemberCount);
  EXPECT_EQ(job.count_probes("engine.checkpoint_confirmed"), 0);
  EXPECT_EQ(job.count_probes("engine.copy_trace_entry"), 0);
  job.verify_result(0);
}

TEST(WideCheckpointTest, RetirementOfOneMemberCausesNoCheckpoint) {
  RunningJob job(create_short_wide_scenario(), /*depth=*/45);
  retire_node(job, 20);
  job.wait_for_depth(0, /*depth=*/75);
  EXPECT_EQ(job.count_probes("engine.checkpoint_confirmed"), 0);
  job.simulator.power_off_node(30);
  EXPECT_LT(compute_repeated_share(job.verify_result(0)), 0.1);
}

TEST(WideCheckpointTest, FirstFailureCausesNoExpensiveCheckpoint) {
  constexpr std::size_t kLossDepth = 60;
  Scenario scenario = create_long_job_scenario(/*node_count=*/9, /*seed=*/1);
  scenario.tuning.significant_share_divisor = 4;
  scenario.tuning.conversion_depth = 40;
  scenario.tuning.byte_cost = 1'000'000;
  RunningJob job(scenario, kLossDepth);
  job.simulator.power_off_node(4);
  job.wait_for_depth(0, kLossDepth + 20);
  ASSERT_EQ(job.count_probes("engine.recovery"), 1);
  EXPECT_EQ(job.count_probes("engine.checkpoint_confirmed"), 0);
  job.simulator.power_off_node(6);
  EXPECT_LT(compute_repeated_share(job.verify_result(0)), 0.5);
}

TEST(CopyPlacementFaultTest, LossOfAdjacentMachinesNeedsNoOutputEntryBeforeTheCheckpoint) {
  Scenario scenario = create_long_job_scenario(/*node_count=*/9, /*seed=*/1);
  scenario.tuning.max_old_output_bytes = 0;
  RunningJob job(scenario);
  job.wait_for_depth(0, /*depth=*/60);
  ASSERT_GT(job.count_probes("engine.remove_old_outputs"), 0);
  for (const NodeId node_id : {4, 5, 6}) job.simulator.power_off_node(node_id);
  EXPECT_LT(compute_repeated_share(job.verify_result(0)), 0.2);
}

// Node 8 holds the copies of node 4. The steps before the conversion then have no sources.
TEST(CopyPlacementFaultTest, ReplayWithoutSourcesUsesAllMembers) {
  constexpr std::size_t kLossDepth = 75;
  Scenario scenario = create_long_job_scenario(/*node_count=*/9, /*seed=*/1);
  scenario.tuning.max_old_output_bytes = 0;
  scenario.tuning.max_task_key_count = scenario.tuning.min_task_key_count;
  scenario.tuning.conversion_depth = 55;
  RunningJob job(scenario, kLossDepth);
  const Duration loss_time = job.simulator.get_time();
  for (const NodeId node_id : {4, 8}) job.simulator.power_off_node(node_id);
  job.wait_for_depth(0, kLossDepth + 3);
  EXPECT_LT(job.simulator.get_time() - loss_time, 2 * loss_time);
  job.verify_result(0);
}

}  // namespace
}  // namespace neroli::simulation
