#include "design/analysis/result_comparison.h"

#include <gmock/gmock.h>

#include "puzzle/resolver.h"
#include "reference/solver.h"

namespace neroli {
namespace {

// 125 positions, of which 20 have a depth below the optimum.
Puzzle make_three_lane_puzzle() {
  return resolve_puzzle({.metric = Metric::kStep,
                         .start = "A....\nB....\nC....",
                         .goals = {"....A\n.....\n....."},
                         .horizontal = {"A", "B", "C"}})
      .puzzle;
}

TEST(ResultComparisonTest, ReportsTheFiguresBeyondThePositionLimit) {
  const Puzzle puzzle = make_three_lane_puzzle();
  PuzzleResult result = solve_reference(puzzle);
  const auto compare_result = [&](std::uint64_t max_positions) {
    const ResultComparison comparison = compare_with_local_search(puzzle, result, max_positions);
    EXPECT_EQ(comparison.mismatch, std::nullopt);
    return std::pair(comparison.is_optimum_unchecked, comparison.are_counts_unchecked);
  };
  EXPECT_EQ(compare_result(125), std::pair(false, false));
  EXPECT_EQ(compare_result(124), std::pair(false, true));
  EXPECT_EQ(compare_result(20), std::pair(false, true));
  EXPECT_EQ(compare_result(19), std::pair(true, true));
  result.clear_counts();
  EXPECT_EQ(compare_result(20), std::pair(false, false));
  EXPECT_EQ(compare_result(19), std::pair(true, false));
}

TEST(ResultComparisonTest, ConfirmsUnsolvabilityOnlyByACompleteSearch) {
  const Puzzle puzzle = make_three_lane_puzzle();
  PuzzleResult result;
  result.solvable = false;
  EXPECT_TRUE(compare_with_local_search(puzzle, result, 20).is_optimum_unchecked);
  EXPECT_THAT(compare_with_local_search(puzzle, result).mismatch,
              testing::Optional(testing::HasSubstr("optimal_moves is null")));
}

TEST(ResultComparisonTest, SearchesUpToThePositionLimitHoweverLargeTheStatedCounts) {
  // 24^4 positions, of which the goal is the deepest.
  const std::string lane(23, '.');
  const Puzzle puzzle =
      resolve_puzzle({.metric = Metric::kStep,
                      .start = "A" + lane + "\nB" + lane + "\nC" + lane + "\nD" + lane,
                      .goals = {lane + "A\n" + lane + "B\n" + lane + "C\n" + lane + "D"},
                      .horizontal = {"A", "B", "C", "D"}})
          .puzzle;
  PuzzleResult result = solve_reference(puzzle, {.thread_count = 1});
  result.depth_histogram.at(80) += kMaxComparedPositions;
  result.reachable_positions += kMaxComparedPositions;
  EXPECT_THAT(compare_with_local_search(puzzle, result).mismatch,
              testing::Optional(testing::HasSubstr("depth_histogram[80]")));
  result.solvable = false;
  result.optimal_moves.reset();
  EXPECT_THAT(compare_with_local_search(puzzle, result).mismatch,
              testing::Optional(testing::HasSubstr("optimal_moves is null")));
}

}  // namespace
}  // namespace neroli
