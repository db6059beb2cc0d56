#include "search/bounds/bound_catalog.h"

#include <gtest/gtest.h>

#include <string_view>

#include "bound_evaluation.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/position.h"

namespace neroli {
namespace {

constexpr std::string_view kCatalogTiles = R"(
kind = "sliding"
metric = "step"
start = ["HGFE", "DCBA", "KJI."]
goal = ["ABCD", "EFGH", "IJK."]
)";
constexpr std::string_view kCatalogTray = R"(
kind = "sliding"
metric = "piece"
start = ["aXXb", "aXXb", "cdde", "cfge", "h..i"]
goal = ["....", "....", "....", ".XX.", ".XX."]
)";

class BoundCatalogTest : public testing::TestWithParam<std::string_view> {
 protected:
  static constexpr BoundChoice kChoice{.level = 2};

  // Returns the start's bound, or nothing if the construction exceeds `part_budget`.
  std::optional<MoveBound> evaluate_start(BoundCatalog& catalog, std::size_t& part_budget) {
    try {
      const auto bound = catalog.get_bound(kChoice, create_stopping_context(part_budget));
      return evaluate_positions(*space_, *bound, {get_start_position(puzzle_)})[0];
    } catch (const TaskStoppedError&) {
      return std::nullopt;
    }
  }

  Puzzle puzzle_ = parse_toml_puzzle(GetParam()).puzzle;
  std::shared_ptr<const PositionSpace> space_ = create_position_space(puzzle_);
  MemoryAccountant accountant_{1 << 30};
  BoundCatalog catalog_{puzzle_, *space_, accountant_};
};

TEST_P(BoundCatalogTest, ContinuesAConstructionThatNoCallHasTheTimeFor) {
  BoundCatalog other_catalog(puzzle_, *space_, MemoryAccountant());
  std::size_t remaining_count = SIZE_MAX;
  const std::optional<MoveBound> expected_bound = evaluate_start(other_catalog, remaining_count);
  const std::size_t part_count = SIZE_MAX - remaining_count;
  std::optional<MoveBound> bound;
  int call_count = 0;
  for (; !bound && call_count < 10; ++call_count) {
    std::size_t part_budget = part_count / 4;
    bound = evaluate_start(catalog_, part_budget);
  }
  EXPECT_GE(call_count, 4);
  EXPECT_EQ(bound, expected_bound);
}

TEST_P(BoundCatalogTest, ChargesAndEvictsAnUnfinishedConstruction) {
  std::size_t part_budget = 10;
  ASSERT_EQ(evaluate_start(catalog_, part_budget), std::nullopt);
  EXPECT_EQ(accountant_.get_reserved_bytes(),
            catalog_.estimate_cost(kChoice.level).peak_byte_count);
  EXPECT_TRUE(accountant_.reserve_bytes_evicting(accountant_.get_capacity_bytes(),
                                                 MemoryClass::kEvictable));
  part_budget = SIZE_MAX;
  EXPECT_GT(evaluate_start(catalog_, part_budget), 0);
}

INSTANTIATE_TEST_SUITE_P(Families, BoundCatalogTest, testing::Values(kCatalogTiles, kCatalogTray),
                         [](const auto& parameter) {
                           return parameter.index == 0 ? "Additive" : "Anonymous";
                         });

}  // namespace
}  // namespace neroli
