// Replays that reach back to depth 0, because both copies of a checkpoint's part are missing.
// Durations are simulated time.

#include <gtest/gtest.h>

#include <optional>
#include <random>
#include <set>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr std::size_t kLateLossDepth = 75;
constexpr NodeId kLongReplayNodeCount = 9;
constexpr std::array<NodeId, 2> kHolderIds{4, 8};  // Node 8 holds the copies of node 4.

// Tasks have equal sizes, so the time of a round shows the work of its busiest member.
Scenario create_long_replay_scenario(std::optional<std::uint64_t> conversion_depth) {
  Scenario scenario = create_long_job_scenario(kLongReplayNodeCount, /*seed=*/1);
  scenario.tuning.max_old_output_bytes = 0;
  scenario.tuning.max_task_key_count = scenario.tuning.min_task_key_count;
  scenario.tuning.conversion_depth = conversion_depth;
  return scenario;
}

// Returns the time until the search has passed kLateLossDepth again, over its time up to that
// depth. A new start on the remaining nodes would give about 1.3, and the wait for the holders adds
// to that.
double measure_recovery(RunningJob& job) {
  const Duration loss_time = job.simulator.get_time();
  job.wait_for_depth(0, kLateLossDepth + 3);
  return std::chrono::duration<double>(job.simulator.get_time() - loss_time) / loss_time;
}

class LongReplayTest : public testing::TestWithParam<std::optional<std::uint64_t>> {};

TEST_P(LongReplayTest, StepsWithoutSourcesUseAllMembers) {
  RunningJob job(create_long_replay_scenario(GetParam()), kLateLossDepth);
  for (const NodeId node_id : kHolderIds) job.simulator.power_off_node(node_id);
  EXPECT_LT(measure_recovery(job), 1.7);
  EXPECT_GT(job.count_probes("engine.partition_sourceless_steps"), 0);
  job.verify_result(0);
}

// No node then knows the units of the matrices.
TEST_P(LongReplayTest, StepsWithoutSourcesUseAllMembersAfterARestart) {
  RunningJob job(create_long_replay_scenario(GetParam()), kLateLossDepth);
  for (const NodeId node_id : kHolderIds) job.simulator.power_off_node(node_id);
  for (NodeId node_id = 0; node_id < kLongReplayNodeCount; ++node_id) {
    if (job.simulator.is_running(node_id)) job.simulator.restart_node(node_id);
  }
  EXPECT_LT(measure_recovery(job), 1.9);
  job.verify_result(0);
}

TEST_P(LongReplayTest, HolderThatReturnsShortensTheReplay) {
  constexpr Duration kPauseDuration = 20s;
  RunningJob job(create_long_replay_scenario(GetParam()), kLateLossDepth);
  for (const NodeId node_id : kHolderIds) job.simulator.pause_node(node_id);
  job.simulator.schedule_action(kPauseDuration, [&] { job.simulator.resume_node(kHolderIds[1]); });
  EXPECT_LT(measure_recovery(job), 0.5);
  EXPECT_EQ(job.count_probes("engine.plan_replay_again"), 1);
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
}

INSTANTIATE_TEST_SUITE_P(ConversionDepths, LongReplayTest, testing::Values(std::nullopt, 20, 55));

TEST(ReturnMonitorTest, NodeThatReturnsWithoutItsLogDoesNotEndTheReplay) {
  RunningJob job(create_long_replay_scenario(std::nullopt), kLateLossDepth);
  for (const NodeId node_id : kHolderIds) job.simulator.power_off_node(node_id);
  job.simulator.run_for(20s);
  job.simulator.get_disk(kHolderIds[1]).restore_snapshot({});
  job.simulator.start_node(kHolderIds[1]);
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
  EXPECT_EQ(job.count_probes("engine.start_replay"), 1);
}

// The holders fail in any phase and representation, and return during the replay or after it.
TEST(ReturnMonitorTest, ReturnsAtRandomTimesLeaveTheResultExact) {
  std::uint64_t return_count = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    Scenario scenario = create_long_job_scenario(kLongReplayNodeCount, seed);
    scenario.tuning.max_old_output_bytes = 0;
    if (seed % 3 != 0) scenario.tuning.conversion_depth = 5 + (random() % 60);
    if (seed % 4 == 0) scenario.tuning.conversion_interval = 10 + (random() % 30);
    if (seed % 2 == 0) scenario.tuning.large_step_key_count = 1;
    RunningJob job(scenario, 40 + (random() % 80));
    const auto [paused_id, crashed_id] = kHolderIds;
    job.simulator.pause_node(paused_id);
    job.simulator.crash_node(crashed_id);
    job.simulator.schedule_action(1s * (5 + (random() % 30)),
                                  [&, id = paused_id] { job.simulator.resume_node(id); });
    job.simulator.schedule_action(1s * (5 + (random() % 30)),
                                  [&, id = crashed_id] { job.simulator.start_node(id); });
    EXPECT_EQ(job.verify_result(0).recoveries, 1);
    EXPECT_EQ(job.count_probes("engine.rejected_step"), 0);
    return_count += job.count_probes("engine.plan_replay_again");
  }
  EXPECT_GT(return_count, 0);
}

TEST(ReplayProgressTest, SuccessorShowsTheDepthTheMembersAndTheReplay) {
  constexpr NodeId kReaderId = 1;
  RunningJob job(create_long_replay_scenario(std::nullopt), kLateLossDepth);
  for (const NodeId node_id : {0, 4}) job.simulator.power_off_node(node_id);
  std::set<std::uint64_t> replayed_depths;
  const Job resumed = job.wait_for_job(kReaderId, [&](const Job& shown) {
    if (!shown.progress || !shown.progress->waiting_reason.empty()) return false;
    const SearchProgress& progress = *shown.progress;
    EXPECT_GE(progress.depth_histogram.size(), kLateLossDepth - 1);
    EXPECT_GE(progress.node_count, kLongReplayNodeCount - 2);
    if (progress.replayed_depth) replayed_depths.insert(*progress.replayed_depth);
    return testing::Test::HasFailure() || progress.depth_histogram.size() > kLateLossDepth + 3;
  });
  EXPECT_GT(replayed_depths.size(), kLateLossDepth / 2);
  EXPECT_EQ(resumed.progress.value().replayed_depth, std::nullopt);
  job.verify_result(kReaderId);
}

}  // namespace
}  // namespace neroli::simulation
