#include "design/forecast/placement_count.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "design/test_helpers.h"
#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

constexpr std::size_t kLargeStateBudget = 1'000'000;

TEST(PlacementCountTest, CountsThePlacementsOfHuarongDao) {
  const Puzzle puzzle = read_workload("small-huarong-dao-piece");
  EXPECT_EQ(count_placements(puzzle, kLargeStateBudget), 65880);
  EXPECT_EQ(estimate_position_count(puzzle), 25955);
}

TEST(PlacementCountTest, KeepsTheOrderOfALaneAndGridlockedPieces) {
  const Puzzle puzzle =
      parse_test_puzzle("kind = 'parking'\nstart = ['AA.BBB.', 'CCDDEEE']").puzzle;
  EXPECT_EQ(count_placements(puzzle, kLargeStateBudget), 6);
}

TEST(PlacementCountTest, CountsOneParityOfNumberedTiles) {
  const auto count_tiles = [](const std::string& start) {
    return count_placements(parse_test_puzzle("distinct = true\nstart = " + start).puzzle,
                            kLargeStateBudget);
  };
  EXPECT_EQ(count_tiles("['123', '45.']"), 360);
  EXPECT_EQ(count_tiles("['123', '4..']"), 360);
  EXPECT_GE(count_tiles("['12.']"), 3);
}

TEST(PlacementCountTest, IsAnUpperBoundOnRandomPuzzles) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const Puzzle puzzle = generate_random_puzzle(seed, BoardSize::kSmall);
    EXPECT_GE(count_placements(puzzle, kLargeStateBudget),
              static_cast<double>(solve_reference(puzzle, {.thread_count = 1}).reachable_positions))
        << "seed=" << seed;
  }
}

TEST(PlacementCountTest, IsAnUpperBoundOfALotWithManyLanes) {
  // Each column has three cars and two empty cells, and thus 10 arrangements.
  std::string start;
  for (int row = 0; row < 14; ++row) {
    for (int column = 0; column < 14; ++column) {
      start += row < 12 ? fmt::format("c{}n{} ", column, row / 4) : ". ";
    }
    start += "\n";
  }
  const std::string keys = "kind = 'parking'\ntarget = 'c0n0'\nexit = 'top'\n";
  const double count =
      estimate_position_count(parse_test_puzzle(keys + "start = '''" + start + "'''").puzzle)
          .value();
  EXPECT_GE(count, 0.999e14);
  EXPECT_LE(count, 3e14);
}

TEST(PlacementCountTest, SamplesLargeDesigns) {
  for (const auto& [name, position_count] :
       {std::pair("sliding-step-40g", 38.8e9), {"parking-slide-2g", 1.6e9}}) {
    const Puzzle puzzle = read_workload(name);
    EXPECT_NEAR(count_placements(puzzle, 400'000).value() / position_count, 1, 0.3) << name;
    const double bound = estimate_position_count(puzzle).value();
    EXPECT_GT(bound, 1.1 * position_count) << name;
    EXPECT_LT(bound, 1.95 * position_count) << name;
  }
}

}  // namespace
}  // namespace neroli
