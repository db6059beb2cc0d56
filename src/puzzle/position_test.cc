#include "puzzle/position.h"

#include "puzzle/labeled_moves.h"
#include "puzzle/resolver.h"
#include "puzzle/solution.h"
#include "puzzle/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;

Puzzle make_puzzle(Metric metric) {
  return resolve_puzzle({.metric = metric,
                         .start = "AB.\n...\nC#-",
                         .goals = {"_..\n...\n..."},
                         .horizontal = {"C"}})
      .puzzle;
}

TEST(PositionTest, ReplayTracksTheLabelsOfIdenticalPieces) {
  const Puzzle puzzle = make_puzzle(Metric::kPiece);
  const std::vector<PieceAnchors> history = replay_moves(puzzle, std::vector<Move>{{"A", "DRRU"}});
  ASSERT_THAT(history, ElementsAre(PieceAnchors{0, 1, 6}, PieceAnchors{2, 1, 6}));
  EXPECT_THAT(format_position_rows(puzzle, history[1]), ElementsAre(".BA", "...", "C#-"));
  EXPECT_FALSE(is_goal_position(puzzle, history[0]));
  EXPECT_TRUE(is_goal_position(puzzle, history[1]));
}

TEST(PositionTest, ReplayRejectsIllegalMoves) {
  const std::vector<std::tuple<Metric, Move, std::string>> cases{
      {Metric::kPiece, {"Z", "D"}, "no such piece"},
      {Metric::kPiece, {"A", ""}, "not one move"},
      {Metric::kStep, {"B", "DD"}, "not one move in the step metric"},
      {Metric::kSlide, {"A", "DR"}, "not one move in the slide metric"},
      {Metric::kPiece, {"A", "R"}, "step 1 is illegal"},    // Another piece.
      {Metric::kPiece, {"B", "RR"}, "step 2 is illegal"},   // The edge.
      {Metric::kPiece, {"B", "DD"}, "step 2 is illegal"},   // A wall.
      {Metric::kPiece, {"B", "RDD"}, "step 3 is illegal"},  // A gate.
      {Metric::kPiece, {"C", "U"}, "step 1 is illegal"},    // A restricted axis.
      {Metric::kPiece, {"A", "d"}, "step 1 is illegal"},
  };
  for (const auto& test_case : cases) {
    const Puzzle puzzle = make_puzzle(std::get<Metric>(test_case));
    EXPECT_THAT([&] { replay_moves(puzzle, std::vector{std::get<Move>(test_case)}); },
                throws_input_error(std::get<std::string>(test_case)));
  }
}

TEST(PositionTest, AlignsTokenLabels) {
  const Puzzle puzzle = resolve_puzzle({.start = "10 2\n. #"}).puzzle;
  EXPECT_THAT(format_position_rows(puzzle, get_start_position(puzzle)),
              ElementsAre("10  2", " .  #"));
}

TEST(SolutionTest, ListsUnmovedPiecesInStartOrder) {
  const Puzzle puzzle = resolve_puzzle({.start = "DCCBA."}).puzzle;
  EXPECT_THAT(find_unmoved_pieces(puzzle, std::vector<Move>{{"A", "R"}}),
              ElementsAre("D", "C", "B"));
}

TEST(SolutionTest, FormatsCardNotation) {
  const Puzzle puzzle = resolve_puzzle({.start = "XB."}).puzzle;
  EXPECT_EQ(format_card_move(puzzle, {"X", "RRR"}), "XR3");
  EXPECT_EQ(format_card_move(puzzle, {"B", "DDL"}), "BD2L1");
}

TEST(SolutionTest, SeparatesTheLabelOnlyInAMoveWithTwoReadings) {
  const Puzzle puzzle = resolve_puzzle({.start = "B BD1 BU2L3 C CD CD0 ."}).puzzle;
  EXPECT_EQ(format_card_move(puzzle, {"B", "DR"}), "B:D1R1");
  EXPECT_EQ(format_card_move(puzzle, {"BD1", "R"}), "BD1:R1");
  EXPECT_EQ(format_card_move(puzzle, {"BU2L3", "UU"}), "BU2L3:U2");
  EXPECT_EQ(format_card_move(puzzle, {"B", "D"}), "BD1");
  EXPECT_EQ(format_card_move(puzzle, {"B", "DDR"}), "BD2R1");
  EXPECT_EQ(format_card_move(puzzle, {"CD", "R"}), "CDR1");
  EXPECT_EQ(format_card_move(puzzle, {"CD0", "R"}), "CD0R1");
}

}  // namespace
}  // namespace neroli
