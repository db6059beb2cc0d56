// How much work a fault or a planned stop repeats. Durations are simulated time.

#include <gtest/gtest.h>

#include "engine/exchange/attempt_frame.h"
#include "engine/log/search_log.h"
#include "engine/protocol/routed_run.h"
#include "engine/protocol/run_checksum.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr std::size_t kLateDepth = 110;
constexpr std::size_t kConversionDepth = 100;

// Node 2 lacks the memory for the matrices that the driver chooses at kConversionDepth. It has no
// less than the driver, so the limit counts as the search's.
Scenario create_fallback_scenario() {
  Scenario scenario = create_long_job_scenario(9, 1);
  scenario.tuning.conversion_depth = kConversionDepth;
  scenario.memory_capacities = {{0, 64 << 10}, {2, 64 << 10}};
  return scenario;
}

// Each step has several tasks, so that the simulated file thread keeps up with the steps.
Scenario create_matrix_scenario(std::size_t node_count) {
  Scenario scenario = create_long_job_scenario(node_count, 1);
  scenario.tuning.min_task_key_count = 1;
  scenario.tuning.max_task_key_count = 4;
  scenario.tuning.conversion_depth = 5;
  return scenario;
}

double get_repeated_share(const SearchStatistics& statistics) {
  return static_cast<double>(statistics.positions_expanded) /
             static_cast<double>(get_large_job_puzzle().result.reachable_positions) -
         1;
}

// Stops each node as soon as it has handed its work over.
void stop_nodes(RunningJob& job, const std::vector<NodeId>& node_ids) {
  for (const NodeId node_id : node_ids) {
    job.cluster.get_service(node_id).hand_over_searches([&job, node_id] {
      job.simulator.schedule_action({}, [&job, node_id] { job.simulator.crash_node(node_id); });
    });
  }
  const auto is_running = [&](NodeId node_id) { return job.simulator.is_running(node_id); };
  ASSERT_TRUE(
      job.simulator.run_until([&] { return std::ranges::none_of(node_ids, is_running); }, 60s));
}

void cut_all_power(RunningJob& job) {
  for (NodeId node_id = 0; node_id < job.cluster.get_node_count(); ++node_id)
    job.simulator.power_off_node(node_id);
}

void restart_all_nodes(RunningJob& job) {
  cut_all_power(job);
  for (NodeId node_id = 0; node_id < job.cluster.get_node_count(); ++node_id)
    job.simulator.start_node(node_id);
}

TEST(ReplayTest, OneLostNodeRepeatsAboutItsOwnWorkAndIdlesNoOther) {
  RunningJob job(create_large_job_scenario(72, 1), 60);
  job.simulator.power_off_node(20);
  EXPECT_EQ(job.wait_for_depth(0, 66).progress.value().node_count, 71);
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_EQ(statistics.recoveries, 1);
  EXPECT_GT(get_repeated_share(statistics), 0);
  EXPECT_LT(get_repeated_share(statistics), 0.05);
}

TEST(ReplayTest, CheckpointsAreASmallPartOfAFaultFreeSearchsTraffic) {
  RunningJob job(create_long_job_scenario(9, 1));
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_GT(job.count_probes("engine.checkpoint_confirmed"), 0);
  EXPECT_LT(statistics.checkpoint_bytes_sent, statistics.bytes_sent / 10);
}

TEST(ReplayTest, FullDisksCostOnlyTheWorkOfTheirNodes) {
  RunningJob job(create_long_job_scenario(5, 1));
  job.simulator.get_disk(1).set_capacity(0);
  job.simulator.get_disk(2).set_capacity(0);
  job.wait_for_depth(0, kLateDepth);
  job.simulator.crash_node(4);
  EXPECT_LT(get_repeated_share(job.verify_result(0)), 0.7);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(ReplayTest, CheckpointIsCopiedPastFullDisks) {
  RunningJob job(create_long_job_scenario(5, 1));
  // Node 3 is the first receiver of node 1.
  for (const NodeId node_id : {1, 3}) job.simulator.get_disk(node_id).set_capacity(0);
  job.wait_for_depth(0, kLateDepth);
  for (const NodeId node_id : {1, 3}) job.simulator.crash_node(node_id);
  EXPECT_LT(get_repeated_share(job.verify_result(0)), 0.15);
  EXPECT_GT(job.count_probes("engine.copy_refused"), 0);
}

TEST(ReplayTest, CheckpointWithoutCopiesIsNotConfirmed) {
  RunningJob job(create_long_job_scenario(5, 1));
  for (NodeId node_id = 0; node_id < 5; ++node_id) job.simulator.get_disk(node_id).set_capacity(0);
  // The copies of a pending checkpoint can be complete already.
  job.wait_for_depth(0, kFaultDepth + 5);
  const std::uint64_t confirmed_count = job.count_probes("engine.checkpoint_confirmed");
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.checkpoint_confirmed"), confirmed_count);
}

TEST(ReplayTest, FullLogIsReplacedByACheckpoint) {
  RunningJob job(create_long_job_scenario(5, 1));
  for (NodeId node_id = 0; node_id < 5; ++node_id) {
    Disk& disk = job.simulator.get_disk(node_id);
    disk.set_capacity(disk.get_used_bytes() + 40'000);
  }
  job.wait_for_depth(0, kLateDepth);
  EXPECT_GT(job.count_probes("engine.checkpoint_confirmed"), 0);
  job.simulator.crash_node(4);
  EXPECT_LT(get_repeated_share(job.verify_result(0)), 0.1);
}

TEST(ReplayTest, NodeWhoseLogTakesTheSpaceForItsSpillsStaysInTheSearch) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 2500;
  scenario.tuning.max_frame_size = 256;
  // Writes to the log are queued when the spill fails, but for less than an invitation's wait.
  scenario.options.work_duration = {1ms, 2ms, 0, 2ms};
  RunningJob job(scenario, 100);
  Disk& disk = job.simulator.get_disk(1);
  // The disk fills at once, so the node cannot give its ranges up first.
  disk.set_capacity(disk.get_used_bytes());
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.release_space_for_spills") > 0; }, 1h));
  const std::size_t depth = job.wait_for_depth(0, 0).progress.value().depth_histogram.size();
  EXPECT_EQ(job.wait_for_depth(0, depth + 2).progress.value().node_count, 3);
  EXPECT_LE(job.verify_result(0).recoveries, 1);
  EXPECT_EQ(job.count_probes("engine.release_space_for_spills"), 1);
}

TEST(ReplayTest, DisksThatAreWipedInTurnDoNotRestartTheSearch) {
  RunningJob job(create_long_job_scenario(3, 1));
  for (NodeId node_id = 0; node_id < 3; ++node_id) {
    job.wait_for_depth((node_id + 1) % 3, 60 + 20 * node_id);
    job.simulator.crash_node(node_id);
    job.simulator.get_disk(node_id).restore_snapshot({});
    job.simulator.start_node(node_id);
  }
  const double repeated_share = get_repeated_share(job.verify_result(0));
  EXPECT_GT(repeated_share, 0);
  EXPECT_LT(repeated_share, 0.4);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(ReplayTest, WipesThatInterruptEveryReplayDoNotRestartTheSearch) {
  RunningJob job(create_long_job_scenario(9, 1), 60);
  for (NodeId node_id = 1; node_id < 9; ++node_id) {
    job.simulator.crash_node(node_id);
    job.simulator.get_disk(node_id).restore_snapshot({});
    job.simulator.run_for(100ms);
    job.simulator.start_node(node_id);
    job.simulator.run_for(4s);
  }
  EXPECT_LT(get_repeated_share(job.verify_result(0)), 0.4);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(ReplayTest, StepThatTakesLongerThanTheIntervalOfTheWipesEnds) {
  Scenario scenario = create_long_job_scenario(9, 1);
  scenario.tuning.min_task_key_count = 1;
  scenario.tuning.max_task_key_count = 2;
  RunningJob job(scenario, 40);
  const Duration start_time = job.simulator.get_time();
  job.wait_for_depth(0, 44);
  const Duration step_time = (job.simulator.get_time() - start_time) / 4;
  for (NodeId count = 0; job.wait_for_depth(0, 0).progress.value().depth_histogram.size() < 48;
       ++count) {
    ASSERT_LT(count, 40);
    const NodeId node_id = 1 + count % 8;
    job.simulator.crash_node(node_id);
    job.simulator.get_disk(node_id).restore_snapshot({});
    job.simulator.run_for(100ms);
    job.simulator.start_node(node_id);
    job.simulator.run_for(2 * step_time / 3);
  }
  job.verify_result(0);
  EXPECT_GT(job.count_probes("engine.reuse_cached_tasks"), 0);
  EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(ReplayTest, SoleMemberResumesFromItsCopyAlthoughItsHolderWasWipedBefore) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.positions_per_thread = 10'000;
  scenario.tuning.solo_snapshot_interval = 2s;
  scenario.tuning.min_task_key_count = 4;
  RunningJob job(scenario, 90);
  ASSERT_EQ(job.count_probes("engine.join"), 0);
  for (const NodeId node_id : {1, 0}) {
    job.simulator.crash_node(node_id);
    job.simulator.get_disk(node_id).restore_snapshot({});
    job.simulator.run_for(100ms);
    job.simulator.start_node(node_id);
    job.simulator.run_for(1500ms);
  }
  EXPECT_EQ(job.verify_result(2).recoveries, 1);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(ReplayTest, ConversionThatFailuresInterruptTwiceIsAbandoned) {
  Scenario scenario = create_long_job_scenario(5, 1);
  scenario.tuning.conversion_depth = 60;
  RunningJob job(scenario);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.convert_representation") == 5; }, 1h));
  job.simulator.crash_node(4);
  ASSERT_TRUE(job.simulator.run_until([&] { return job.count_probes("engine.recovery") > 0; }, 1h));
  job.simulator.run_for(100ms);
  job.simulator.crash_node(3);
  EXPECT_EQ(job.verify_result(0).representation, RepresentationKind::kPositions);
  EXPECT_GT(job.count_probes("engine.abandon_conversion"), 0);
  EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(ReplayTest, SearchEndsAlthoughDisksAreWipedFasterThanTheFirstReplay) {
  RunningJob job(create_long_job_scenario(9, 1), 60);
  for (NodeId count = 0; !job.wait_for_depth(0, 0).has_ended(); ++count) {
    ASSERT_LT(count, 60);
    const NodeId node_id = 1 + count % 8;
    job.simulator.crash_node(node_id);
    job.simulator.get_disk(node_id).restore_snapshot({});
    job.simulator.run_for(100ms);
    job.simulator.start_node(node_id);
    job.simulator.run_for(10s);
  }
  job.verify_result(0);
}

TEST(ReplayTest, TotalPowerLossRepeatsAndCountsOnlyTheLastSeconds) {
  RunningJob job(create_long_job_scenario(9, 1), 60);
  job.simulator.run_for(15s);
  restart_all_nodes(job);
  EXPECT_GT(job.wait_for_depth(0, 0).progress.value().depth_histogram.size(), 60);
  const double repeated_share = get_repeated_share(job.verify_result(0));
  EXPECT_GT(repeated_share, 0);
  EXPECT_LT(repeated_share, 0.15);
}

TEST(ReplayTest, LostBandsAreRestoredFromTheCopyOfTheirSeed) {
  RunningJob job(create_matrix_scenario(5), kLateDepth);
  job.simulator.crash_node(4);
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_EQ(statistics.recoveries, 1);
  EXPECT_LT(get_repeated_share(statistics), 0.1);
  EXPECT_GT(job.count_probes("engine.replay_seed"), 0);
}

TEST(ReplayTest, MatricesResumeFromSeedsAfterATotalPowerLoss) {
  for (const std::size_t node_count : {1, 5}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    Scenario scenario = create_matrix_scenario(node_count);
    scenario.tuning.solo_snapshot_interval = 2s;
    scenario.tuning.max_trace_interval = 1;  // The seed's step then writes a trace entry.
    RunningJob job(scenario, 60);
    restart_all_nodes(job);
    job.verify_result(0);
    EXPECT_GT(job.count_probes("engine.replay_seed"), 0);
    EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
  }
}

TEST(ReplayTest, SnapshotWhoseSyncFailsDoesNotReplaceADurableOne) {
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.tuning.solo_snapshot_interval = 2s;
  RunningJob job(scenario, 50);
  Disk& disk = job.simulator.get_disk(0);
  disk.set_sync_failing(true);
  const DiskSnapshot earlier_files = disk.take_snapshot();
  job.wait_for_depth(0, 75);
  job.simulator.crash_node(0);
  for (const auto& [name, contents] : disk.take_snapshot()) {
    if (!earlier_files.contains(name)) disk.zero_file(name);
  }
  job.simulator.start_node(0);
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(ReplayTest, RestartOfAllNodesCopiesNoStoredEntryAgain) {
  const auto count_copied_trace_entries = [](const std::vector<std::size_t>& restart_depths) {
    RunningJob job(create_long_job_scenario(9, 1));
    for (const std::size_t depth : restart_depths) {
      job.wait_for_depth(0, depth);
      restart_all_nodes(job);
    }
    // A power loss can also corrupt an unsynced entry.
    const std::uint64_t recovery_count = job.verify_result(0).recoveries;
    const std::uint64_t corruption_count = job.count_probes("engine.recover_from_corruption");
    EXPECT_EQ(recovery_count, restart_depths.size() + corruption_count);
    EXPECT_LE(corruption_count, job.count_probes("engine.damaged_log_entry"));
    EXPECT_LE(corruption_count, restart_depths.size() / 2);
    return job.count_probes("engine.copy_trace_entry");
  };
  // The last seconds before each power loss are repeated.
  EXPECT_LT(count_copied_trace_entries({50, 70}), 3 * count_copied_trace_entries({}) / 2);
}

TEST(ReplayTest, FallbackToPositionsCountsAsARecovery) {
  RunningJob job(create_fallback_scenario());
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.fall_back_to_positions"), 1);
  EXPECT_GT(get_repeated_share(statistics), 0);
  EXPECT_EQ(statistics.recoveries, 1);
}

TEST(ReplayTest, FallbackToPositionsSurvivesATotalPowerLoss) {
  // The slow writes of this scenario space the snapshots by about 31 depths.
  constexpr std::size_t kMaxLostDepthCount = 35;
  for (const std::size_t depth : {45, 55, 65}) {
    SCOPED_TRACE(testing::Message() << "depth=" << depth);
    RunningJob job(create_fallback_scenario());
    ASSERT_TRUE(job.simulator.run_until(
        [&] { return job.count_probes("engine.fall_back_to_positions") > 0; }, 1h));
    job.simulator.run_for(1s);
    job.wait_for_depth(0, depth);
    restart_all_nodes(job);
    EXPECT_GT(job.wait_for_depth(0, 0).progress.value().depth_histogram.size(),
              depth - kMaxLostDepthCount);
    job.verify_result(0);
    EXPECT_EQ(job.count_probes("engine.fall_back_to_positions"), 1);
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
  }
}

// The snapshots before the fallback are deeper, but must not delay or replace the new ones.
TEST(ReplayTest, FallbackToPositionsSavesASnapshotWithinTwoIntervals) {
  const Scenario scenario = create_fallback_scenario();
  RunningJob job(scenario);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.fall_back_to_positions") > 0; }, 1h));
  const auto get_depth = [&] {
    return job.wait_for_depth(0, 0).progress.value().depth_histogram.size();
  };
  job.simulator.run_for(scenario.tuning.snapshot_interval);
  const std::size_t min_depth = get_depth();
  job.simulator.run_for(scenario.tuning.snapshot_interval);
  const std::size_t max_depth = get_depth() + 1;
  restart_all_nodes(job);
  const std::size_t resumed_depth = get_depth();
  EXPECT_GE(resumed_depth, min_depth);
  EXPECT_LE(resumed_depth, max_depth) << "the search has resumed from before the fallback";
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.fall_back_to_positions"), 1);
}

TEST(ReplayTest, DriverWaitsForTheNodesThatStartLaterAfterAPowerLoss) {
  RunningJob job(create_long_job_scenario(9, 1), kLateDepth);
  cut_all_power(job);
  for (const NodeId node_id : {0, 1, 2, 4, 5, 6}) job.simulator.start_node(node_id);
  job.simulator.run_for(15s);
  // They hold both copies of a part of the checkpoint.
  for (const NodeId node_id : {3, 7, 8}) job.simulator.start_node(node_id);
  EXPECT_LT(get_repeated_share(job.verify_result(0)), 0.15);
  EXPECT_GT(job.count_probes("engine.wait_for_holders"), 0);
}

TEST(ReplayTest, DriverWaitsForASilentNodeWhoseLossWouldCostManyDepths) {
  RunningJob job(create_long_job_scenario(5, 1), 10);
  // Neither a checkpoint nor an output entry is written from now on.
  for (NodeId node_id = 0; node_id < 5; ++node_id) {
    Disk& disk = job.simulator.get_disk(node_id);
    disk.set_capacity(disk.get_used_bytes());
  }
  job.wait_for_depth(0, kLateDepth);
  job.simulator.pause_node(2);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.wait_for_holders") > 0; }, 10s));
  job.simulator.run_for(1s);
  job.simulator.resume_node(2);
  for (NodeId node_id = 0; node_id < 5; ++node_id)
    job.simulator.get_disk(node_id).set_capacity(Disk::kUnlimitedCapacity);
  EXPECT_LT(get_repeated_share(job.verify_result(0)), 0.1);
}

TEST(ReplayTest, BurstOfCrashesCostsTwoRecoveries) {
  Scenario scenario = create_large_job_scenario(100, 1);
  scenario.options.work_duration = {5ms, 10ms, 0, 10ms};
  RunningJob job(scenario, 50);
  for (NodeId index = 1; index <= 30; ++index) {
    job.simulator.crash_node(index * 37 % 100);
    job.simulator.run_for(7000ms / 30);
  }
  EXPECT_LE(job.verify_result(0).recoveries, 2);
}

TEST(ReplayTest, PausedHolderDelaysTheTraceOnlyOnce) {
  LargeJob job(create_large_job_scenario(24, 1), get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  job.submit_job(0);
  job.wait_for_depth(0, 70);
  const auto count_queries = [] { return get_probe_counts()["engine.trace_across_nodes"]; };
  const std::uint64_t query_count = count_queries();
  ASSERT_TRUE(simulator.run_until([&] { return count_queries() > query_count; }, 60s));
  simulator.pause_node(23);
  const Duration start_time = simulator.get_time();
  EXPECT_EQ(job.wait_for_end(0).outcome.value().result, get_large_job_puzzle().result);
  EXPECT_LT((simulator.get_time() - start_time) / 1s, 6);
}

TEST(ReplayTest, HungDiskDelaysTheTraceOfAnEndedSearchOnlyUntilItIsDetected) {
  for (const NodeId node_id : {0, 2}) {
    SCOPED_TRACE(testing::Message() << "node_id=" << node_id);
    LargeJob job(create_large_job_scenario(3, 1), get_large_job_puzzle());
    Simulator& simulator = job.cluster.simulator;
    job.submit_job(0, {.solution_only = true});
    const auto count_queries = [] { return get_probe_counts()["engine.trace_across_nodes"]; };
    const std::uint64_t query_count = count_queries();
    ASSERT_TRUE(simulator.run_until([&] { return count_queries() > query_count; }, 60s));
    for (const ExecutorKind kind : {ExecutorKind::kFile, ExecutorKind::kCompute})
      simulator.block_executor(node_id, kind, 100h);
    const Duration start_time = simulator.get_time();
    EXPECT_EQ(job.wait_for_end(1).outcome.value().result.solution,
              get_large_job_puzzle().result.solution);
    EXPECT_LT((simulator.get_time() - start_time) / 1s, 30);
  }
}

TEST(ReplayTest, ClonedDiskCausesNoFurtherRecovery) {
  RunningJob job(create_long_job_scenario(5, 1), 60);
  job.simulator.crash_node(3);
  job.simulator.get_disk(3).restore_snapshot(job.simulator.get_disk(2).take_snapshot());
  job.simulator.start_node(3);
  job.wait_for_depth(0, 70);
  const std::uint64_t replay_count = job.count_probes("engine.start_replay");
  job.simulator.crash_node(4);
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.start_replay"), replay_count + 1);
}

TEST(ReplayTest, StarvedNodeLeavesWithinARound) {
  for (const NodeId node_id : {0, 3}) {
    RunningJob job(create_long_job_scenario(9, 1), kLateDepth);
    // Its round would last for an hour, while it answers every ping.
    job.simulator.block_executor(node_id, ExecutorKind::kCompute, 1h);
    const Duration end_time = job.simulator.get_time() + 5min;
    while (job.simulator.get_time() < end_time) {
      job.simulator.pause_node(node_id);
      job.simulator.run_for(400ms);
      job.simulator.resume_node(node_id);
      job.simulator.run_for(10ms);
    }
    ASSERT_TRUE(job.wait_for_depth(1, 0).has_ended()) << "node_id=" << node_id;
    job.verify_result(1);
    EXPECT_GT(job.count_probes("engine.starved_node"), 0);
  }
}

TEST(ReplayTest, WorkerOfASingleNodeDetectsItsHungDisk) {
  Scenario scenario = create_long_job_scenario(2, 1);
  scenario.options.worker_count = 1;
  RunningJob job(scenario);
  job.simulator.block_executor(1, ExecutorKind::kFile, 100h);
  job.simulator.run_for(20s);
  EXPECT_EQ(job.count_probes("engine.hung_disk"), 1);
  job.verify_result(0);
}

TEST(ReplayTest, DriverPassesOnAJobThatStartsAfterItsHungDiskWasDetected) {
  LargeJob job(create_long_job_scenario(3, 1), get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  for (const ExecutorKind kind : {ExecutorKind::kFile, ExecutorKind::kCompute})
    simulator.block_executor(0, kind, 100h);
  for (int job_index = 0; job_index < 2; ++job_index) {
    job.submit_job(0, {.force = true});
    EXPECT_EQ(job.wait_for_end(1).outcome.value().result, get_large_job_puzzle().result);
  }
}

TEST(ReplayTest, DriverWithAHungDiskPassesOnItsQueueSoon) {
  LargeJob job(create_large_job_scenario(3, 1), get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  for (const ExecutorKind kind : {ExecutorKind::kFile, ExecutorKind::kCompute})
    simulator.block_executor(0, kind, 100h);
  for (int job_index = 0; job_index < 30; ++job_index) job.submit_job(0, {.force = true});
  simulator.run_for(30s);  // The detection takes 15 s.
  EXPECT_EQ(job.cluster.get_service(0).get_metrics().running_search_count, 0);
  EXPECT_EQ(job.wait_for_end(1).outcome.value().result, get_large_job_puzzle().result);
}

TEST(ReplayTest, JobsThatNeedNoFileCompleteWhileAllDisksHang) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning = {};  // The puzzle is then small.
  LargeJob job(scenario, get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  for (NodeId node_id = 0; node_id < 3; ++node_id)
    simulator.block_executor(node_id, ExecutorKind::kFile, 100h);
  for (NodeId node_id = 0; node_id < 3; ++node_id) {
    simulator.block_executor(node_id, ExecutorKind::kCompute, 20s);
    job.submit_job(node_id, {.force = true});  // Its attempt makes the node probe its disk.
  }
  simulator.run_for(25s);
  for (int job_index = 0; job_index < 60; ++job_index) {
    job.submit_job(0, {.force = true});
    const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
    EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
    EXPECT_EQ(outcome.statistics.recoveries, 0);
  }
}

TEST(ReplayTest, DriverPassesOnAJobIfItsDiskHasHungSinceItsStart) {
  for (const Duration hang_duration : {Duration(40s), Duration(100h)}) {
    SCOPED_TRACE(testing::Message() << "hang_seconds=" << hang_duration / 1s);
    LargeJob job(create_long_job_scenario(3, 1), get_large_job_puzzle());
    Simulator& simulator = job.cluster.simulator;
    job.cluster.on_process_start = [&] {
      simulator.block_executor(0, ExecutorKind::kFile, hang_duration);
    };
    simulator.restart_node(0);
    ASSERT_TRUE(simulator.run_until([&] { return job.cluster.is_healthy(0); }, 10s));
    job.submit_job(0);
    simulator.run_for(25s);
    EXPECT_NE(job.wait_for_job(1, [](const Job&) { return true; }).driver_id, 0);
    EXPECT_EQ(job.wait_for_end(1).outcome.value().result, get_large_job_puzzle().result);
  }
}

TEST(ReplayTest, NodeWithAHungDiskIsLeftOut) {
  Scenario scenario = create_large_job_scenario(5, 1);
  scenario.tuning.run_memory_bytes = 1;
  // MemoryPlan::queue_bytes is then 4 KiB. The search would end before a larger queue of spills
  // is full.
  scenario.tuning.max_frame_size = 4;
  RunningJob job(scenario);
  job.simulator.block_executor(2, ExecutorKind::kFile, 100h);
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
}

// Makes the next run that ends a frame arrive in kGoalRole.
void change_role_of_next_run(RunningJob& job) {
  job.network.set_message_hook([has_changed_role = false](Message& message) mutable {
    std::string payload = message.payload;
    if (has_changed_role || message.channel != Channel::kSearchData ||
        take_trailer<SearchMessageType>(payload) != SearchMessageType::kAttemptFrame) {
      return MessageAction{};
    }
    const auto frame = take_trailer<FrameTrailer>(payload);
    if (frame.kind == FrameKind::kEndMarker && payload.size() > frame.summary_size) {
      const std::size_t trailer_offset =
          payload.size() - frame.summary_size - sizeof(RoutedRunTrailer);
      message.payload[trailer_offset + offsetof(RoutedRunTrailer, role)] = kGoalRole;
      has_changed_role = true;
    }
    return MessageAction{};
  });
}

TEST(ReplayTest, InputWithAWrongDigestIsNotUsedAgain) {
  RunningJob job(create_long_job_scenario(5, 1), 60);
  change_role_of_next_run(job);
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
  EXPECT_GT(job.count_probes("engine.digest_mismatch"), 0);
}

TEST(ReplayTest, FailureInTheNextStepDoesNotHideAWrongRole) {
  for (const bool loses_member : {false, true}) {
    SCOPED_TRACE(testing::Message() << "loses_member=" << loses_member);
    RunningJob job(create_long_job_scenario(5, 1), 60);
    change_role_of_next_run(job);
    job.wait_for_job(0, [&](const Job& shown) {
      return shown.progress.value().depth_histogram.size() > 61 ||
             job.count_probes("engine.digest_mismatch") > 0;
    });
    job.simulator.run_for(50ms);
    loses_member ? job.simulator.crash_node(4) : job.network.reset_connections(0, 4);
    job.verify_result(0);
    EXPECT_EQ(job.count_probes("engine.rejected_step"), 1);
  }
}

// Restarts a sole node with the snapshots that `edit_snapshot` has changed, in files whose own
// checksums are valid. It receives the header, and the bytes of each block.
void restart_with_edited_snapshots(
    RunningJob& job,
    const std::function<void(wire::EntryHeader&, std::vector<std::string>&)>& edit_snapshot) {
  job.simulator.crash_node(0);
  const std::unique_ptr<FileSystem> file_system = job.simulator.get_disk(0).mount_file_system();
  for (LogEntry& entry : read_log_files(*file_system)) {
    if (entry.header.kind() != wire::ENTRY_KIND_SNAPSHOT) continue;
    std::vector<LogBlock> blocks = entry.content.blocks;
    std::vector<std::string> contents(blocks.size());
    std::ranges::transform(blocks, contents.begin(),
                           std::bind_front(&SegmentFile::read_block, entry.content.file));
    edit_snapshot(entry.header, contents);
    std::string buffer = SegmentFile::create_buffer();
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      blocks[index].offset = buffer.size();
      blocks[index].size = contents[index].size();
      buffer += contents[index];
    }
    SegmentFile file(*file_system, entry.content.file->get_name());
    file.append_blocks(buffer, blocks);
    file.append_footer(entry.header, blocks);
  }
  job.simulator.start_node(0);
}

Scenario create_sole_node_scenario() {
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.tuning.solo_snapshot_interval = 2s;
  return scenario;
}

// The header agrees with the content, as after a wrong plan of a replay.
TEST(ReplayTest, ResumptionVerifiesAnInputThatNoStepHasRead) {
  RunningJob job(create_sole_node_scenario(), 50);
  restart_with_edited_snapshots(job, [](wire::EntryHeader& header, auto& contents) {
    std::string_view remainder = contents.back();
    const auto trailer = take_trailer<RoutedRunTrailer>(remainder);
    std::string_view bytes = take_suffix(remainder, trailer.size);
    header.set_content_checksum(
        header.content_checksum() -
        compute_run_checksum(kRunRoles.at(trailer.role), parse_run(bytes).digest));
    contents.back().resize(remainder.size());
  });
  job.verify_result(0);
  EXPECT_GT(job.count_probes("engine.rejected_step"), 0);
}

TEST(ReplayTest, SnapshotWithAWrongRunButValidFileChecksumsIsRemoved) {
  RunningJob job(create_sole_node_scenario(), 50);
  restart_with_edited_snapshots(job, [](wire::EntryHeader& /*header*/, auto& contents) {
    contents.at(0)[0] ^= 1;  // In the first run's checksum.
  });
  job.verify_result(0);
  EXPECT_GT(job.count_probes("engine.damaged_log_entry"), 0);
  EXPECT_EQ(job.count_probes("engine.rejected_step"), 0);
}

TEST(HardestStartTest, SecondSearchStartsOnAllMembers) {
  const SolvedPuzzle& puzzle = get_large_job_puzzle();
  Scenario scenario = create_long_job_scenario(4, 1);
  scenario.tuning.positions_per_thread = 100;  // The last depths alone would not need them.
  LargeJob job(scenario, puzzle);
  job.submit_job(0, {.find_hardest_start = true, .representation = RepresentationKind::kPositions});
  const std::vector<DepthTiming> timeline = job.wait_for_end(0).outcome.value().statistics.timeline;
  const auto first_depth = std::ranges::find(timeline, 0, &DepthTiming::depth);
  ASSERT_NE(first_depth, timeline.end());
  EXPECT_EQ(first_depth->node_count, 4);
}

TEST(PlannedStopTest, NodesThatStayDownTakeNoWorkWithThem) {
  RunningJob job(create_long_job_scenario(9, 1), 60);
  stop_nodes(job, {5, 6, 7, 8});
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_EQ(statistics.recoveries, 0);
  EXPECT_EQ(get_repeated_share(statistics), 0);
}

TEST(PlannedStopTest, RollingRestartRepeatsNothing) {
  // No drains, the default, and the deadline of a wide search.
  for (const int timeout_factor : {0, 1, 8}) {
    SCOPED_TRACE(testing::Message() << "timeout_factor=" << timeout_factor);
    Scenario scenario = create_long_job_scenario(9, 1);
    scenario.tuning.drain_timeout *= timeout_factor;
    RunningJob job(scenario, 50);
    for (NodeId first_id = 0; first_id < 9; first_id += 3) {
      std::vector<NodeId> batch{first_id, first_id + 1, first_id + 2};
      // Each successor is drawn at random.
      const NodeId driver_id = job.wait_for_depth(0, 0).driver_id.value();
      if (driver_id / 3 != first_id / 3) batch.push_back(driver_id);
      stop_nodes(job, batch);
      for (const NodeId node_id : batch) job.simulator.start_node(node_id);
      job.simulator.run_for(5s);
    }
    const SearchStatistics statistics = job.verify_result(0);
    EXPECT_GE(job.count_probes("engine.handover"), 3);
    // A drained member records this probe in each round until it leaves.
    EXPECT_GE(job.count_probes("engine.finish_drain"), timeout_factor == 8 ? 9 : 0);
    EXPECT_EQ(statistics.recoveries, 0);
    EXPECT_EQ(get_repeated_share(statistics), 0);
  }
}

TEST(PlannedStopTest, InterruptedHandoverCopiesTheTraceEntriesAgain) {
  Scenario scenario = create_long_job_scenario(5, 1);
  scenario.tuning.drain_timeout = {};
  RunningJob job(scenario, 60);
  for (const NodeId node_id : {3, 4}) job.cluster.get_service(node_id).hand_over_searches([] {});
  ASSERT_TRUE(
      job.simulator.run_until([&] { return job.count_probes("engine.start_replay") > 0; }, 60s));
  // Node 3 ends the round that copies its entries, and their receiver does not.
  job.network.set_message_hook([](const Message& message) {
    std::string_view payload = message.payload;
    const bool is_dropped = message.channel == Channel::kSearchData && message.sender == 4 &&
                            (message.receiver != 3 || take_trailer<SearchMessageType>(payload) ==
                                                          SearchMessageType::kRelayedFrame);
    return MessageAction{.copy_count = is_dropped ? 0U : 1U};
  });
  job.simulator.run_for(1s);
  job.simulator.crash_node(4);
  job.wait_for_job(0, [&](const Job& shown) {
    return shown.has_ended() || job.count_probes("engine.trace_failed") > 0;
  });
  ASSERT_EQ(job.count_probes("engine.trace_failed"), 0);
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
}

TEST(PlannedStopTest, MemberStopsSoonWhileTheDiskOfTheDriverHangs) {
  RunningJob job(create_long_job_scenario(5, 1), 60);
  for (const ExecutorKind kind : {ExecutorKind::kFile, ExecutorKind::kCompute})
    job.simulator.block_executor(0, kind, 100h);
  const Duration start_time = job.simulator.get_time();
  stop_nodes(job, {3});
  EXPECT_LT((job.simulator.get_time() - start_time) / 1s, 15);
  job.verify_result(1);
}

TEST(PlannedStopTest, WholeClusterStopsAtOnce) {
  RunningJob job(create_long_job_scenario(9, 1));
  const Duration start_time = job.simulator.get_time();
  stop_nodes(job, {0, 1, 2, 3, 4, 5, 6, 7, 8});
  EXPECT_LT((job.simulator.get_time() - start_time) / 1ms, 1000);
}

}  // namespace
}  // namespace neroli::simulation
