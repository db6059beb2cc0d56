#include "search/matrices/matrix_choice.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "puzzle/formats/native_format.h"
#include "puzzle/formats/puzzle_file.h"

namespace neroli {

namespace {

TEST(MatrixChoiceTest, NoPlanBreaksEvenWithANarrowFrontierOrALowPositionLimit) {
  EXPECT_EQ(compute_plan_budget(std::vector<std::uint64_t>(10'000, 20'000), UINT64_MAX), 0);
  const std::vector<std::uint64_t> growing_histogram{1, 1000, 1'000'000};
  EXPECT_EQ(compute_plan_budget(growing_histogram, UINT64_MAX), 1'001'001);
  EXPECT_EQ(compute_plan_budget(growing_histogram, 50'000'000), 0);
}

TEST(MatrixChoiceTest, AWideFrontierConvertsADensePlanWithoutGrowthUntilItShrinks) {
  constexpr std::uint64_t kMemoryBytes = 1U << 30;
  const auto is_faster = [](const std::string& name, const std::vector<std::uint64_t>& histogram) {
    const Puzzle puzzle =
        read_single_puzzle(NEROLI_SOURCE_DIRECTORY "/workloads/" + name + ".toml").puzzle;
    const auto plan = propose_matrix_plan(puzzle, compute_plan_budget(histogram, UINT64_MAX),
                                          get_matrix_plan_limits(kMemoryBytes));
    return plan && are_matrices_faster(*plan, histogram, UINT64_MAX, kMemoryBytes);
  };
  std::vector<std::uint64_t> histogram(200, 12'000'000);
  EXPECT_TRUE(is_faster("sliding-step-40g", histogram));
  EXPECT_FALSE(is_faster("sliding-step-40g", std::vector<std::uint64_t>(200, 5'000'000)));
  EXPECT_FALSE(is_faster("sliding-piece-2g", std::vector<std::uint64_t>(40, 5'000'000)))
      << "a thin plan";
  histogram.front() = 20'000'000;
  EXPECT_FALSE(is_faster("sliding-step-40g", histogram));
}

TEST(MatrixChoiceTest, TheForecastMustRepayTheVisitsOfManySmallBands) {
  constexpr std::uint64_t kMemoryBytes = 1U << 30;
  const auto is_faster = [](const Puzzle& puzzle, const std::vector<std::uint64_t>& histogram) {
    return are_matrices_faster(*choose_matrix_plan(puzzle, get_matrix_plan_limits(kMemoryBytes)),
                               histogram, UINT64_MAX, kMemoryBytes);
  };
  // 27,000 bands. The forecasts are 1.0 and 1.3 billion, and the break-even is 1.4 billion.
  const Puzzle thin_puzzle =
      read_single_puzzle(NEROLI_SOURCE_DIRECTORY "/workloads/sliding-piece-2g.toml").puzzle;
  EXPECT_FALSE(is_faster(thin_puzzle, {7'550'000, 1'550'000}));
  EXPECT_TRUE(is_faster(thin_puzzle, {7'140'000, 1'560'000}));

  // 5,000 bands, and three times the break-even in legal positions. The forecasts are 0.1 and 0.9
  // billion.
  const Puzzle small_band_puzzle = parse_toml_puzzle(
                                       "metric = 'piece'\nstart = ['.MMLL', 'GGMDD', 'E.KKD', "
                                       "'BBJAN', 'BBCAH', 'FFCC.', 'FFII.']")
                                       .puzzle;
  EXPECT_FALSE(is_faster(small_band_puzzle, {4'100'000, 530'000}));
  EXPECT_TRUE(is_faster(small_band_puzzle, {7'550'000, 1'550'000}));
}

TEST(MatrixChoiceTest, ProposesAPlanAtAnyCountUntilTheFullLimitsHaveFailed) {
  const Puzzle puzzle =
      read_single_puzzle(NEROLI_SOURCE_DIRECTORY "/workloads/small-axes.toml").puzzle;
  constexpr std::uint64_t kPositionCount = 1U << 31;
  EXPECT_NE(propose_matrix_plan(puzzle, kPositionCount, get_matrix_plan_limits(1U << 30), 1U << 17),
            nullptr);
  EXPECT_EQ(propose_matrix_plan(puzzle, kPositionCount, get_matrix_plan_limits(1U << 30),
                                kPositionCount / 2),
            nullptr);
}

TEST(MatrixChoiceTest, ListsManyMovesOnlyForALargeSearch) {
  const Puzzle puzzle =
      parse_toml_puzzle("metric = 'piece'\nstart = ['A....', '.....', '.....', '.....', '...B.']")
          .puzzle;
  const MatrixPlanLimits limits = get_matrix_plan_limits(1U << 30);
  EXPECT_EQ(propose_matrix_plan(puzzle, 1U << 17, limits), nullptr);
  EXPECT_NE(propose_matrix_plan(puzzle, 1U << 24, limits), nullptr);
}

TEST(MatrixChoiceTest, CutsNumberedTilesAcrossTheirShortSide) {
  const auto reads_by_column = [](const std::string& rows) {
    const Puzzle puzzle = parse_toml_puzzle("distinct = true\nstart = " + rows).puzzle;
    return (choose_matrix_plan(puzzle, get_matrix_plan_limits(1U << 30))->parameters & 4) != 0;
  };
  EXPECT_TRUE(reads_by_column("['.ABC', 'DEFG']"));
  EXPECT_FALSE(reads_by_column("['.A', 'BC', 'DE', 'FG']"));
}

TEST(MatrixChoiceTest, MoreMachinesNeedALargerDesign) {
  const auto can_use_machines = [](const std::string& name, std::size_t machine_count) {
    const Puzzle puzzle =
        read_single_puzzle(NEROLI_SOURCE_DIRECTORY "/workloads/" + name + ".toml").puzzle;
    return can_matrices_use_machines(*choose_matrix_plan(puzzle, get_matrix_plan_limits(1U << 30)),
                                     machine_count);
  };
  EXPECT_TRUE(can_use_machines("trays/tray-3-1-step", 32));
  EXPECT_FALSE(can_use_machines("sliding-step-2g", 64));
  EXPECT_TRUE(can_use_machines("sliding-step-40g", 64));
  EXPECT_TRUE(can_use_machines("sliding-step-40g", 500));
  EXPECT_TRUE(can_use_machines("large/stairwell-piece", 600));
}

TEST(MatrixChoiceTest, OnlyLargeDensePlansReplaceWeightedPositions) {
  const auto has_dense_plan = [](const std::string& name, std::uint64_t max_position_count) {
    const Puzzle puzzle =
        read_single_puzzle(NEROLI_SOURCE_DIRECTORY "/workloads/" + name + ".toml").puzzle;
    return propose_dense_matrix_plan(puzzle, max_position_count, 1U << 30,
                                     get_matrix_plan_limits(1U << 30)) != nullptr;
  };
  EXPECT_TRUE(has_dense_plan("sliding-step-2g", UINT64_MAX));
  EXPECT_FALSE(has_dense_plan("sliding-step-2g", 200'000'000));
  EXPECT_FALSE(has_dense_plan("sliding-gate-step", UINT64_MAX));
}

}  // namespace

}  // namespace neroli
