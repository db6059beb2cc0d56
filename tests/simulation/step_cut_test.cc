// Faults in searches of bit matrices whose members have freed a part of the step's input.

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr NodeId kCutMemberCount = 4;
constexpr std::size_t kCutConversionDepth = 10;

Scenario create_cut_scenario() {
  Scenario scenario = create_long_job_scenario(kCutMemberCount, 1);
  scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
  scenario.tuning.conversion_depth = kCutConversionDepth;
  scenario.tuning.has_small_bands = true;
  scenario.tuning.min_lookahead_key_count = 1;
  scenario.tuning.min_cut_key_count = 1;
  scenario.tuning.max_task_key_count = 64;
  return scenario;
}

[[nodiscard]] bool wait_for_probes(LargeJob& job, const std::string& name, std::uint64_t count) {
  const std::uint64_t end_count = get_probe_counts()[name] + count;
  return job.cluster.simulator.run_until([&] { return get_probe_counts()[name] >= end_count; },
                                         120s);
}

void restart_with_empty_disk(LargeJob& job, NodeId node_id) {
  Simulator& simulator = job.cluster.simulator;
  simulator.crash_node(node_id);
  simulator.get_disk(node_id).restore_snapshot({});
  simulator.start_node(node_id);
}

// The parameter is the depth after which the first fault occurs. The solution has 81 moves.
class StepCutTest : public ::testing::TestWithParam<std::size_t> {
 protected:
  StepCutTest() {
    job_.submit_job(0, options_);
    job_.wait_for_depth(0, GetParam());
  }

  // The pause keeps the others in a step until they have cut it.
  void wipe_during_cut(NodeId node_id) {
    job_.cluster.simulator.pause_node(node_id);
    EXPECT_TRUE(wait_for_probes(job_, "engine.cut_step", 2));
    restart_with_empty_disk(job_, node_id);
  }

  SearchStatistics verify_result(NodeId node_id) {
    const SearchOutcome outcome = job_.wait_for_end(node_id).outcome.value();
    EXPECT_EQ(outcome.result, puzzle_.result);
    EXPECT_EQ(outcome.hardest_start,
              options_.find_hardest_start ? puzzle_.hardest_start : std::nullopt);
    EXPECT_GT(count_probes("engine.resume_from_seeds"), 0);
    EXPECT_EQ(count_probes("engine.digest_mismatch"), 0);
    return outcome.statistics;
  }

  std::uint64_t count_probes(const std::string& name) {
    return get_probe_counts()[name] - earlier_probe_counts_[name];
  }

  decltype(get_probe_counts()) earlier_probe_counts_ = get_probe_counts();
  // With hardest_start, the input has goal positions, and no saved snapshot is a seed.
  const JobOptions options_{.find_hardest_start = GetParam() % 10 == 0};
  const SolvedPuzzle& puzzle_ = get_large_job_puzzle();
  LargeJob job_{create_cut_scenario(), puzzle_};
};

// The cuts change no event before the fault.
TEST_P(StepCutTest, WipeRepeatsNoMoreThanWithWholeSnapshots) {
  const Duration pause_time = job_.cluster.simulator.get_time();
  wipe_during_cut(2);
  const Duration pause_duration = job_.cluster.simulator.get_time() - pause_time;
  const std::uint64_t expanded_count = verify_result(0).positions_expanded;

  Scenario scenario = create_cut_scenario();
  scenario.tuning.min_cut_key_count = UINT32_MAX;
  LargeJob uncut_job(scenario, puzzle_);
  uncut_job.submit_job(0, options_);
  uncut_job.wait_for_depth(0, GetParam());
  uncut_job.cluster.simulator.pause_node(2);
  uncut_job.cluster.simulator.run_for(pause_duration);
  restart_with_empty_disk(uncut_job, 2);
  EXPECT_LE(expanded_count,
            uncut_job.wait_for_end(0).outcome.value().statistics.positions_expanded);
}

TEST_P(StepCutTest, NewDriverResumesFromTheCuts) {
  wipe_during_cut(0);
  verify_result(1);
}

// The resumed step is a checkpoint, whose snapshots and copies hold the seeds.
TEST_P(StepCutTest, SecondFailureReplaysTheResumedStep) {
  wipe_during_cut(2);
  ASSERT_TRUE(wait_for_probes(job_, "engine.resume_from_seeds", kCutMemberCount - 1));
  ASSERT_TRUE(wait_for_probes(job_, "engine.checkpoint_confirmed", 1));
  restart_with_empty_disk(job_, 1);
  EXPECT_EQ(verify_result(0).recoveries, 2);
}

TEST_P(StepCutTest, SecondFailureCutsTheResumedStep) {
  wipe_during_cut(2);
  ASSERT_TRUE(wait_for_probes(job_, "engine.resume_from_seeds", kCutMemberCount - 1));
  wipe_during_cut(1);
  EXPECT_EQ(verify_result(0).recoveries, 2);
}

INSTANTIATE_TEST_SUITE_P(Depths, StepCutTest, ::testing::Values(30, 41, 52, 79, 90));

}  // namespace
}  // namespace neroli::simulation
