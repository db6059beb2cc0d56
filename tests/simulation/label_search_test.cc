#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"
#include "puzzle/resolver.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

using ::testing::HasSubstr;

// Returns a lot with one car of two cells in each row, so that the cars are independent.
SolvedPuzzle create_independent_lot(int car_count, int offset_count) {
  PuzzleDefinition definition{.kind = PuzzleKind::kParking, .target = "A"};
  for (int car = 0; car < car_count; ++car) {
    definition.start +=
        std::string(2, static_cast<char>('A' + car)) + std::string(offset_count - 1, '.') + "\n";
  }
  SolvedPuzzle lot;
  lot.canonical_puzzle = serialize_puzzle(resolve_puzzle(definition).puzzle);
  return lot;
}

Job run_lot_job(const SolvedPuzzle& puzzle, const JobOptions& options = {}) {
  LargeJob job(create_large_job_scenario(3, 1), puzzle);
  job.submit_job(0, options);
  return job.wait_for_end(0);
}

TEST(LabelSearchTest, CountsExactlyBeyondThePrecisionOfADouble) {
  constexpr int kCarCount = 22;
  const Job job = run_lot_job(create_independent_lot(kCarCount, 7), {.find_hardest_start = true});
  ASSERT_TRUE(job.outcome) << job.error;

  // The coefficients of (1 + 6x)^22.
  std::vector<std::uint64_t> expected_histogram(kCarCount + 1);
  expected_histogram[0] = 1;
  for (int car = 1; car <= kCarCount; ++car) {
    for (int depth = car; depth > 0; --depth)
      expected_histogram[depth] += 6 * expected_histogram[depth - 1];
  }
  constexpr std::uint64_t kGoalCount = 558'545'864'083'284'007;  // 7^21.
  const PuzzleResult& result = job.outcome->result;
  EXPECT_EQ(result.depth_histogram, expected_histogram);
  EXPECT_EQ(result.reachable_positions, 7 * kGoalCount);
  EXPECT_EQ(result.goal_positions, kGoalCount);
  EXPECT_EQ(result.optimal_moves, 1);
  EXPECT_THAT(job.outcome->hardest_start->distance_histogram,
              ::testing::ElementsAre(kGoalCount, 6 * kGoalCount));
}

TEST(LabelSearchTest, SaturatesTheExpansionCountOfTwoSearches) {
  // 6^24 positions are more than 2^62.
  const Job job = run_lot_job(create_independent_lot(24, 6), {.find_hardest_start = true});
  ASSERT_TRUE(job.outcome) << job.error;
  EXPECT_EQ(job.outcome->result.reachable_positions, 4'738'381'338'321'616'896);
  EXPECT_EQ(job.outcome->statistics.positions_expanded, INT64_MAX);
}

TEST(LabelSearchTest, FailsInsteadOfWrappingACount) {
  // 2^63 positions, 2^64, and 2^104 with single depths beyond 2^64.
  for (const auto& [car_count, offset_count] : {std::pair(21, 8), {16, 16}, {26, 16}}) {
    const Job job = run_lot_job(create_independent_lot(car_count, offset_count));
    EXPECT_FALSE(job.outcome);
    EXPECT_THAT(job.error, HasSubstr("more than 9223372036854775807 positions"));
  }
}

TEST(LabelSearchTest, EnforcesThePositionLimitBeforeItCountsARecord) {
  const Job job = run_lot_job(create_independent_lot(20, 4), {.max_positions = 1000});
  EXPECT_THAT(job.error, HasSubstr("max_positions=1000"));
  EXPECT_GT(get_probe_counts().count("engine.position_limit_within_depth"), 0);
}

TEST(LabelSearchTest, ReplacesFullTablesWithoutANewSearch) {
  SolvedPuzzle lot;
  lot.canonical_puzzle = serialize_puzzle(parse_puzzle(R"({
      "kind": "parking", "target": "X", "metric": "step", "start": [
      "AA..", ".B..", ".B..", "....", "..CC", "....", ".D..", ".D..", ".EE.", "....", "XX..",
      "FF..", "GG.H", "...H", ".J..", ".J..", "....", "....", "...L", "...L", "....", "...."]})"));
  const JobOptions options{.find_hardest_start = true};
  const SearchOutcome expected = run_lot_job(lot, options).outcome.value();

  Scenario scenario = create_large_job_scenario(3, 1);
  for (NodeId node_id = 0; node_id < 3; ++node_id) scenario.memory_capacities[node_id] = 10 << 20;
  LargeJob job(scenario, lot);
  const std::uint64_t earlier_count = get_probe_counts()["search.replace_automaton"];
  job.submit_job(0, options);
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_GT(get_probe_counts()["search.replace_automaton"], earlier_count);
  EXPECT_EQ(outcome.result, expected.result);
  EXPECT_EQ(outcome.hardest_start, expected.hardest_start);
  EXPECT_EQ(outcome.statistics.representation, RepresentationKind::kLabels);
  EXPECT_EQ(outcome.statistics.recoveries, 0);
}

TEST(LabelSearchTest, ChoosesPositionsForASmallLot) {
  const Job job = run_lot_job(get_workload("small-parking"));
  ASSERT_TRUE(job.outcome) << job.error;
  EXPECT_EQ(job.outcome->statistics.representation, RepresentationKind::kPositions);
}

TEST(LabelSearchTest, RejectsASlidingPuzzle) {
  const Job job =
      run_lot_job(get_workload("small-distinct"), {.representation = RepresentationKind::kLabels});
  EXPECT_THAT(job.error, HasSubstr("stays in one row or column"));
}

}  // namespace
}  // namespace neroli::simulation
