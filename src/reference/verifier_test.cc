#include "reference/verifier.h"

#include <gmock/gmock.h>

#include <functional>

#include "puzzle/resolver.h"

namespace neroli {
namespace {

Puzzle make_puzzle() {
  return resolve_puzzle({.metric = Metric::kStep, .start = "A...", .goals = {"..A."}}).puzzle;
}

PuzzleResult make_result() {
  return {4, 1, {1, 1, 1, 1}, true, 2, std::vector<Move>{{"A", "R"}, {"A", "R"}}};
}

TEST(VerifierTest, AcceptsTheCorrectResult) {
  EXPECT_THAT(verify_result(make_puzzle(), make_result()), testing::IsEmpty());
}

TEST(VerifierTest, DetectsEachInconsistency) {
  const std::vector<std::pair<std::function<void(PuzzleResult&)>, std::string>> cases{
      {[](auto& result) { result.reachable_positions = 5; }, "sums to 4"},
      {[](auto& result) { result.depth_histogram = {1, 1, 3, ~std::uint64_t{0}}; },
       "sums to 18446744073709551620"},
      {[](auto& result) { result.depth_histogram.clear(); }, "does not begin with 1"},
      {[](auto& result) { result.depth_histogram.push_back(0); }, "depth_histogram[4] is 0"},
      {[](auto& result) { result.depth_histogram = {1, 2, 1}; }, "the start has 1 legal moves"},
      {[](auto& result) { result.solvable.reset(); }, "solvable must be null if and only if"},
      {[](auto& result) { result.solvable = false; }, "solution must be a list if and only if"},
      {[](auto& result) { result.goal_positions = 0; }, "goal_positions must be positive"},
      {[](auto& result) { result.goal_positions = 3; }, "only 2 positions"},
      {[](auto& result) { result.optimal_moves.reset(); }, "optimal_moves must be an integer"},
      {[](auto& result) { result.optimal_moves = 3; }, "solution has 2 moves"},
      {[](auto& result) { result.solution->back() = {"A", "L"}; }, "does not end at a goal"},
      {[](auto& result) { result.solution->back() = {"A", "U"}; }, "solution: move 2"},
      {[](auto& result) { result.solution->push_back({"A", "R"}); }, "after 2 of its 3 moves"},
  };
  for (const auto& [corrupt_result, expected] : cases) {
    PuzzleResult result = make_result();
    corrupt_result(result);
    EXPECT_THAT(verify_result(make_puzzle(), result),
                testing::Contains(testing::HasSubstr(expected)));
  }
}

TEST(VerifierTest, RejectsUnsolvableIfTheStartIsAGoalPosition) {
  const Puzzle puzzle = resolve_puzzle({.start = "A", .goals = {"A"}}).puzzle;
  EXPECT_THAT(verify_result(puzzle, {1, 0, {1}, false, std::nullopt, std::nullopt}),
              testing::ElementsAre(testing::HasSubstr("the start is a goal position")));
}

}  // namespace
}  // namespace neroli
