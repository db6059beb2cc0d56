#include "engine/protocol/exchange_grid.h"

#include <gmock/gmock.h>

#include <numeric>

namespace neroli {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::UnorderedElementsAreArray;

constexpr SearchTuning kGridTuning = [] {
  SearchTuning tuning;
  tuning.message_cost = 1000;
  tuning.stage_cost = 1000;
  tuning.byte_cost = 1;
  tuning.max_mesh_size = 64;
  return tuning;
}();

TEST(ExchangeGridTest, GroupDiffersInOneDigit) {
  const ExchangeGrid grid({3, 2}, 6);
  EXPECT_EQ(grid.get_width(), 6);
  EXPECT_THAT(grid.list_group(4, 0), ElementsAre(3, 4, 5));
  EXPECT_THAT(grid.list_group(4, 1), ElementsAre(1, 4));
}

class IncompleteGridTest : public ::testing::TestWithParam<ExchangeGrid> {
 protected:
  const ExchangeGrid grid = GetParam();
};

std::vector<ExchangeGrid> list_incomplete_grids() {
  std::vector<ExchangeGrid> grids;
  for (const std::uint32_t width : {2, 7, 13, 17, 23, 24}) grids.push_back({{4, 3, 2}, width});
  for (const std::uint32_t width : {11, 73, 84, 121})
    grids.push_back(choose_exchange_grid(width, 0, 121, kGridTuning));
  return grids;
}

INSTANTIATE_TEST_SUITE_P(Widths, IncompleteGridTest, ::testing::ValuesIn(list_incomplete_grids()));

TEST_P(IncompleteGridTest, EverySlotGetsEveryReportOnceAndInOrder) {
  std::vector<Slot> slots(grid.get_width());
  std::iota(slots.begin(), slots.end(), 0);
  std::vector<std::vector<Slot>> reports(slots.size());
  for (const Slot slot : slots) reports[slot] = {slot};
  for (std::size_t stage = 0; stage < grid.get_stage_count(); ++stage) {
    std::vector<std::vector<Slot>> merged(slots.size());
    for (const Slot slot : slots) {
      for (const Slot sender : grid.list_senders(slot, stage)) {
        EXPECT_THAT(grid.list_group(sender, stage), Contains(slot));
        std::ranges::copy(reports[sender], std::back_inserter(merged[slot]));
      }
    }
    reports = merged;
  }
  EXPECT_THAT(reports, ::testing::Each(slots));
}

TEST_P(IncompleteGridTest, EveryRouteUsesStagesInAscendingOrder) {
  for (Slot source = 0; source < grid.get_width(); ++source) {
    for (Slot destination = 0; destination < grid.get_width(); ++destination) {
      Slot slot = source;
      for (std::size_t stage = 0; stage < grid.get_stage_count() && slot != destination; ++stage) {
        const Slot hop = grid.get_next_hop(slot, destination);
        if (::testing::Value(grid.list_group(slot, stage), Contains(hop))) slot = hop;
      }
      EXPECT_EQ(slot, destination) << "source=" << source;
    }
  }
}

TEST(ExchangeGridTest, WidthFillsWholeRowsOnlyAboveMaxMeshSize) {
  EXPECT_EQ(round_down_width(37, 64, kGridTuning), 37);
  EXPECT_EQ(round_down_width(7, 100, kGridTuning), 7);
  EXPECT_EQ(round_down_width(37, 100, kGridTuning), 30);
}

TEST(ExchangeGridTest, ChosenGridHasRequestedWidth) {
  for (const std::size_t node_count : {1, 3, 32, 33, 64, 65, 600}) {
    for (std::uint32_t width = 1; width <= node_count; ++width) {
      EXPECT_EQ(choose_exchange_grid(width, 0, node_count, kGridTuning).get_width(), width)
          << "node_count=" << node_count;
    }
  }
}

TEST(ExchangeGridTest, LargerRoundsUseFewerStages) {
  EXPECT_THAT(choose_exchange_grid(16, 0, 16, kGridTuning).get_radices(), ElementsAre(4, 4));
  EXPECT_THAT(choose_exchange_grid(16, 1 << 30, 16, kGridTuning).get_radices(), ElementsAre(16));
  EXPECT_THAT(choose_exchange_grid(600, 1 << 30, 600, kGridTuning).get_radices(),
              ElementsAre(25, 24));
}

TEST(ExchangeGridTest, SmallRoundHasFewPeersWhateverTheFactorsOfItsWidth) {
  for (std::size_t node_count = 101; node_count <= 600; ++node_count) {
    for (const std::uint32_t width : {node_count, node_count - 1, node_count / 2}) {
      const ExchangeGrid grid = choose_exchange_grid(width, 0, node_count, kGridTuning);
      EXPECT_THAT(grid.get_radices(), ::testing::Each(::testing::Le(7)))
          << "node_count=" << node_count << " width=" << width;
    }
  }
}

TEST(ExchangeGridTest, ArrangesEachAvailableNodeOnceWithDriverFirst) {
  constexpr std::size_t kNodeCount = 40;  // The last row of the grid is partial.
  for (NodeId driver_id = 0; driver_id < kNodeCount; ++driver_id) {
    std::vector<NodeId> available(kNodeCount);
    std::iota(available.begin(), available.end(), 0);
    std::erase_if(available, [&](NodeId id) { return id != driver_id && id % 3 == 0; });
    const std::vector<NodeId> members = arrange_members(driver_id, available, kNodeCount);
    ASSERT_THAT(members, UnorderedElementsAreArray(available));
    EXPECT_EQ(members.front(), driver_id);
  }
}

}  // namespace
}  // namespace neroli
