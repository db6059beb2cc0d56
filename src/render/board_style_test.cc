#include "render/board_style.h"

#include <gmock/gmock.h>

#include <set>

#include "puzzle/formats/native_format.h"

namespace neroli {
namespace {

Puzzle parse_parking_puzzle(const std::string& keys) {
  return parse_toml_puzzle("kind = 'parking'\n" + keys).puzzle;
}

TEST(BoardStyleTest, FindsExitOnEachEdge) {
  const std::vector<std::pair<std::string, BoardExit>> cases = {
      {"exit = 'right'", {3, Edge::kRight}},
      {"exit = 'left'", {0, Edge::kLeft}},
      {"exit = 'top'\ntarget = 'B'", {1, Edge::kTop}},
      {"exit = 'bottom'\ntarget = 'B'", {13, Edge::kBottom}}};
  for (const auto& [keys, expected_exit] : cases) {
    const Puzzle puzzle = parse_parking_puzzle("start = '''.AA.\n.B..\n.B..\n....'''\n" + keys);
    EXPECT_THAT(find_board_exits(puzzle), testing::ElementsAre(expected_exit)) << keys;
  }
}

TEST(BoardStyleTest, FindsNoExitForInteriorGoal) {
  EXPECT_TRUE(find_board_exits(parse_parking_puzzle("start = 'AA..'\ngoal = '.AA.'")).empty());
}

TEST(BoardStyleTest, FindsNoExitForTargetThatFillsItsLane) {
  EXPECT_TRUE(find_board_exits(parse_parking_puzzle("start = 'AA'\nexit = 'left'")).empty());
  EXPECT_TRUE(find_board_exits(parse_parking_puzzle("start = ['A', 'A']\nexit = 'top'")).empty());
}

TEST(BoardStyleTest, ColorsDoNotDependOnClassOrder) {
  const auto colors = choose_class_colors(parse_parking_puzzle("start = '''AA.\nBB.\nCCC'''"));
  EXPECT_THAT(choose_class_colors(parse_parking_puzzle("start = '''CCC\nAA.\nBB.'''")),
              testing::ElementsAre(colors[2], colors[0], colors[1]));
  EXPECT_EQ(std::set(colors.begin(), colors.end()).size(), 3);
}

TEST(BoardStyleTest, GivesNoCarrierTheColorOfAPieceInItsPocket) {
  const auto colors =
      choose_class_colors(parse_toml_puzzle("carry = true\nstart = ['FabF.', 'FFFF.']").puzzle);
  ASSERT_EQ(colors.size(), 2);
  EXPECT_NE(colors[0], colors[1]);
}

TEST(BoardStyleTest, ListsOnlyTheMasksThatCloseAnOtherwiseOpenCell) {
  const auto list_classes = [](const std::string& masks) {
    return list_masked_classes(
        parse_toml_puzzle("start = ['AB.-', '...#']\ngoal = ['...A', '....']\n" + masks).puzzle);
  };
  EXPECT_THAT(list_classes(""), testing::IsEmpty());
  EXPECT_THAT(list_classes("allowed.B = ['+++.', '+++.']"), testing::IsEmpty());
  EXPECT_THAT(list_classes("allowed.A = ['+++.', '+++.']"), testing::ElementsAre(0));
  EXPECT_THAT(list_classes("allowed.B = ['++++', '.+++']"), testing::ElementsAre(1));
}

}  // namespace
}  // namespace neroli
