// Planned stops and stragglers in steps and replays of several minutes. Durations are simulated
// time.

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// A task then takes 0.4 to 0.8 s.
constexpr std::uint32_t kLongStepFactor = 400;

// The parameter is the depth of a conversion to matrices, if any.
class LongStepTest : public ::testing::TestWithParam<std::optional<std::uint64_t>> {
 protected:
  void start_job(std::size_t node_count, std::size_t worker_count = 0,
                 Duration snapshot_interval = 8s) {
    Scenario scenario = create_large_job_scenario(node_count + worker_count, 1);
    scenario.options.worker_count = worker_count;
    scenario.options.work_duration = {1ms, 2ms, 0, 2ms};
    scenario.tuning.min_task_key_count = 1;
    scenario.tuning.max_task_key_count = 1;
    scenario.tuning.conversion_depth = GetParam();
    scenario.tuning.has_small_bands = true;
    scenario.tuning.min_monitored_position_count = 1;
    scenario.tuning.min_cut_key_count = 1;
    scenario.tuning.min_checkpoint_interval = scenario.tuning.snapshot_interval = snapshot_interval;
    job_.emplace(scenario, 35);
  }

  void slow_down_all_nodes(std::uint32_t factor) {
    for (NodeId node_id = 0; node_id < job_->simulator.get_node_count(); ++node_id)
      job_->simulator.slow_down_compute(node_id, factor);
  }

  // Returns in the middle of a step that has lasted for 30 s.
  void enter_long_step() {
    slow_down_all_nodes(kLongStepFactor);
    std::size_t depth = get_depth();
    job_->simulator.run_for(30s);
    // A step can have too few tasks, or too few left.
    for (int retry_count = 0; retry_count < 20 && get_depth() != depth; ++retry_count) {
      depth = get_depth() + 1;
      job_->wait_for_depth(0, depth - 1);
      job_->simulator.run_for(30s);
    }
    ASSERT_EQ(get_depth(), depth);
  }

  std::size_t get_depth() {
    return job_->wait_for_depth(0, 0).progress.value().depth_histogram.size();
  }

  // Expects the exit within 60 s of SIGTERM.
  void stop_node(NodeId node_id) {
    Simulator& simulator = job_->simulator;
    job_->cluster.hand_over_searches(node_id, [&simulator, node_id] {
      simulator.schedule_action({}, [&simulator, node_id] { simulator.power_off_node(node_id); });
    });
    EXPECT_TRUE(simulator.run_until([&] { return !simulator.is_running(node_id); }, 60s));
  }

  SearchStatistics finish_job(NodeId node_id) {
    slow_down_all_nodes(1);
    SearchStatistics statistics = job_->verify_result(node_id);
    EXPECT_EQ(job_->count_probes("engine.digest_mismatch"), 0);
    return statistics;
  }

  void expect_no_repeated_work(NodeId node_id) {
    const SearchStatistics statistics = finish_job(node_id);
    EXPECT_EQ(statistics.recoveries, 0);
    EXPECT_EQ(statistics.positions_expanded, get_large_job_puzzle().result.reachable_positions);
    EXPECT_GT(job_->count_probes("engine.finish_continuation"), 0);
  }

  std::optional<RunningJob> job_;
};

// The second job takes the last machine, which stays an idle member of the first.
TEST_P(LongStepTest, MemberLeavesBesideADeadIdleMember) {
  start_job(5);
  const std::string job_id = job_->wait_for_depth(0, 0).id;
  job_->submit_job(4, {.force = true}, JobPriority::kLow);
  job_->select_job(job_id);
  job_->wait_for_job(0, [](const Job& job) { return job.progress.value().node_count == 4; });
  job_->wait_for_depth(0, get_depth() + 2);
  enter_long_step();
  job_->simulator.crash_node(4);
  stop_node(2);
  EXPECT_EQ(job_->count_probes("engine.handover_timeout"), 0);
  expect_no_repeated_work(0);
}

TEST_P(LongStepTest, MemberLeavesWithinAStep) {
  start_job(3);
  enter_long_step();
  stop_node(2);
  expect_no_repeated_work(0);
}

TEST_P(LongStepTest, DriverLeavesWithinAStep) {
  start_job(3);
  enter_long_step();
  stop_node(0);
  expect_no_repeated_work(1);
}

TEST_P(LongStepTest, OnlyNodeResumesWithinItsStep) {
  start_job(1);
  enter_long_step();
  stop_node(0);
  job_->simulator.start_node(0);
  expect_no_repeated_work(0);
}

TEST_P(LongStepTest, WorkersLeaveInTurnWithinOneDepth) {
  start_job(1, 2);
  enter_long_step();
  const std::size_t depth = get_depth();
  for (const NodeId node_id : {1, 2}) {
    stop_node(node_id);
    job_->simulator.run_for(3s);
  }
  EXPECT_EQ(get_depth(), depth);
  expect_no_repeated_work(0);
}

TEST_P(LongStepTest, StragglerLeavesWithinAStep) {
  for (const NodeId node_id : {0, 2}) {
    start_job(3);
    enter_long_step();
    // A member is retired only if it would make the step three times as long. After 30 s, one with
    // a small share has too few tasks left for that.
    const std::size_t depth = get_depth() + 1;
    job_->wait_for_depth(0, depth - 1);
    job_->simulator.run_for(10s);
    ASSERT_EQ(get_depth(), depth);
    EXPECT_EQ(job_->count_probes("engine.retire_member"), 0);
    job_->simulator.slow_down_compute(node_id, 8 * kLongStepFactor);
    EXPECT_TRUE(job_->simulator.run_until(
        [&] { return job_->count_probes("engine.interrupt_step") > 0; }, 90s));
    EXPECT_EQ(get_depth(), depth);
    EXPECT_EQ(finish_job(1).recoveries, 0);
    EXPECT_EQ(job_->count_probes("engine.retire_member"), 1);
  }
}

// Node 2 is lost, and `node_id` stops during the replay.
TEST_P(LongStepTest, NodeLeavesWithinAReplay) {
  std::optional<std::uint64_t> undisturbed_count;
  for (const std::optional<NodeId> node_id :
       std::vector<std::optional<NodeId>>{std::nullopt, 0, 3}) {
    start_job(5, 0, /*snapshot_interval=*/1h);
    job_->simulator.crash_node(2);
    const auto has_probe = [&](const char* name) { return job_->count_probes(name) > 0; };
    ASSERT_TRUE(job_->simulator.run_until([&] { return has_probe("engine.replay_step"); }, 60s));
    slow_down_all_nodes(kLongStepFactor);
    job_->simulator.run_for(30s);
    if (node_id) {
      stop_node(*node_id);
      EXPECT_TRUE(has_probe("engine.evacuate_entry"));
    }
    const SearchStatistics statistics = finish_job(1);
    EXPECT_EQ(statistics.recoveries, 1);
    undisturbed_count = undisturbed_count.value_or(statistics.positions_expanded);
    EXPECT_LE(statistics.positions_expanded,
              *undisturbed_count + (get_large_job_puzzle().result.reachable_positions / 50));
  }
}

INSTANTIATE_TEST_SUITE_P(Representations, LongStepTest, ::testing::Values(std::nullopt, 5),
                         [](const auto& info) { return info.param ? "Matrices" : "Positions"; });

}  // namespace
}  // namespace neroli::simulation
