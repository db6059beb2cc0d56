// Searches that the AdmissionQueue of a node pauses.

#include <gmock/gmock.h>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"
#include "search/matrices/matrix_choice.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

void expect_single_expansion(LargeJob& job, const std::vector<std::string>& job_ids,
                             NodeId node_id) {
  for (const std::string& job_id : job_ids) {
    job.select_job(job_id);
    const Job ended = job.wait_for_end(node_id);
    ASSERT_TRUE(ended.outcome) << ended.error;
    const SearchOutcome& outcome = *ended.outcome;
    EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
    EXPECT_EQ(outcome.statistics.recoveries, 0);
    EXPECT_EQ(outcome.statistics.positions_expanded, outcome.result.reachable_positions);
  }
}

// Node 0 has more jobs than its memory for searches holds, and has parked some.
class ParkedSearchTest : public testing::TestWithParam<std::size_t> {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_large_job_scenario(GetParam(), 1);
    scenario.options.work_duration = {20ms, 40ms, 0, 40ms};
    for (NodeId node_id = 0; node_id < GetParam(); ++node_id)
      scenario.memory_capacities[node_id] = 12'000'000;
    return scenario;
  }

  void SetUp() override {
    const std::uint64_t parked_count = get_probe_counts()["engine.park_search"];
    std::ranges::generate(job_ids_, [this] { return job_.submit_job(0, {.force = true}); });
    ASSERT_TRUE(simulator_.run_until(
        [&] { return get_probe_counts()["engine.park_search"] >= parked_count + 5; }, 1min));
    simulator_.run_for(2s);
  }

  LargeJob job_{create_scenario(), get_large_job_puzzle(), {.wait_timeout = 1h}};
  Simulator& simulator_ = job_.cluster.simulator;
  std::vector<std::string> job_ids_ = std::vector<std::string>(14);
};

TEST_P(ParkedSearchTest, ResumesWithoutRepeatingWork) {
  expect_single_expansion(job_, job_ids_, 0);
}

TEST_P(ParkedSearchTest, KeepsItsWorkAcrossAPlannedStop) {
  bool is_released = false;
  job_.cluster.get_service(0).hand_over_searches([&] { is_released = true; });
  ASSERT_TRUE(simulator_.run_until([&] { return is_released; }, 30s));
  const std::uint64_t restart_count = get_probe_counts()["engine.restart_at_depth_zero"];
  simulator_.restart_node(0);
  expect_single_expansion(job_, job_ids_, 0);
  EXPECT_EQ(get_probe_counts()["engine.restart_at_depth_zero"], restart_count);
}

TEST_P(ParkedSearchTest, SurvivesRandomStopsAndCrashes) {
  Random random(GetParam());
  for (int fault_count = 0; fault_count < 30; ++fault_count) {
    const NodeId node_id = fault_count == 0 ? 0 : random.draw_integer(0, GetParam() - 1);
    if (random.draw_boolean(0.5)) {
      const auto is_released = std::make_shared<bool>(false);
      job_.cluster.get_service(node_id).hand_over_searches([is_released] { *is_released = true; });
      EXPECT_TRUE(simulator_.run_until([&] { return *is_released; }, 60s))
          << "fault_count=" << fault_count;
    }
    simulator_.restart_node(node_id);
    simulator_.run_for(std::chrono::milliseconds(random.draw_integer(200, 5000)));
  }
  for (const std::string& job_id : job_ids_) {
    job_.select_job(job_id);
    const SearchOutcome outcome = job_.wait_for_end(0).outcome.value();
    EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
    const std::uint64_t position_count = outcome.result.reachable_positions;
    EXPECT_GE(outcome.statistics.positions_expanded, position_count);
    EXPECT_LE(outcome.statistics.positions_expanded,
              position_count * (outcome.statistics.recoveries + 1));
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ParkedSearchTest, testing::Values(1, 2, 3, 5));

TEST(AdmissionTest, ThirdSearchWaitsUntilItsPlanFits) {
  const auto plan = choose_matrix_plan(deserialize_puzzle(get_large_job_puzzle().canonical_puzzle),
                                       get_matrix_plan_limits(1 << 30));
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.memory_capacities[0] = compute_min_memory_bytes(*plan) * 7 / 5;
  LargeJob job(scenario, get_large_job_puzzle(), {.wait_timeout = 1h});
  std::vector<std::string> job_ids(3);
  for (std::string& job_id : job_ids) {
    job_id = job.submit_job(0, {.force = true, .representation = RepresentationKind::kMatrices});
    job.cluster.simulator.run_for(5s);
  }
  EXPECT_THAT(job.wait_for_job(0, [](const Job&) { return true; }).waiting_reason,
              testing::HasSubstr("the memory of its driver"));
  expect_single_expansion(job, job_ids, 0);
}

}  // namespace
}  // namespace neroli::simulation
