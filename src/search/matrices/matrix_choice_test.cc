#include "search/matrices/matrix_choice.h"

#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "puzzle/formats/puzzle_file.h"

namespace neroli {

namespace {

// Replays the histogram of a workload, and returns the position count at its conversion.
std::optional<std::uint64_t> find_conversion_count(const std::string& name,
                                                   std::uint64_t memory_bytes = 1U << 30,
                                                   std::uint64_t max_position_count = UINT64_MAX) {
  const std::string stem = NEROLI_SOURCE_DIRECTORY "/workloads/" + name;
  const Puzzle puzzle = read_single_puzzle(stem + ".toml").puzzle;
  const nlohmann::json expected = nlohmann::json::parse(std::ifstream(stem + ".expected.json"));
  std::vector<std::uint64_t> histogram;
  std::uint64_t position_count = 0;
  std::shared_ptr<const MatrixPlan> plan;
  for (const nlohmann::json& count : expected.at("depth_histogram")) {
    position_count += histogram.emplace_back(count.get<std::uint64_t>());
    if (!is_matrix_choice_due(histogram, position_count)) continue;
    if (!can_any_plan_break_even(histogram, max_position_count)) continue;
    if (!plan)
      plan = propose_matrix_plan(puzzle, position_count, get_matrix_plan_limits(memory_bytes));
    if (plan && are_matrices_faster(*plan, histogram, max_position_count, memory_bytes))
      return position_count;
  }
  return std::nullopt;
}

TEST(MatrixChoiceTest, ConvertsDenseDesignsEarly) {
  for (const std::string name : {"sliding-step-2g", "tiles-2x7-44g"}) {
    EXPECT_LT(find_conversion_count(name).value_or(UINT64_MAX), 100'000'000) << name;
  }
}

TEST(MatrixChoiceTest, KeepsPositionsForSmallSparseAndMostlyUnreachableDesigns) {
  for (const std::string name : {"small-axes", "sliding-slide-30m", "sliding-skewed",
                                 "untuned-sliding-7x6", "untuned-sliding-wide-key"}) {
    EXPECT_EQ(find_conversion_count(name), std::nullopt) << name;
  }
}

TEST(MatrixChoiceTest, KeepsPositionsIfThePositionLimitPrecedesTheBreakEven) {
  EXPECT_EQ(find_conversion_count("tiles-2x7-44g", 1U << 30, 100'000'000), std::nullopt);
}

TEST(MatrixChoiceTest, NoPlanBreaksEvenWithANarrowFrontierOrALowPositionLimit) {
  EXPECT_FALSE(can_any_plan_break_even(std::vector<std::uint64_t>(10'000, 20'000), UINT64_MAX));
  const std::vector<std::uint64_t> growing_histogram{1, 1000, 1'000'000};
  EXPECT_TRUE(can_any_plan_break_even(growing_histogram, UINT64_MAX));
  EXPECT_FALSE(can_any_plan_break_even(growing_histogram, 50'000'000));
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

TEST(MatrixChoiceTest, KeepsPositionsIfTheTablesExceedTheMemory) {
  EXPECT_EQ(find_conversion_count("sliding-step-2g", 64 << 20), std::nullopt);
}

}  // namespace

}  // namespace neroli
