// Guards the speed of `auto` with counts: a search that converts late expands single positions,
// which cost several times as much as those of matrices.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "search/representation_catalog.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

// Replays the histogram of a workload as one machine would, and returns the share of its positions
// that precede the conversion to matrices: 1 if there is none.
double compute_conversion_share(const std::string& name, std::uint64_t memory_bytes = 4ULL << 30,
                                std::uint64_t max_position_count = UINT64_MAX) {
  const Puzzle puzzle = read_workload(name);
  const auto expected =
      nlohmann::json::parse(std::ifstream(get_workload_directory() / (name + ".expected.json")));
  const MemoryAccountant accountant(memory_bytes);
  RepresentationCatalog catalog(puzzle, create_position_space(puzzle), accountant,
                                create_table_budget(accountant));
  const RepresentationCatalog::Pin pin = catalog.pin_representations();
  const nlohmann::json& goal_depth = expected.at("optimal_moves");
  std::vector<std::uint64_t> histogram;
  std::uint64_t position_count = 0;
  for (const nlohmann::json& count : expected.at("depth_histogram")) {
    position_count += histogram.emplace_back(count.get<std::uint64_t>());
    const bool awaits_goal =
        !puzzle.goals.empty() && (goal_depth.is_null() || goal_depth >= histogram.size());
    if (catalog.is_choice_due(histogram, position_count) &&
        catalog.choose_next(histogram, max_position_count, /*machine_count=*/1, awaits_goal, {})
                .kind == RepresentationKind::kMatrices)
      break;
  }
  return static_cast<double>(position_count) / expected.at("reachable_positions").get<double>();
}

TEST(ConversionShareTest, DenseDesignsConvertEarly) {
  for (const std::string name :
       {"trays/tray-1-1-step", "trays/tray-1-2-piece", "trays/tray-2-0-piece",
        "trays/tray-2-1-step", "trays/tray-2-2-piece", "trays/tray-2-3-slide",
        "trays/tray-3-0-piece", "trays/tray-3-1-step", "trays/tray-3-2-piece", "tiles-2x7-44g",
        "distinct-two-empty"}) {
    EXPECT_LT(compute_conversion_share(name), 0.0015) << name;
  }
}

TEST(ConversionShareTest, SlowlyGrowingDesignsConvertBeforeTheirWideDepths) {
  EXPECT_LT(compute_conversion_share("greyhound-bus"), 0.001);
  EXPECT_LT(compute_conversion_share("sliding-piece-2g"), 0.015);
  EXPECT_LT(compute_conversion_share("sliding-step-40g"), 0.002);
  EXPECT_LT(compute_conversion_share("sliding-step-2g"), 0.005);
  EXPECT_LT(compute_conversion_share("distinct-mixed"), 0.2);
}

TEST(ConversionShareTest, SmallSparseAndMostlyUnreachableDesignsKeepPositions) {
  for (const std::string name : {"small-axes", "sliding-slide-30m", "sliding-skewed",
                                 "untuned-sliding-7x6", "untuned-sliding-wide-key"}) {
    EXPECT_EQ(compute_conversion_share(name), 1) << name;
  }
}

TEST(ConversionShareTest, KeepsPositionsIfThePositionLimitPrecedesTheBreakEven) {
  EXPECT_EQ(compute_conversion_share("tiles-2x7-44g", 1U << 30, 100'000'000), 1);
}

TEST(ConversionShareTest, KeepsPositionsIfTheTablesExceedTheMemory) {
  EXPECT_EQ(compute_conversion_share("sliding-step-2g", 64 << 20), 1);
}

}  // namespace
}  // namespace neroli
