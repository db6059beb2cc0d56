// Replays that read their sources in batches, and recoveries that repeat work instead of a replay.

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr std::size_t kLossDepth = 70;

Scenario create_scenario_without_checkpoints(std::size_t node_count) {
  Scenario scenario = create_large_job_scenario(node_count, 1);
  scenario.tuning.min_checkpoint_interval = 100h;
  scenario.tuning.min_repetition_saving = 0;
  return scenario;
}

// Six of the nine members are workers.
Scenario add_workers(Scenario scenario) {
  scenario.options.node_count = 9;
  scenario.options.worker_count = 6;
  return scenario;
}

// The parameter is true if the search converts to matrices.
class StreamedReplayTest : public ::testing::TestWithParam<bool> {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_scenario_without_checkpoints(5);
    scenario.tuning.run_memory_bytes = 20'000;
    scenario.tuning.has_small_bands = true;
    if (GetParam()) scenario.tuning.conversion_depth = 20;
    return scenario;
  }

  void verify_result(std::uint64_t recovery_count) {
    EXPECT_EQ(job_.verify_result(0).recoveries, recovery_count);
    EXPECT_EQ(job_.count_probes("engine.digest_mismatch"), 0);
    EXPECT_EQ(job_.count_probes("engine.restart_at_depth_zero"), 0);
    EXPECT_EQ(job_.count_probes("engine.assign_units") > 0, GetParam());
  }

  RunningJob job_{create_scenario(), kLossDepth};
};

TEST_P(StreamedReplayTest, LongReplayHasSeveralBatches) {
  job_.simulator.crash_node(3);
  verify_result(1);
  EXPECT_GT(job_.count_probes("engine.collect_later_batch"), 8);
}

TEST_P(StreamedReplayTest, SurvivesALossInALaterBatch) {
  job_.simulator.crash_node(3);
  ASSERT_TRUE(job_.simulator.run_until(
      [&] { return job_.count_probes("engine.collect_later_batch") > 5; }, 60s));
  job_.simulator.crash_node(1);
  verify_result(2);
}

INSTANTIATE_TEST_SUITE_P(Representations, StreamedReplayTest, ::testing::Bool());

TEST(CheapestResumptionTest, SearchWithoutACheckpointStartsAgainIfMostMembersAreLost) {
  for (const NodeId first_lost_id : {7, 2}) {
    SCOPED_TRACE(testing::Message() << "first_lost_id=" << first_lost_id);
    Scenario scenario = add_workers(create_scenario_without_checkpoints(9));
    // The driver searches alone until the others join, and those depths need no replay. With tasks
    // as long as the slowest message, they are few, so the loss costs over 2/3 of the work.
    scenario.options.work_duration = {5ms, 10ms, 0, 10ms};
    RunningJob job(scenario, kLossDepth);
    for (NodeId node_id = first_lost_id; node_id < 9; ++node_id) job.simulator.crash_node(node_id);
    ASSERT_LT(job.verify_result(0).timeline.at(0).depth, 10);
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), first_lost_id == 2 ? 1 : 0);
  }
}

TEST(CheapestResumptionTest, SearchReturnsToItsCheckpointIfTheSurvivorsHaveNoLogs) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.min_checkpoint_interval = 10ms;
  scenario.tuning.min_repetition_saving = 0;
  RunningJob job(scenario, kLossDepth);
  for (const NodeId node_id : {0, 1})
    job.simulator.block_executor(node_id, ExecutorKind::kFile, 8s);
  job.wait_for_depth(0, kLossDepth + 10);
  job.simulator.crash_node(2);
  job.verify_result(0);
  EXPECT_GT(job.count_probes("engine.repeat_instead_of_replay"), 0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(CheapestResumptionTest, DriverThatIsCutOffDoesNotStartAgain) {
  Scenario scenario = create_scenario_without_checkpoints(9);
  scenario.tuning.min_repetition_saving = 0;
  RunningJob job(scenario, kLossDepth);
  job.network.partition_nodes({0, 1});
  job.simulator.run_for(20s);
  job.network.heal_links();
  job.verify_result(4);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(LargeStepRecoveryTest, WaitsForTheOutputEntriesBehindASlowSync) {
  const auto count_expansions = [](std::uint64_t large_step_key_count) {
    Scenario scenario = create_large_job_scenario(5, 1);
    scenario.tuning.min_checkpoint_interval = 100h;
    scenario.tuning.large_step_key_count = large_step_key_count;
    RunningJob job(scenario, kLossDepth);
    job.simulator.block_executor(1, ExecutorKind::kFile, 500ms);
    job.wait_for_depth(0, kLossDepth + 10);
    job.simulator.crash_node(3);
    return job.verify_result(0).positions_expanded -
           get_large_job_puzzle().result.reachable_positions;
  };
  EXPECT_LT(3 * count_expansions(0), 2 * count_expansions(UINT64_MAX));
}

TEST(LargeStepRecoveryTest, ReplayOnAllMembersReadsEachStepsSourcesInTheRoundBefore) {
  Scenario scenario = create_scenario_without_checkpoints(5);
  scenario.tuning.conversion_depth = 20;
  scenario.tuning.has_small_bands = true;
  scenario.tuning.min_cut_key_count = 1;
  scenario.tuning.run_memory_bytes = 20'000;
  scenario.tuning.large_step_key_count = 0;
  RunningJob job(scenario, kLossDepth);
  job.simulator.crash_node(3);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.pipeline_sources") > 150; }, 60s));
  job.simulator.crash_node(1);
  EXPECT_EQ(job.verify_result(0).recoveries, 2);
  EXPECT_EQ(job.count_probes("engine.collect_later_batch"), 0);
  EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
}

TEST(LargeStepRecoveryTest, CheckpointAfterTheReplayIsASeed) {
  Scenario scenario = create_scenario_without_checkpoints(5);
  scenario.tuning.conversion_depth = 3;
  scenario.tuning.has_small_bands = true;
  scenario.tuning.min_cut_key_count = 1;
  scenario.tuning.large_step_key_count = 0;
  RunningJob job(scenario, kLossDepth);
  job.simulator.crash_node(3);
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.postpone_checkpoint"), 1);
  EXPECT_EQ(job.count_probes("engine.seed_snapshot"), 4);
  EXPECT_EQ(job.count_probes("engine.checkpoint_confirmed"), 4);
}

}  // namespace
}  // namespace neroli::simulation
