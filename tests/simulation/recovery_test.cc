// Durations are simulated time, so these tests do not depend on the machine's speed.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>

#include "base/probe.h"
#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

TEST(RecoveryTest, ResumesAfterTheLossOfAnExcludedNodesNeighbor) {
  RunningJob job(create_long_job_scenario(9, 1));
  job.simulator.crash_node(3);
  job.simulator.run_for(500ms);
  job.simulator.start_node(3);
  job.simulator.run_for(2s);
  job.simulator.crash_node(7);  // It holds the copies of node 3.
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(RecoveryTest, RegeneratesTraceEntriesThatAFaultyDiskHasLost) {
  RunningJob job(create_long_job_scenario(5, 1));
  job.simulator.get_disk(2).set_faulty(true);
  job.wait_for_depth(0, kFaultDepth + 15);
  job.simulator.get_disk(2).set_faulty(false);
  job.simulator.restart_node(2);
  job.wait_for_depth(0, kFaultDepth + 35);
  job.simulator.crash_node(1);
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(RecoveryTest, DropsEntriesThatTheirHolderCannotRead) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  RunningJob job(scenario);
  job.simulator.get_disk(0).set_faulty(true);
  job.simulator.crash_node(1);
  const Duration start_time = job.simulator.get_time();
  job.verify_result(0);
  EXPECT_LT((job.simulator.get_time() - start_time) / 1s, 25) << "the job has waited for capacity";
}

// Only the solution trace and the replays read the disks, and no entry has a copy.
Scenario create_scenario_without_snapshots(std::size_t node_count) {
  Scenario scenario = create_long_job_scenario(node_count, 1);
  scenario.tuning.min_checkpoint_interval = 1h;
  scenario.tuning.snapshot_interval = 1h;
  return scenario;
}

void set_all_reads_failing(LargeJob& job, bool is_failing) {
  for (NodeId node_id = 0; node_id < job.cluster.get_node_count(); ++node_id)
    job.cluster.simulator.get_disk(node_id).set_read_failing(is_failing);
}

void expect_read_failure(const Job& job) {
  EXPECT_THAT(job.error, testing::HasSubstr("the simulated read fails"));
  EXPECT_THAT(job.error, testing::Not(testing::HasSubstr("disk space")));
}

TEST(RecoveryTest, ReadErrorsOfOneNodeCostAtMostTwoRecoveries) {
  for (const NodeId faulty_id : {0, 1}) {
    for (const std::size_t node_count : {2, 3, 5}) {
      SCOPED_TRACE(testing::Message() << "faulty_id=" << faulty_id << " node_count=" << node_count);
      RunningJob job(create_scenario_without_snapshots(node_count));
      job.simulator.get_disk(faulty_id).set_read_failing(true);
      EXPECT_LE(job.verify_result(0).recoveries, 2);
      EXPECT_EQ(job.count_probes("handover_on_driver_request"), faulty_id == 0 ? 1 : 0);
      EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
    }
  }
}

// Fails all reads of all nodes for three recoveries. Returns how often the job then has paused.
std::uint64_t count_pauses_after_read_errors(std::size_t node_count) {
  Scenario scenario = create_scenario_without_snapshots(node_count);
  // A single node would otherwise write no file.
  if (node_count == 1) scenario.tuning.solo_snapshot_interval = 2s;
  RunningJob job(scenario);
  set_all_reads_failing(job, true);
  EXPECT_TRUE(
      job.simulator.run_until([&] { return job.count_probes("engine.recovery") >= 3; }, 30min));
  set_all_reads_failing(job, false);
  job.verify_result(0);
  return job.count_probes("engine.wait_for_capacity");
}

TEST(RecoveryTest, TransientReadErrorsOnEveryNodeNeitherFailNorPauseTheJob) {
  EXPECT_EQ(count_pauses_after_read_errors(3), 0);
}

TEST(RecoveryTest, ReadErrorsDuringAReplayDoNotPauseTheJob) {
  EXPECT_EQ(count_pauses_after_read_errors(2), 0);
  EXPECT_EQ(count_pauses_after_read_errors(1), 0);
}

TEST(RecoveryTest, SingleFailedReadsCauseNoRecovery) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  RunningJob job(scenario);
  for (NodeId node_id = 0; node_id < 3; ++node_id)
    job.simulator.get_disk(node_id).fail_next_reads(1);
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
}

TEST(RecoveryTest, JobSurvivesRepeatedPeriodsOfReadErrors) {
  for (const std::size_t node_count : {1, 3}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    Scenario scenario = create_large_job_scenario(node_count, 1);
    scenario.tuning.run_memory_bytes = 1;
    RunningJob job(scenario);
    for (const std::size_t depth : {2 * kFaultDepth, 3 * kFaultDepth}) {
      set_all_reads_failing(job, true);
      job.simulator.run_for(25s);
      set_all_reads_failing(job, false);
      job.wait_for_depth(0, depth);
    }
    EXPECT_GE(job.verify_result(0).recoveries, 2);
  }
}

TEST(RecoveryTest, JobFailsWhenNoSpilledRunIsReadable) {
  for (const std::size_t node_count : {1, 2, 5}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    Scenario scenario = create_large_job_scenario(node_count, 1);
    scenario.tuning.run_memory_bytes = 1;
    RunningJob job(scenario);
    set_all_reads_failing(job, true);
    expect_read_failure(job.wait_for_end(0));
  }
}

TEST(RecoveryTest, JobFailsWhenTheOnlyNodeCannotReadItsTrace) {
  for (const auto set_fault : {&Disk::set_read_failing, &Disk::set_read_corrupting}) {
    Scenario scenario = create_long_job_scenario(1, 1);
    scenario.tuning.solo_snapshot_interval = 2s;
    LargeJob job(scenario, get_large_job_puzzle());
    Disk& disk = job.cluster.simulator.get_disk(0);
    // Each snapshot moves the trace entries to the disk, and is then dropped.
    disk.set_sync_failing(true);
    (disk.*set_fault)(true);
    job.submit_job(0);
    EXPECT_THAT(job.wait_for_end(0).error, testing::HasSubstr("a position file is unreadable"));
  }
}

TEST(RecoveryTest, JobFailsWhenEverySpilledRunIsCorrupt) {
  for (const std::size_t node_count : {1, 2, 3}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    Scenario scenario = create_large_job_scenario(node_count, 1);
    scenario.tuning.run_memory_bytes = 1;
    RunningJob job(scenario);
    for (NodeId node_id = 0; node_id < node_count; ++node_id)
      job.simulator.get_disk(node_id).set_read_corrupting(true);
    EXPECT_THAT(job.wait_for_end(0).error, testing::HasSubstr("is corrupt"));
  }
}

// Corrupts the only node's reads in up to `attempt_count` attempts, each before kFaultDepth.
void corrupt_spill_reads(RunningJob& job, std::uint64_t attempt_count) {
  Disk& disk = job.simulator.get_disk(0);
  for (std::uint64_t index = 0; index < attempt_count; ++index) {
    disk.set_read_corrupting(true);
    const Job restarted = job.wait_for_job(0, [&](const Job& current) {
      return current.has_ended() || job.count_probes("engine.restart_at_depth_zero") > index;
    });
    disk.set_read_corrupting(false);
    if (restarted.has_ended()) return;
    job.simulator.run_for(10ms);
    job.wait_for_job(0, [](const Job& current) {
      const std::size_t depth = current.progress ? current.progress->depth_histogram.size() : 0;
      return current.has_ended() || (depth >= kFaultDepth / 2 && depth < kFaultDepth);
    });
  }
}

TEST(RecoveryTest, SporadicCorruptionNeitherFailsNorPausesTheJob) {
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.tuning.run_memory_bytes = 1;
  scenario.tuning.solo_snapshot_interval = 1h;
  RunningJob job(scenario);
  corrupt_spill_reads(job, 10);
  EXPECT_GE(job.verify_result(0).recoveries, 10);
  EXPECT_EQ(job.count_probes("engine.wait_for_capacity"), 0);
}

TEST(RecoveryTest, JobFailsWhenSporadicCorruptionEndsEveryAttempt) {
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.tuning.run_memory_bytes = 1;
  scenario.tuning.solo_snapshot_interval = 1h;
  RunningJob job(scenario);
  corrupt_spill_reads(job, 30);
  EXPECT_THAT(job.wait_for_end(0).error, testing::HasSubstr("is corrupt"));
}

TEST(RecoveryTest, JobFailsWhenEverySpillFileIsTruncated) {
  for (const std::size_t node_count : {1, 3}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    Scenario scenario = create_large_job_scenario(node_count, 1);
    scenario.tuning.run_memory_bytes = 1;
    RunningJob job(scenario);
    for (NodeId node_id = 0; node_id < node_count; ++node_id)
      job.simulator.get_disk(node_id).set_read_truncating(true);
    EXPECT_THAT(job.wait_for_end(0).error, testing::HasSubstr("a position file is unreadable"));
  }
}

TEST(RecoveryTest, TruncatedLogFilesInAReplayCountAsReadErrors) {
  for (const std::size_t node_count : {3, 5}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    RunningJob job(create_long_job_scenario(node_count, 1), 2 * kFaultDepth);
    job.simulator.get_disk(1).set_read_truncating(true);
    job.simulator.restart_node(2);
    EXPECT_LE(job.verify_result(0).recoveries, 3) << "one restart and two read errors";
    EXPECT_GT(job.count_probes("engine.unreadable_disk"), 0);
  }
}

TEST(RecoveryTest, UnwrittenCheckpointWithAnUnreadableSpilledRunIsRemoved) {
  for (const NodeId faulty_id : {0, 1}) {
    SCOPED_TRACE(testing::Message() << "faulty_id=" << faulty_id);
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.tuning.run_memory_bytes = 1;
    RunningJob job(scenario);
    Disk& disk = job.simulator.get_disk(faulty_id);
    disk.set_sync_failing(true);
    job.wait_for_depth(0, 3 * kFaultDepth);
    disk.delete_temporary_files();
    disk.set_sync_failing(false);
    ASSERT_FALSE(
        job.simulator.run_until([&] { return job.count_probes("engine.recovery") > 10; }, 2min));
    EXPECT_LE(job.verify_result(0).recoveries, 2) << "only one append and one read may fail";
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
  }
}

TEST(RecoveryTest, JobSurvivesIfOnlyTheExistingFilesAreCorrupt) {
  const std::size_t goal_depth = get_large_job_puzzle().result.optimal_moves.value();
  for (const std::size_t depth : {goal_depth - 11, goal_depth - 1}) {
    for (const std::size_t node_count : {1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << "depth=" << depth << " node_count=" << node_count);
      Scenario scenario = create_long_job_scenario(node_count, 1);
      scenario.tuning.solo_snapshot_interval = 1ms;
      RunningJob job(scenario, depth);
      // A single node runs several depths in one task, and reads no file after its trace.
      const bool can_have_traced =
          node_count == 1 &&
          job.wait_for_depth(0, 0).progress.value().depth_histogram.size() > goal_depth;
      for (NodeId node_id = 0; node_id < node_count; ++node_id) {
        for (const auto& name : job.simulator.get_environment(node_id).file_system->list_files())
          job.simulator.get_disk(node_id).zero_file(name);
      }
      EXPECT_GE(job.verify_result(0).recoveries, can_have_traced ? 0 : 1);
    }
  }
}

// Only node 0 can hold the matrices, and all its reads fail.
Job run_with_unreadable_large_node(Scenario scenario) {
  scenario.memory_capacities = {{1, 100'000}, {2, 100'000}};
  LargeJob job(scenario, get_large_job_puzzle());
  job.cluster.simulator.get_disk(0).set_read_failing(true);
  job.submit_job(0, {.representation = RepresentationKind::kMatrices});
  return job.wait_for_end(0);
}

TEST(RecoveryTest, FailureNamesTheReadErrorsOfTheOnlyLargeNode) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  expect_read_failure(run_with_unreadable_large_node(scenario));
}

TEST(RecoveryTest, CopiesToAnUnreadableDiskDoNotFailEachReplay) {
  const std::uint64_t earlier_count = get_probe_counts()["engine.recovery"];
  run_with_unreadable_large_node(create_long_job_scenario(3, 1));
  EXPECT_LE(get_probe_counts()["engine.recovery"] - earlier_count, 12);
}

TEST(RecoveryTest, JobFailsWhenNoDiskIsReadable) {
  for (const std::size_t node_count : {1, 3}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    Scenario scenario = create_long_job_scenario(node_count, 1);
    scenario.tuning.solo_snapshot_interval = 1ms;
    RunningJob job(scenario);
    for (NodeId node_id = 0; node_id < node_count; ++node_id)
      job.simulator.get_disk(node_id).set_read_failing(true);
    const Job ended = job.wait_for_end(0);
    EXPECT_NE(ended.error.find("the simulated read fails"), std::string::npos) << ended.error;
  }
}

TEST(RecoveryTest, KeepsItsProgressUnderACrashEveryFiveSeconds) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RunningJob job(create_long_job_scenario(5, seed));
    for (int crash_count = 0; crash_count < 12; ++crash_count) {
      const NodeId node_id = job.simulator.get_random().draw_integer(0, 4);
      job.simulator.crash_node(node_id);
      job.simulator.run_for(2s);
      job.simulator.start_node(node_id);
      job.simulator.run_for(3s);
    }
    EXPECT_GE(job.verify_result(0).recoveries, 5);
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
  }
}

TEST(RecoveryTest, EndsAnAttemptWhoseMembersWaitForCreditAndAnswerPings) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.max_frame_size = 64;
  RunningJob job(scenario);
  // Node 1 grants no further credit in the current attempt.
  std::optional<std::uint64_t> attempt_id;
  job.network.set_message_hook([&](Message& message) {
    std::string payload = message.payload;
    if (message.sender == 1 && message.channel >= Channel::kSearchControl &&
        take_trailer<SearchMessageType>(payload) == SearchMessageType::kAttemptFrame) {
      auto trailer = take_trailer<FrameTrailer>(payload);
      attempt_id = attempt_id.value_or(trailer.attempt_id);
      if (trailer.attempt_id == attempt_id) trailer.credit_limit = 0;
      message.payload = encode_frame({trailer, std::move(payload)});
    }
    return MessageAction{};
  });
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
}

TEST(RecoveryTest, DriverWhoseDiskKeepsCorruptingDataHandsItsJobOver) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  RunningJob job(scenario);
  for (Duration delay{}; delay < 60s; delay += 500us) {
    job.simulator.schedule_action(
        delay, [&] { job.simulator.get_disk(0).damage_random_file(job.simulator.get_random()); });
  }
  EXPECT_LE(job.verify_result(1).recoveries, 5);
}

TEST(RecoveryTest, DriverWithAFullDiskHandsItsJobOver) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  RunningJob job(scenario);
  job.simulator.get_disk(0).set_capacity(0);
  EXPECT_EQ(job.verify_result(1).recoveries, 1);
}

TEST(RecoveryTest, EachFullDiskCostsOneRecovery) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Scenario scenario = create_large_job_scenario(3, seed);
    scenario.tuning.run_memory_bytes = 1;
    RunningJob job(scenario, 4 * kFaultDepth);
    for (const NodeId node_id : {2, 0}) {
      job.simulator.get_disk(node_id).set_capacity(0);
      job.simulator.run_for(seed * 5ms);
    }
    EXPECT_LE(job.verify_result(1).recoveries, 2);
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
  }
}

TEST(RecoveryTest, JobFailsWhenAllDisksAreFull) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  RunningJob job(scenario);
  for (NodeId node_id = 0; node_id < 3; ++node_id) job.simulator.get_disk(node_id).set_capacity(0);
  EXPECT_NE(job.wait_for_end(0).error.find("3 of 3 nodes cannot store"), std::string::npos);
}

// Node 2 is down, and the disks of nodes 0 and 1 are full.
void fill_remaining_disks(Simulator& simulator) {
  simulator.crash_node(2);
  for (const NodeId node_id : {0, 1}) simulator.get_disk(node_id).set_capacity(0);
}

TEST(RecoveryTest, JobWaitsTenMinutesForTheOnlyNodeThatCanSpill) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    for (const bool is_restarted : {true, false}) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed << " is_restarted=" << is_restarted);
      Scenario scenario = create_large_job_scenario(3, seed);
      scenario.tuning.run_memory_bytes = 1;
      RunningJob job(scenario);
      fill_remaining_disks(job.simulator);
      job.simulator.run_for(9min + 30s);
      if (is_restarted) {
        job.simulator.start_node(2);
        job.verify_result(0);
      } else {
        job.simulator.run_for(2min);
        EXPECT_THAT(job.wait_for_job(0, [](const Job&) { return true; }).error,
                    testing::HasSubstr("2 of 3 nodes cannot store"));
      }
    }
  }
}

TEST(RecoveryTest, RebootAfterALongWaitForDiskSpaceDoesNotFailTheJob) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  RunningJob job(scenario);
  job.simulator.block_executor(2, ExecutorKind::kFile, 15min);
  job.simulator.run_for(20s);
  for (const NodeId node_id : {0, 1}) job.simulator.get_disk(node_id).set_capacity(0);
  job.simulator.run_for(14min);
  job.simulator.crash_node(2);
  job.simulator.run_for(2min);
  ASSERT_EQ(job.wait_for_job(0, [](const Job&) { return true; }).error, "");
  job.simulator.start_node(2);
  job.verify_result(0);
}

TEST(RecoveryTest, ProgressOfARetryDoesNotRestartTheTimeoutForAnAbsentNode) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  RunningJob job(scenario);
  fill_remaining_disks(job.simulator);
  job.simulator.run_for(5min);
  for (const NodeId node_id : {0, 1}) job.simulator.get_disk(node_id).set_capacity(1ULL << 40);
  job.wait_for_depth(0, kFaultDepth + 10);
  for (const NodeId node_id : {0, 1}) job.simulator.get_disk(node_id).set_capacity(0);
  job.simulator.run_for(7min);
  EXPECT_THAT(job.wait_for_job(0, [](const Job&) { return true; }).error,
              testing::HasSubstr("no other node has been ready for 10 minutes"));
}

TEST(RecoveryTest, JobsThatWaitForDiskSpaceHoldNoSearchSlot) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 1;
  LargeJob job(scenario, get_large_job_puzzle());
  fill_remaining_disks(job.cluster.simulator);
  job.cluster.simulator.run_for(5s);
  for (NodeId index = 0; index < 24; ++index) job.submit_job(index % 2, {.force = true});
  job.cluster.simulator.run_for(20s);
  for (const NodeId node_id : {0, 1}) {
    const auto get_started_count = [&] {
      return job.cluster.get_service(node_id).get_metrics().searches_started;
    };
    const std::uint64_t earlier_count = get_started_count();
    job.submit_job(node_id, {.force = true});
    job.cluster.simulator.run_for(100ms);
    EXPECT_GT(get_started_count(), earlier_count) << "node_id=" << node_id;
  }
}

TEST(RecoveryTest, LongTaskDoesNotCountAsAStall) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.options.work_duration = {1ms, 2ms, 0.02, 2s};
  scenario.tuning.stall_timeout = 100ms;
  EXPECT_EQ(RunningJob(scenario).verify_result(0).recoveries, 0);
}

// No log shows the lost searches, so the statistics are those of the last one.
TEST(RecoveryTest, StaysExactIfEachTotalPowerLossDestroysAllPositionFiles) {
  RunningJob job(create_long_job_scenario(3, 1));
  for (int loss_count = 0; loss_count < 3; ++loss_count) {
    for (NodeId node_id = 0; node_id < 3; ++node_id) {
      job.simulator.power_off_node(node_id);
      job.simulator.get_disk(node_id).restore_snapshot({});
    }
    for (NodeId node_id = 0; node_id < 3; ++node_id) job.simulator.start_node(node_id);
    job.simulator.run_for(8s);
  }
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_EQ(statistics.positions_expanded, get_large_job_puzzle().result.reachable_positions);
  EXPECT_LE(statistics.recoveries, 3);
}

TEST(RecoveryTest, CountsARecoveryForEachCrashOrPowerLossOfAllNodes) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const bool is_power_loss = seed % 2 == 0;
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RunningJob job(create_long_job_scenario(3, seed));
    for (int loss_count = 0; loss_count < 3; ++loss_count) {
      for (NodeId node_id = 0; node_id < 3; ++node_id)
        is_power_loss ? job.simulator.power_off_node(node_id) : job.simulator.crash_node(node_id);
      for (NodeId node_id = 0; node_id < 3; ++node_id) job.simulator.start_node(node_id);
      job.wait_for_depth(0, kFaultDepth + (20 * (loss_count + 1)));
    }
    const std::uint64_t recovery_count = job.verify_result(0).recoveries;
    // A power loss can tear an unsynced entry, which ends the attempt that reads it.
    const std::uint64_t torn_count =
        is_power_loss ? job.count_probes("engine.recover_from_corruption") : 0;
    EXPECT_EQ(recovery_count, 3 + torn_count);
  }
}

// Each faulty node loses 60% of its links to the healthy ones, in one direction.
struct PartialCut {
  std::size_t node_count = 0;
  std::size_t faulty_count = 0;
  bool includes_driver = false;
  LinkState link_state = LinkState::kSilent;
};

std::ostream& operator<<(std::ostream& stream, const PartialCut& cut) {
  return stream << cut.faulty_count << "_of_" << cut.node_count
                << (cut.includes_driver ? "_with_driver" : "");
}

void expect_result_soon_after_cut(const PartialCut& cut, std::uint64_t seed) {
  SCOPED_TRACE(testing::Message() << "seed=" << seed);
  RunningJob job(create_large_job_scenario(cut.node_count, seed));
  Random& random = job.simulator.get_random();
  std::vector<NodeId> node_ids(cut.node_count);
  std::iota(node_ids.begin(), node_ids.end(), 0);
  random.shuffle_elements(node_ids);
  std::iter_swap(std::ranges::find(node_ids, 0),
                 cut.includes_driver ? node_ids.begin() : node_ids.end() - 1);
  for (const NodeId faulty_id : std::span(node_ids).first(cut.faulty_count)) {
    for (const NodeId healthy_id : std::span(node_ids).subspan(cut.faulty_count)) {
      if (random.draw_boolean(0.6))
        job.network.set_link_state(faulty_id, healthy_id, cut.link_state);
    }
  }
  const Duration start_time = job.simulator.get_time();
  EXPECT_LE(job.verify_result(node_ids.back()).recoveries, 4);
  EXPECT_LT((job.simulator.get_time() - start_time) / 1s, 25);
}

class PartialCutTest : public testing::TestWithParam<PartialCut> {};

TEST_P(PartialCutTest, ConnectedMajorityEndsTheJobWithinSeconds) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) expect_result_soon_after_cut(GetParam(), seed);
}

INSTANTIATE_TEST_SUITE_P(Cuts, PartialCutTest,
                         testing::Values(PartialCut{9, 4, false, LinkState::kSilent},
                                         PartialCut{9, 4, true, LinkState::kReset},
                                         PartialCut{23, 10, false, LinkState::kReset},
                                         PartialCut{23, 10, true, LinkState::kSilent},
                                         PartialCut{36, 15, false, LinkState::kSilent}));

// Too slow for the sanitizers. CTest runs it as simulation_wide_partial_cut.
TEST(WidePartialCutTest, DISABLED_ConnectedMajorityEndsTheJobWithinSeconds) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed)
    expect_result_soon_after_cut({81, 35, false, LinkState::kSilent}, seed);
}

}  // namespace
}  // namespace neroli::simulation
