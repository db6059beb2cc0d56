#include "engine/balance/unit_neighbors.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace neroli {
namespace {

float get_edge_share(const UnitNeighbors& neighbors, std::uint32_t unit) {
  const auto edges = neighbors.list_edges();
  const auto edge = std::ranges::find(edges, unit, &UnitNeighbors::Edge::unit);
  return edge == edges.end() ? 0 : edge->weight / neighbors.get_total_weight();
}

TEST(UnitNeighborsTest, StartsWithTheAdjacentUnitsThatExist) {
  EXPECT_EQ(UnitNeighbors(1, 3).list_edges().size(), 2);
  EXPECT_EQ(UnitNeighbors(0, 1).list_edges().size(), 0);
}

TEST(UnitNeighborsTest, KeepsAFrequentNeighborAmongManyRareOnes) {
  UnitNeighbors neighbors(0, 1000);
  for (std::uint32_t sample = 0; sample < 1000; ++sample)
    neighbors.add_sample(sample % 4 == 0 ? 7 : sample);
  EXPECT_NEAR(get_edge_share(neighbors, 7), 0.25, 0.03);
}

TEST(UnitNeighborsTest, ForgetsOldSamples) {
  UnitNeighbors neighbors(0, 1000);
  for (std::uint32_t sample = 0; sample < 1000; ++sample)
    neighbors.add_sample(sample < 900 ? 7 : 8);
  EXPECT_GT(get_edge_share(neighbors, 8), 0.9);
}

}  // namespace
}  // namespace neroli
