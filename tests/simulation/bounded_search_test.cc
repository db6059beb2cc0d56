// Bounded searches in combination with the engine's other mechanisms.

#include <gtest/gtest.h>

#include "tests/simulation/bounded_search_check.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr JobOptions kForcedBounded{.solution_only = true, .method = SearchMethod::kBounded};
constexpr std::uint64_t kSeedCount = 6;

// A job of get_large_job_puzzle() whose every reply is checked against the optimum.
class BoundedJob : public LargeJob {
 public:
  BoundedJob(const Scenario& scenario, const JobOptions& options)
      : LargeJob(scenario, get_large_job_puzzle()) {
    submit_job(0, options);
  }

  Job wait_for_lower_bound(NodeId node_id, std::uint64_t move_count) {
    return wait_for_job(node_id, [move_count](const Job& job) {
      if (!job.progress) return job.has_ended();
      EXPECT_EQ(find_wrong_solution_bound(get_large_job_puzzle(), *job.progress), "");
      return job.has_ended() || job.progress->lower_bound >= move_count;
    });
  }

  SearchStatistics verify_bounded_result(NodeId node_id) {
    const Job job = wait_for_lower_bound(node_id, UINT64_MAX);
    PuzzleResult expected = get_large_job_puzzle().result;
    if (job.options.solution_only) expected.clear_counts();
    const SearchOutcome outcome = job.outcome.value_or(SearchOutcome());
    EXPECT_EQ(outcome.result, expected) << job.error;
    EXPECT_EQ(outcome.statistics.method, SearchMethod::kBounded);
    EXPECT_EQ(get_probe_counts()["engine.rejected_step"], rejection_count_);
    return outcome.statistics;
  }

  // Waits for a moment that the seed draws among the job's limits.
  void wait_for_random_moment() {
    Random& random = simulator.get_random();
    wait_for_lower_bound(0, random.draw_integer(20, 50));
    simulator.run_for(random.draw_duration({}, 100ms));
  }

  Simulator& simulator = cluster.simulator;

 private:
  std::uint64_t rejection_count_ = get_probe_counts()["engine.rejected_step"];
};

// Small tables leave several limits to refute.
Scenario create_bounded_scenario(std::size_t node_count, std::uint64_t seed) {
  Scenario scenario = create_large_job_scenario(node_count, seed);
  scenario.options.work_duration = {2ms, 4ms, 0, 4ms};
  scenario.tuning.initial_table_work = 0;
  scenario.tuning.min_lookahead_key_count = 1;
  scenario.tuning.snapshot_interval = scenario.tuning.min_checkpoint_interval = 200ms;
  return scenario;
}

TEST(BoundedSearchTest, EqualsTheReferenceOnRandomPuzzles) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const RepresentationCheck check = check_random_bounded_search(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

TEST(BoundedSearchTest, EqualsTheReferenceOnRandomPuzzlesWithRuleKeys) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const RepresentationCheck check = check_bounded_search_with_rules(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

TEST(BoundedSearchTest, SurvivesTheLossOfAMemberOrTheDriver) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    BoundedJob job(create_bounded_scenario(5, seed), kForcedBounded);
    job.wait_for_random_moment();
    job.simulator.crash_node(seed % 2);
    job.verify_bounded_result(2);
  }
}

TEST(BoundedSearchTest, HandsOverWithoutARecovery) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    BoundedJob job(create_bounded_scenario(5, seed), kForcedBounded);
    job.wait_for_random_moment();
    const NodeId node_id = seed % 2;
    job.cluster.get_service(node_id).hand_over_searches(
        [&] { job.simulator.schedule_action({}, [&] { job.simulator.crash_node(node_id); }); });
    EXPECT_EQ(job.verify_bounded_result(2).recoveries, 0);
  }
}

// The minority has too little memory for the majority's tables, so the sides' limits differ.
TEST(BoundedSearchTest, MixesNoLimitsOfTheTwoSidesOfAPartition) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Scenario scenario = create_bounded_scenario(5, seed);
    scenario.memory_capacities = {{0, 200'000}, {1, 200'000}};
    BoundedJob job(scenario, kForcedBounded);
    job.wait_for_random_moment();
    job.simulator.get_network().partition_nodes({0, 1});
    job.simulator.run_for(job.simulator.get_random().draw_duration(1500ms, 4s));
    job.simulator.get_network().heal_links();
    job.simulator.run_for(200ms);
    job.simulator.restart_node(2 + (seed % 3));
    job.verify_bounded_result(0);
  }
}

TEST(BoundedSearchTest, StartsAgainWithSmallerTablesIfNoNodeHoldsTheChosenOnes) {
  Scenario scenario = create_bounded_scenario(3, 1);
  scenario.tuning.initial_table_work = 1'000'000'000;
  scenario.memory_capacities = {{1, 200'000}, {2, 200'000}};
  scenario.tuning.positions_per_thread = 1000;  // The small nodes are no members.
  scenario.tuning.solo_snapshot_interval = 10ms;
  scenario.options.work_duration = {20ms, 40ms, 0, 40ms};
  BoundedJob job(scenario, kForcedBounded);
  job.wait_for_lower_bound(0, 1);
  job.simulator.run_for(500ms);
  ASSERT_FALSE(job.wait_for_lower_bound(0, 1).has_ended());
  job.simulator.crash_node(0);
  job.verify_bounded_result(1);
}

TEST(BoundedSearchTest, FullJobCountsAfterItsSolutionAndAConversion) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Scenario scenario = create_bounded_scenario(3, seed);
    scenario.tuning.initial_table_work = 1'000'000'000;
    scenario.tuning.bounded_search_depth = 60;
    scenario.tuning.conversion_depth = 65;
    BoundedJob job(scenario, {.find_hardest_start = true});
    const Job solved = job.wait_for_job(
        0, [](const Job& shown) { return shown.proven_solution || shown.has_ended(); });
    EXPECT_EQ(solved.proven_solution, get_large_job_puzzle().result.solution);
    job.simulator.restart_node(seed % 3);
    job.verify_bounded_result(1);
    EXPECT_EQ(job.wait_for_end(1).outcome.value().hardest_start,
              get_large_job_puzzle().hardest_start);
  }
}

}  // namespace
}  // namespace neroli::simulation
