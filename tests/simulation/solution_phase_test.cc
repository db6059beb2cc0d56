// The last depth of a search that ends at its first goal.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "puzzle/formats/test_helpers.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

TEST(SolutionPhaseTest, DoesNotExpandTheGoalDepthAfterSteepGrowth) {
  // Many goals have depth 2, and the solution must end at the smallest.
  const SolvedPuzzle puzzle = solve_puzzle("open", parse_puzzle(R"({"metric": "piece",
      "distinct": true, "start": ["ABC..", ".....", ".....", ".....", "....."],
      "goal": ["__...", ".....", ".....", ".....", "....."]})"));
  ASSERT_EQ(puzzle.result.optimal_moves, 2);
  PuzzleResult expected = puzzle.result;
  expected.clear_counts();
  constexpr std::uint64_t kMaxMoveCount = std::uint64_t{3} * 22;
  for (const std::size_t node_count : {1, 3}) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count);
    LargeJob job(create_large_job_scenario(node_count, 1), puzzle);
    job.submit_job(0, {.solution_only = true, .method = SearchMethod::kExhaustive});
    const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
    EXPECT_EQ(outcome.result, expected);
    EXPECT_LE(outcome.statistics.successors_generated, (1 + kMaxMoveCount) * kMaxMoveCount);
  }
}

// The goal is pending from the end of depth 2 on, and depth 3 writes no successors.
TEST(SolutionPhaseTest, KeepsTheCanonicalSolutionThroughALossAroundThePendingGoal) {
  const SolvedPuzzle puzzle = solve_puzzle("open", parse_puzzle(R"({"metric": "piece",
      "distinct": true, "start": ["ABC..", ".....", ".....", ".....", "....."],
      "goal": ["___..", ".....", ".....", ".....", "....."]})"));
  ASSERT_EQ(puzzle.result.optimal_moves, 3);
  PuzzleResult expected = puzzle.result;
  expected.clear_counts();
  std::uint64_t recovery_count = 0;
  for (int seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Scenario scenario = create_long_job_scenario(3, seed);
    scenario.tuning.min_lookahead_key_count = 1;
    LargeJob job(scenario, puzzle);
    Simulator& simulator = job.cluster.simulator;
    job.submit_job(0, {.solution_only = true, .method = SearchMethod::kExhaustive});
    job.wait_for_depth(0, 1 + (seed % 2));
    simulator.run_for(simulator.get_random().draw_integer(0, 10) * 100ms);
    const NodeId lost_id = seed % 3;
    simulator.crash_node(lost_id);
    const SearchOutcome outcome = job.wait_for_end((lost_id + 1) % 3).outcome.value();
    EXPECT_EQ(outcome.result, expected);
    recovery_count += outcome.statistics.recoveries;
  }
  EXPECT_GT(recovery_count, 0);
}

}  // namespace
}  // namespace neroli::simulation
