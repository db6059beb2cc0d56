#include <gmock/gmock.h>

#include "tests/simulation/analysis_check.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// An analysis on three nodes, 5 s of search time into its first removal. Node 0 drives it.
class AnalysisTotalsTest : public testing::Test {
 protected:
  AnalysisTotalsTest() {
    job_.submit_job(0, {.analyze = true});
    const double own_seconds = wait_for_progress(0, [this](const SearchProgress& progress) {
                                 return progress.positions_so_far == position_count_;
                               }).elapsed_seconds;
    earlier_seconds_ = wait_for_progress(0, [&](const SearchProgress& progress) {
                         return progress.elapsed_seconds >= own_seconds + 5;
                       }).elapsed_seconds;
  }

  static Scenario create_scenario() {
    Scenario scenario = create_long_job_scenario(/*node_count=*/3, /*seed=*/1);
    scenario.tuning.max_local_removal_positions = 0;
    return scenario;
  }

  SearchProgress wait_for_progress(NodeId node_id,
                                   const std::function<bool(const SearchProgress&)>& predicate) {
    const auto is_expected = [&](const Job& job) {
      return job.progress && predicate(*job.progress);
    };
    return job_.wait_for_job(node_id, is_expected).progress.value();
  }

  // Waits until a new driver runs a removal on several members, and then for the job's end.
  void expect_resumption(double max_omitted_seconds) {
    const std::uint64_t earlier_count = get_probe_counts()["engine.adopt_analysis"];
    ASSERT_TRUE(simulator_.run_until(
        [&] { return get_probe_counts()["engine.adopt_analysis"] > earlier_count; }, 1min));
    simulator_.run_for(2s);  // Until it has read the logs.
    const SearchProgress progress =
        wait_for_progress(1, [](const SearchProgress& current) { return current.node_count > 1; });
    EXPECT_EQ(progress.positions_so_far, position_count_) << "the job's own search is repeated";
    EXPECT_GE(progress.elapsed_seconds, earlier_seconds_ - max_omitted_seconds);
    EXPECT_LT(progress.elapsed_seconds, earlier_seconds_ + 20);
    EXPECT_EQ(job_.wait_for_end(1).outcome.value().analysis, get_expected_analysis());
  }

  LargeJob job_{create_scenario(), get_analyzed_puzzle()};
  Simulator& simulator_ = job_.cluster.simulator;
  std::uint64_t position_count_ = get_analyzed_puzzle().result.reachable_positions;
  double earlier_seconds_ = 0;
};

TEST_F(AnalysisTotalsTest, SearchTimeSurvivesAStopOfTheDriver) {
  job_.cluster.get_service(0).hand_over_searches([] {});
  expect_resumption(/*max_omitted_seconds=*/0);
}

TEST_F(AnalysisTotalsTest, SearchTimeSurvivesTheLossOfTheDriver) {
  simulator_.power_off_node(0);
  expect_resumption(/*max_omitted_seconds=*/2);
}

TEST_F(AnalysisTotalsTest, PowerLossOfAllNodesRepeatsOnlyTheRunningRemoval) {
  simulator_.run_for(10s);  // Until the removal has a snapshot.
  for (NodeId node_id = 0; node_id < 3; ++node_id) simulator_.power_off_node(node_id);
  for (NodeId node_id = 0; node_id < 3; ++node_id) simulator_.start_node(node_id);
  expect_resumption(/*max_omitted_seconds=*/0);
}

// The parameter is the node count. A single node returns, and a driver of three does not.
class SoleMemberTotalsTest : public testing::TestWithParam<std::size_t> {};

TEST_P(SoleMemberTotalsTest, PowerLossCountsTheLostWork) {
  Scenario scenario = create_long_job_scenario(GetParam(), /*seed=*/1);
  scenario.tuning.positions_per_thread = 1'000'000;
  scenario.tuning.min_task_key_count = 4;
  scenario.tuning.solo_snapshot_interval = 1h;
  RunningJob job(scenario, /*depth=*/100);
  const SearchProgress earlier = job.wait_for_depth(0, 0).progress.value();
  job.simulator.power_off_node(0);
  if (GetParam() == 1) job.simulator.start_node(0);

  const SearchStatistics statistics = job.verify_result(GetParam() - 1);
  ASSERT_EQ(job.count_probes("engine.restart_at_depth_zero"), 1);
  EXPECT_EQ(statistics.recoveries, 1);
  const std::uint64_t repeated_count =
      statistics.positions_expanded - get_large_job_puzzle().result.reachable_positions;
  EXPECT_GT(repeated_count, earlier.positions_so_far * 7 / 8);
  EXPECT_LE(repeated_count, earlier.positions_so_far);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, SoleMemberTotalsTest, testing::Values(1, 3));

}  // namespace
}  // namespace neroli::simulation
