#include "design/analysis/piece_removal.h"

#include <gmock/gmock.h>

#include "design/test_helpers.h"
#include "reference/solver.h"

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

}  // namespace
}  // namespace neroli
