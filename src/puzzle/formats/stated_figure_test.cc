#include <fmt/core.h>

#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kStatedLot = "oooooooooBooAAoBoooooooooooooooooooo";

TEST(StatedFigureTest, ReadsGroupedDigits) {
  for (const char* text :
       {"1234567", "1,234,567", "1.234.567", "1 234 567", "1'234'567", "1’234’567", "12,34,567",
        "1,234,567.00", "1.234.567,00", "1.234567E+06"}) {
    EXPECT_THAT(parse_stated_figure(text).value().values, ElementsAre(1'234'567)) << text;
  }
  EXPECT_THAT(parse_stated_figure("8.000").value().values, ElementsAre(8000, 8));
}

TEST(StatedFigureTest, HasNoValueForOtherText) {
  for (const char* text : {"8 moves", "~8", "8-9", "8.5", "1,23", "1,234.567", "n/a", "#REF!",
                           "99999999999999999999", "nan"}) {
    EXPECT_THAT(parse_stated_figure(text).value().values, IsEmpty()) << text;
  }
}

TEST(StatedFigureTest, EndsACountAfterABoardOnlyAtTheSeparatorOfItsRow) {
  for (const char* row :
       {"8 {} 1,234", "8,{},\"1,234\"", "8;{};1.234", "8\t{}\t1 234", "8,{},1234,567",
        "8 {} 1234 567", "moves,board,positions\n8,{},\"1\u202F234\""}) {
    const std::string text = fmt::format(fmt::runtime(row), kStatedLot);
    EXPECT_EQ(get_figure_value(parse_puzzle_entries(text, "pack.txt").at(0).stated_positions), 1234)
        << text;
  }
}

TEST(StatedFigureTest, IgnoresNeitherOfTwoColumnsOfMoves) {
  const std::vector<PuzzleEntry> entries = parse_puzzle_entries(
      fmt::format("board,moves,optimal_moves\n{0},,99\n{0},2,99", kStatedLot), "pack.csv");
  EXPECT_EQ(get_figure_value(entries.at(0).stated_moves), 99);
  EXPECT_THAT(entries.at(1).stated_moves.value().values, IsEmpty());
}

TEST(StatedFigureTest, ReadsEachUsualNameOfTheOptimum) {
  const auto read_moves = [](const char* name) {
    const std::string text = fmt::format("board,{}\n{},99", name, kStatedLot);
    return parse_puzzle_entries(text, "pack.csv").at(0).stated_moves;
  };
  for (const char* name : {"Min moves", "Min. Moves", "# of moves", "move_count", "Moves (optimal)",
                           "Solution length", "Optimum", "Moves to solve"}) {
    EXPECT_EQ(get_figure_value(read_moves(name)), 99) << name;
  }
  for (const char* name : {"Max moves", "optimal_first_moves", "hardest_start_moves", "Solution"})
    EXPECT_FALSE(read_moves(name)) << name;
  const std::string text = fmt::format("board,Moves,Optimal\n{},22,yes", kStatedLot);
  EXPECT_EQ(get_figure_value(parse_puzzle_entries(text, "pack.csv").at(0).stated_moves), 22);
}

TEST(StatedFigureTest, TakesNoSizeOfTheBoardForAFigure) {
  for (const char* size : {"6x6", "small"}) {
    const std::string text = fmt::format("board,size\n{},{}", kStatedLot, size);
    EXPECT_FALSE(parse_puzzle_entries(text, "pack.csv").at(0).stated_positions) << size;
  }
}

}  // namespace
}  // namespace neroli
