#include "render/piece_colors.h"

#include <gtest/gtest.h>

#include <array>

#include "puzzle/formats/native_format.h"

namespace neroli {
namespace {

std::vector<PieceColors> color_two_puzzles(std::string_view first_text,
                                           std::string_view second_text,
                                           bool are_labels_positional = false) {
  const Puzzle first = parse_toml_puzzle(first_text).puzzle;
  const Puzzle second = parse_toml_puzzle(second_text).puzzle;
  return choose_piece_colors(std::array{&first, &second}, are_labels_positional);
}

TEST(PieceColorsTest, LabelKeepsItsColorInAnyRotationAndSubset) {
  const auto colors = color_two_puzzles("start = ['BBCC', 'A...']\ngoal = ['....', '...A']",
                                        "start = ['C..D', 'C..D']");
  EXPECT_EQ(colors[0].at("C"), colors[1].at("C"));
  EXPECT_NE(colors[0].at("B"), colors[0].at("C"));
  EXPECT_NE(colors[0].at("B"), colors[1].at("D"));
  EXPECT_FALSE(colors[0].contains("A")) << "the target";
}

TEST(PieceColorsTest, ShapeIdentifiesThePieceIfLabelsAreReused) {
  const auto colors =
      color_two_puzzles("start = ['BB.', 'CCC', 'DD.']", "start = ['BCC', 'B..', 'BDD']");
  EXPECT_EQ(colors[0].at("C"), colors[1].at("B"));
  EXPECT_EQ(colors[0].at("B"), colors[1].at("C"));
  EXPECT_EQ(colors[0].at("D"), colors[1].at("D"));
  EXPECT_NE(colors[0].at("B"), colors[0].at("D"));
  EXPECT_NE(colors[0].at("B"), colors[0].at("C"));
}

TEST(PieceColorsTest, PositionalLabelsNeedNoFurtherPieces) {
  const auto colors = color_two_puzzles("start = ['BB', '..']", "start = ['H.', 'H.']",
                                        /*are_labels_positional=*/true);
  EXPECT_EQ(colors[0].at("B"), colors[1].at("H"));
}

TEST(PieceColorsTest, PiecesThatAGoalAcceptsForEachOtherShareOneColor) {
  const auto colors = color_two_puzzles(
      "start = ['ace', 'bdf', '...']\ngoal = ['...', 'ab.', 'cd.']\n"
      "interchangeable = [['a', 'b'], ['c', 'd'], ['e', 'f']]",
      "start = ['a.']");
  EXPECT_EQ(colors[0].at("a"), colors[0].at("b"));
  EXPECT_EQ(colors[0].at("c"), colors[0].at("d"));
  EXPECT_EQ(
      std::set({colors[0].at("a"), colors[0].at("c"), colors[0].at("e"), colors[0].at("f")}).size(),
      4);
}

}  // namespace
}  // namespace neroli
