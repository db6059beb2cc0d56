#include "engine/balance/round_width.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

std::uint32_t choose_width_of_600(std::uint32_t width, std::uint64_t frontier_size) {
  SearchTuning tuning;
  tuning.positions_per_thread = 40'000;
  return choose_width(
      width, {.frontier_size = frontier_size, .member_count = 600, .node_count = 600}, tuning);
}

TEST(RoundWidthTest, ThinFrontierStaysOnOneNode) {
  EXPECT_EQ(choose_width_of_600(1, 79'999), 1);
  EXPECT_EQ(choose_width_of_600(25, 19'999), 1);
}

TEST(RoundWidthTest, NarrowsOnlyIfThatRepaysTheTables) {
  const auto choose_width_of_64 = [](std::uint64_t work_milliseconds) {
    return choose_width(64,
                        {.frontier_size = 400'000,
                         .member_count = 64,
                         .node_count = 64,
                         .work_nanoseconds = work_milliseconds * 1'000'000},
                        {});
  };
  EXPECT_EQ(choose_width_of_64(300), 64);
  EXPECT_EQ(choose_width_of_64(200), 16) << "the fastest width is 20, and a row has 8 slots";
}

TEST(RoundWidthTest, MeasuredCostNarrowsOnlyShrinkingSearchWithoutTables) {
  PartitionPlanInput input{.frontier_size = 20'000'000, .member_count = 600, .node_count = 600};
  EXPECT_EQ(choose_width(600, input, {}), 600);
  input.round_cost_percent = 800;
  EXPECT_EQ(choose_width(600, input, {}), 50);
  input.is_growing = true;
  EXPECT_EQ(choose_width(600, input, {}), 600);
  input.is_growing = false;
  input.has_tables = true;
  EXPECT_EQ(choose_width(600, input, {}), 600);
}

TEST(RoundWidthTest, FirstRowFillsBeforeTheOthers) {
  EXPECT_EQ(choose_width_of_600(1, 1'000'000'000), 25);
  EXPECT_EQ(choose_width_of_600(25, 1'000'000'000), 600);
}

TEST(RoundWidthTest, SmallChangeOfFrontierKeepsWidth) {
  EXPECT_EQ(choose_width_of_600(250, 5'000'000), 250);
  EXPECT_EQ(choose_width_of_600(250, 15'000'000), 250);
}

TEST(RoundWidthTest, WidthFollowsFrontierToThePowerOfTwoThirds) {
  EXPECT_EQ(choose_width_of_600(600, 2'500'000), 100);
  EXPECT_EQ(choose_width_of_600(600, 2'500'000 / 8), 25);
}

TEST(RoundWidthTest, WideFrontierTakesTheLastRow) {
  EXPECT_EQ(choose_width_of_600(575, 1'000'000'000), 600);
}

}  // namespace
}  // namespace neroli
