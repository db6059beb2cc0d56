// Members that leave a running attempt. Durations are simulated time.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"
#include "tests/simulation/retirement.h"

namespace neroli::simulation {
namespace {

// Sends SIGTERM to all, and destroys each machine with its disk once it is released.
void drain_and_destroy_nodes(RunningJob& job, const std::vector<NodeId>& node_ids) {
  Simulator& simulator = job.simulator;
  for (const NodeId node_id : node_ids) {
    job.cluster.hand_over_searches(node_id, [&simulator, node_id] {
      simulator.schedule_action({}, [&simulator, node_id] {
        simulator.crash_node(node_id);
        simulator.get_disk(node_id).restore_snapshot({});
      });
    });
  }
  const auto is_running = [&](NodeId node_id) { return simulator.is_running(node_id); };
  ASSERT_TRUE(simulator.run_until([&] { return std::ranges::none_of(node_ids, is_running); }, 60s));
}

void expect_single_expansions(RunningJob& job, NodeId node_id) {
  const SearchStatistics statistics = job.verify_result(node_id);
  EXPECT_EQ(statistics.recoveries, 0);
  EXPECT_EQ(statistics.positions_expanded, get_large_job_puzzle().result.reachable_positions);
}

// The parameter is true for a search of bit matrices.
class DrainTest : public testing::TestWithParam<bool> {
 protected:
  static Scenario create_scenario(std::size_t node_count) {
    Scenario scenario = create_long_job_scenario(node_count, 1);
    scenario.tuning.min_lookahead_key_count = 1;
    scenario.tuning.has_small_bands = true;
    scenario.tuning.drain_timeout *= 8;  // As in a wide search.
    if (GetParam()) scenario.tuning.conversion_depth = 20;
    return scenario;
  }
};

TEST_P(DrainTest, MembersLeaveWithoutEndingTheAttempt) {
  RunningJob job(create_scenario(7), 50);
  drain_and_destroy_nodes(job, {2, 6});
  drain_and_destroy_nodes(job, {1});
  expect_single_expansions(job, 0);
  EXPECT_GT(job.count_probes("engine.drain_trace_entry"), 0);
  EXPECT_EQ(job.count_probes("engine.start_replay"), 0);
}

TEST_P(DrainTest, RestartedMemberJoinsTheSameAttempt) {
  RunningJob job(create_scenario(5), 45);
  drain_and_destroy_nodes(job, {2});
  job.simulator.start_node(2);
  const Job rejoined = job.wait_for_job(0, [](const Job& shown) {
    return shown.has_ended() || shown.progress.value().node_count == 5;
  });
  EXPECT_FALSE(rejoined.has_ended());
  drain_and_destroy_nodes(job, {2});
  expect_single_expansions(job, 0);
  EXPECT_EQ(job.count_probes("engine.start_replay"), 0);
}

// Expected failure; see docs/known-issues.md. A depth takes about 3 s on these links.
TEST_P(DrainTest, StopOnSlowLinksDelaysNoDepthMuch) {
  Scenario scenario = create_scenario(8);
  scenario.tuning.drain_timeout = SearchTuning().drain_timeout;
  scenario.tuning.max_frame_size = 256;
  scenario.options.link_time_per_byte = 1ms;
  RunningJob job(scenario, 45);
  job.cluster.hand_over_searches(2, [] {});
  Duration max_depth_time{};
  for (std::size_t depth = 46; depth < 52; ++depth) {
    const Duration start_time = job.simulator.get_time();
    job.wait_for_depth(0, depth);
    max_depth_time = std::max(max_depth_time, job.simulator.get_time() - start_time);
  }
  EXPECT_EQ(job.count_probes("engine.recovery"), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_depth_time / 1s, 10), "max_depth_time");
}

TEST_P(DrainTest, DriverHandsOverWithoutAnInterruption) {
  Scenario scenario = create_scenario(5);
  scenario.tuning.interruption_delay = 1ms;
  RunningJob job(scenario, 50);
  drain_and_destroy_nodes(job, {0});
  expect_single_expansions(job, 1);
  EXPECT_GT(job.count_probes("engine.drain_trace_entry"), 0);
  EXPECT_EQ(job.count_probes("engine.hand_over_trace_entry"), 0);
  EXPECT_EQ(job.count_probes("engine.interrupt_step"), 0);
}

// A drained driver hands over no snapshot, but its output entries leave with it.
TEST_P(DrainTest, CheckpointReplacesTheLogOfADrainedDriver) {
  Scenario scenario = create_scenario(4);
  scenario.tuning.min_checkpoint_interval = scenario.tuning.snapshot_interval = 1h;
  RunningJob job(scenario, 50);
  drain_and_destroy_nodes(job, {0});
  job.simulator.start_node(0);
  const NodeId driver_id = job.wait_for_depth(1, 0).driver_id.value();
  ASSERT_TRUE(job.simulator.run_until([&] { return job.cluster.is_healthy(0); }, 10s));
  job.simulator.crash_node(1 + (driver_id % 3));
  EXPECT_LT(job.verify_result(driver_id).positions_expanded,
            get_large_job_puzzle().result.reachable_positions * 11 / 10);
}

// The member with the last slot has another one in the steps that the replay reads.
TEST_P(DrainTest, RenumberedMemberIsReplayed) {
  Scenario scenario = create_scenario(20);
  scenario.tuning.significant_share_divisor = 16;
  scenario.tuning.positions_per_thread = 1;
  RunningJob job(scenario, 50);
  retire_node(job, 2);
  ASSERT_TRUE(
      job.simulator.run_until([&] { return job.count_probes("engine.remove_member") > 0; }, 30s));
  job.simulator.run_for(500ms);
  job.simulator.crash_node(19);
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
  EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST_P(DrainTest, LateMembersWithStealTimeLeaveTogether) {
  Scenario scenario = create_scenario(24);
  scenario.tuning.positions_per_thread = 1;
  RunningJob job(scenario, 40);
  for (const NodeId node_id : {5, 11}) {
    job.simulator.get_environment(node_id).steal_percent = 50;
    job.simulator.slow_down_compute(node_id, 8);
  }
  expect_single_expansions(job, 0);
  EXPECT_GT(job.count_probes("engine.retire_for_steal_time"), 0);
  EXPECT_GE(job.count_probes("engine.retire_member"), 2);
  EXPECT_GT(job.count_probes("engine.remove_member"), 0);
  EXPECT_EQ(job.count_probes("engine.interrupt_step"), 0);
}

INSTANTIATE_TEST_SUITE_P(Representations, DrainTest, testing::Bool());

}  // namespace
}  // namespace neroli::simulation
