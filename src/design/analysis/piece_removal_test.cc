#include "design/analysis/piece_removal.h"

#include <gmock/gmock.h>

#include "design/analysis/puzzle_edit.h"
#include "design/test_helpers.h"
#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

using testing::ElementsAre;

TEST(PieceRemovalTest, DoesNotCallAnUnmovedObstacleRemovable) {
  const Puzzle puzzle = parse_test_puzzle("oBBCDDoEECFFAAGCoHIoGooHIJKooLoJKMML").puzzle;
  EXPECT_THAT(list_removable_labels(puzzle), testing::Not(testing::Contains("L")));
  EXPECT_THAT(
      list_removable_labels(parse_test_puzzle("CCoooooooBooAAoBoooooooooooooooooooo").puzzle),
      ElementsAre("C"));
}

TEST(PieceRemovalTest, TestsTheRemovalOfTheOnlyPiece) {
  const auto find_removable_pieces = [](const std::string& goal) {
    return list_removable_labels(parse_test_puzzle("start = 'A..'\ngoal = '" + goal + "'").puzzle);
  };
  EXPECT_THAT(find_removable_pieces(".._"), ElementsAre("A"));
  EXPECT_THAT(find_removable_pieces("_.."), ElementsAre());
  EXPECT_THAT(find_removable_pieces("___"), ElementsAre());
  EXPECT_THAT(find_removable_pieces("A.."), ElementsAre());
}

TEST(PieceRemovalTest, LeavesThePiecesBeyondItsLimitUntested) {
  const Puzzle puzzle = parse_test_puzzle("CCoooooooBooAAoBoooooooooooooooooooo").puzzle;
  const PieceRemovals removals =
      test_small_removals(puzzle, solve_reference(puzzle), {.max_positions = 4});
  EXPECT_THAT(removals.removable_labels, ElementsAre());
  ASSERT_EQ(removals.untested_pieces.size(), 1);
  EXPECT_EQ(removals.untested_pieces[0].label, "C");
  EXPECT_TRUE(removals.untested_pieces[0].keeps_solution);
}

TEST(PieceRemovalTest, NeedsNoSearchIfTheGoalPieceCannotReachItsGoal) {
  const auto test_without_search = [](const std::string& goal) {
    const Puzzle puzzle =
        parse_test_puzzle("horizontal = ['A']\nstart = ['Abc', 'de.']\ngoal = " + goal).puzzle;
    return test_small_removals(puzzle, solve_reference(puzzle), {.max_positions = 0});
  };
  const PieceRemovals removals = test_without_search("['...', '..A']");
  EXPECT_THAT(removals.removable_labels, ElementsAre("b", "c", "d", "e"));
  EXPECT_THAT(removals.untested_pieces, testing::IsEmpty());
  EXPECT_THAT(test_without_search("['_.A', '___']").removable_labels, testing::IsEmpty());
}

TEST(PieceRemovalTest, RemovalsThatAnchorsDecideAreUnsolvable) {
  std::size_t checked_count = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Puzzle puzzle = seed % 2 == 0 ? generate_random_puzzle(seed, BoardSize::kSmall)
                                        : generate_random_rule_puzzle(seed);
    const PuzzleResult result = solve_reference(puzzle, {.thread_count = 1});
    for (const std::string& label :
         test_small_removals(puzzle, result, {.max_positions = 0}).removable_labels) {
      const std::optional<Puzzle> reduced_puzzle = remove_piece(puzzle, label);
      if (!reduced_puzzle) continue;
      LocalSearch search(create_position_space(*reduced_puzzle), {.max_positions = 2000});
      EXPECT_EQ(find_goal_depth(search, UINT64_MAX), std::nullopt)
          << "seed=" << seed << " label=" << label;
      if (search.get_state() == LocalSearchState::kComplete) ++checked_count;
    }
  }
  EXPECT_GE(checked_count, 30);
}

}  // namespace
}  // namespace neroli
