// Faults in searches that barely fit their disks. Durations are simulated time.

#include <gmock/gmock.h>

#include <optional>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// The parameter is conversion_depth.
class ShortDiskTest : public ::testing::TestWithParam<std::optional<std::uint64_t>> {
 protected:
  static Scenario create_scenario(std::size_t machine_count, std::uint64_t run_memory_bytes,
                                  std::uint64_t seed = 1) {
    Scenario scenario = create_long_job_scenario(machine_count, seed);
    scenario.tuning.run_memory_bytes = run_memory_bytes;
    scenario.tuning.max_frame_size = 256;
    scenario.tuning.conversion_depth = GetParam();
    return scenario;
  }

  // The writes of the scenario's small batches would otherwise queue up for dozens of depths.
  static void speed_up_disks(RunningJob& job) {
    constexpr std::uint32_t kFactor = 100;
    job.simulator.get_options().work_duration = {1ms, 2ms, 0, 2ms};
    for (NodeId node_id = 0; node_id < job.cluster.get_node_count(); ++node_id)
      job.simulator.slow_down_compute(node_id, kFactor);
  }

  static void limit_node_disks(RunningJob& job, std::uint64_t capacity_bytes) {
    for (NodeId node_id = 0; node_id < job.cluster.get_node_count(); ++node_id)
      job.simulator.get_disk(node_id).set_capacity(capacity_bytes);
  }

  static void pause_two_nodes(RunningJob& job, std::size_t depth) {
    job.wait_for_depth(0, depth);
    for (const NodeId node_id : {1, 2}) job.simulator.pause_node(node_id);
    job.simulator.run_for(45s);
    for (const NodeId node_id : {1, 2}) job.simulator.resume_node(node_id);
  }

  static void crash_node_after_shortage(RunningJob& job) {
    job.wait_for_depth(0, 50);
    for (NodeId node_id = 0; node_id < 3; ++node_id) {
      Disk& disk = job.simulator.get_disk(node_id);
      const std::uint64_t release_count = job.count_probes("engine.release_space_for_spills");
      // Another program leaves little space, until the node has removed its output entries.
      ASSERT_TRUE(job.simulator.run_until(
          [&] {
            disk.set_capacity(disk.get_used_bytes() * 9 / 8);
            return job.count_probes("engine.release_space_for_spills") > release_count;
          },
          5min));
      disk.set_capacity(Disk::kUnlimitedCapacity);
    }
    job.wait_for_depth(0, 110);
    job.simulator.crash_node(2);
  }
};

// The search fits in the memory of five nodes. Three of them must spill, and their disks are full.
TEST_P(ShortDiskTest, PauseOfTwoNodesDoesNotFailTheJob) {
  std::uint64_t start_count = 0;
  for (const std::size_t depth : {0, 35, 50, 65}) {
    SCOPED_TRACE(testing::Message() << "depth=" << depth);
    RunningJob job(create_scenario(5, 24'000), 1);
    speed_up_disks(job);
    limit_node_disks(job, 2000);
    if (depth == 0) {
      ASSERT_EQ(job.verify_result(0).recoveries, 0) << "without a pause";
      continue;
    }
    pause_two_nodes(job, depth);
    job.verify_result(0);
    start_count += job.count_probes("engine.start_again_with_empty_disks");
  }
  EXPECT_GT(start_count, 0);
}

TEST_P(ShortDiskTest, WorkersRunTheSearchOfNodesWhoseDisksAreFull) {
  for (const std::size_t worker_count : {1, 3}) {
    SCOPED_TRACE(testing::Message() << "worker_count=" << worker_count);
    Scenario scenario = create_scenario(3 + worker_count, 3000);
    scenario.options.worker_count = worker_count;
    RunningJob job(scenario);
    limit_node_disks(job, 0);
    ASSERT_TRUE(job.simulator.run_until(
        [&] { return job.count_probes("engine.drive_with_full_disk") > 0; }, 5min));
    job.wait_for_depth(0, kFaultDepth + 20);
    if (worker_count > 1) job.simulator.restart_node(3);
    job.verify_result(0);
    EXPECT_EQ(job.count_probes("engine.wait_for_capacity"), 0);
  }
}

TEST_P(ShortDiskTest, WorkerStartsTheSearchOfNodesThatAreFullBeforeItSpreads) {
  for (const std::size_t node_count : {1, 3, 5}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    Scenario scenario = create_scenario(node_count + 2, 1);
    scenario.options.worker_count = 2;
    scenario.tuning.positions_per_thread = 100;
    LargeJob job(scenario, get_large_job_puzzle());
    for (NodeId node_id = 0; node_id < node_count; ++node_id)
      job.cluster.simulator.get_disk(node_id).set_capacity(0);
    job.submit_job(0);
    const Job ended = job.wait_for_end(0);
    ASSERT_EQ(ended.error, "");
    EXPECT_EQ(ended.outcome.value().result, get_large_job_puzzle().result);
  }
}

TEST_P(ShortDiskTest, NodeWhoseDiskFillsAtOnceReturnsWithFewerRanges) {
  RunningJob job(create_scenario(3, 3000), 45);
  speed_up_disks(job);
  Disk& disk = job.simulator.get_disk(1);
  disk.set_capacity(0);
  ASSERT_TRUE(
      job.simulator.run_until([&] { return job.count_probes("engine.disk_failure") > 0; }, 5min));
  disk.set_capacity(disk.get_used_bytes() + 20'000);
  const auto has_node_count = [](std::size_t node_count) {
    return [=](const Job& shown) {
      return shown.has_ended() || (shown.progress && shown.progress->node_count == node_count);
    };
  };
  job.wait_for_job(0, has_node_count(2));
  EXPECT_FALSE(job.wait_for_job(0, has_node_count(3)).has_ended());
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
}

TEST_P(ShortDiskTest, FullNodeKeepsItsRangesIfTheOthersHaveNoRoom) {
  RunningJob job(create_scenario(5, 1), 45);
  limit_node_disks(job, 0);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.wait_for_capacity") > 0; }, 5min));
  EXPECT_EQ(job.count_probes("engine.disk_failure"), 1);
  limit_node_disks(job, Disk::kUnlimitedCapacity);
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
}

TEST_P(ShortDiskTest, LossAfterAShortageRepeatsLittleWork) {
  RunningJob job(create_scenario(3, 1), 1);
  speed_up_disks(job);
  ASSERT_NO_FATAL_FAILURE(crash_node_after_shortage(job));
  EXPECT_LT(job.verify_result(0).positions_expanded,
            get_large_job_puzzle().result.reachable_positions * 13 / 10);
}

TEST_P(ShortDiskTest, SecondBriefShortageDoesNotDiscardTheSearch) {
  RunningJob job(create_scenario(3, 1), 15);
  const auto fill_disks_briefly = [&] {
    const std::uint64_t wait_count = job.count_probes("engine.wait_for_capacity");
    // The driver's disk fills last, so that the same node decides both times.
    for (const NodeId node_id : {1, 2}) job.simulator.get_disk(node_id).set_capacity(0);
    job.wait_for_job(
        0, [](const Job& shown) { return shown.progress && shown.progress->node_count == 1; });
    limit_node_disks(job, 0);
    ASSERT_TRUE(job.simulator.run_until(
        [&] { return job.count_probes("engine.wait_for_capacity") > wait_count; }, 5min));
    limit_node_disks(job, Disk::kUnlimitedCapacity);
  };
  fill_disks_briefly();
  job.wait_for_depth(0, 40);
  job.simulator.pause_node(2);
  job.simulator.run_for(5s);
  job.simulator.resume_node(2);
  job.wait_for_depth(0, 80);
  fill_disks_briefly();
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.start_again_with_empty_disks"), 0);
}

TEST_P(ShortDiskTest, JobThatFitsOnNoDisksFailsAlthoughEachOfItsSearchesLosesANode) {
  RunningJob job(create_scenario(3, 6000), 1);
  limit_node_disks(job, 0);
  const auto count_starts = [&] { return job.count_probes("engine.start_again_with_empty_disks"); };
  for (std::uint64_t count = 0; count < 6 && !job.wait_for_depth(0, 0).has_ended(); ++count) {
    job.simulator.run_for(2s);
    job.simulator.restart_node(2);
    job.wait_for_job(0,
                     [&](const Job& shown) { return shown.has_ended() || count_starts() > count; });
  }
  EXPECT_THAT(job.wait_for_depth(0, 0).error, ::testing::HasSubstr("nodes cannot store"));
  EXPECT_EQ(count_starts(), 3);
}

TEST_P(ShortDiskTest, NodesReturnToASearchThatAWorkerHasTakenOver) {
  Scenario scenario = create_scenario(4, 1);
  scenario.options.worker_count = 1;
  RunningJob job(scenario);
  // The search then outlasts the retry delay.
  for (NodeId node_id = 0; node_id < 4; ++node_id) job.simulator.slow_down_compute(node_id, 3);
  limit_node_disks(job, 0);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.drive_with_full_disk") > 0; }, 5min));
  limit_node_disks(job, Disk::kUnlimitedCapacity);
  job.simulator.run_for(10s);
  const std::uint64_t recovery_count = job.count_probes("engine.recovery");
  const Job widened = job.wait_for_job(0, [](const Job& shown) {
    return shown.has_ended() || (shown.progress && shown.progress->node_count == 4);
  });
  EXPECT_FALSE(widened.has_ended());
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.recovery"), recovery_count);
}

INSTANTIATE_TEST_SUITE_P(Representations, ShortDiskTest, ::testing::Values(std::nullopt, 20));

// Each write takes 100 to 200 ms, as in the other long scenarios.
using SlowShortDiskTest = ShortDiskTest;

TEST_P(SlowShortDiskTest, PauseOfTwoNodesDoesNotFailTheJob) {
  // The runs of queued writes would fail about one seed in eight.
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    RunningJob job(create_scenario(5, 24'000, seed), 1);
    limit_node_disks(job, 2000);
    pause_two_nodes(job, /*depth=*/35);
    ASSERT_EQ(job.wait_for_end(0).error, "") << "seed=" << seed;
    job.verify_result(0);
  }
}

TEST_P(SlowShortDiskTest, LossAfterAShortageRepeatsLittleWork) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    RunningJob job(create_scenario(3, 1, seed), 1);
    ASSERT_NO_FATAL_FAILURE(crash_node_after_shortage(job));
    EXPECT_LT(job.verify_result(0).positions_expanded,
              get_large_job_puzzle().result.reachable_positions * 13 / 10)
        << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Matrices, SlowShortDiskTest, ::testing::Values(20));

}  // namespace
}  // namespace neroli::simulation
