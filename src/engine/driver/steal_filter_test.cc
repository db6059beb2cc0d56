#include "engine/driver/steal_filter.h"

#include <gmock/gmock.h>

namespace neroli {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

std::map<NodeId, std::uint32_t> create_steal_percents(NodeId node_count, std::uint32_t percent) {
  std::map<NodeId, std::uint32_t> percents;
  for (NodeId node_id = 0; node_id < node_count; ++node_id) percents[node_id] = percent;
  return percents;
}

TEST(StealFilterTest, LargerClusterToleratesLessStealTime) {
  const auto select_among = [](NodeId node_count) {
    auto percents = create_steal_percents(node_count, 2);
    percents[1] = 12;
    percents[2] = 40;
    return StealFilter().select_omitted_nodes(percents, 1, node_count);
  };
  EXPECT_THAT(select_among(500), ElementsAre(1, 2));
  EXPECT_THAT(select_among(64), ElementsAre(2));
  EXPECT_THAT(select_among(7), IsEmpty());
}

TEST(StealFilterTest, KeepsMachinesThatAreEquallySlow) {
  EXPECT_THAT(StealFilter().select_omitted_nodes(create_steal_percents(500, 40), 1, 500),
              IsEmpty());
}

TEST(StealFilterTest, OmitsAtMostAnEighth) {
  auto percents = create_steal_percents(160, 0);
  for (NodeId node_id = 0; node_id < 60; ++node_id) percents[node_id] = 90 - node_id;
  const std::set<NodeId> omitted_ids = StealFilter().select_omitted_nodes(percents, 1, 160);
  ASSERT_THAT(omitted_ids, SizeIs(20));
  EXPECT_EQ(*omitted_ids.rbegin(), 19);
}

TEST(StealFilterTest, RecoveredMachinesReturnInGroups) {
  StealFilter filter;
  auto percents = create_steal_percents(64, 0);
  for (NodeId node_id = 0; node_id < 6; ++node_id) percents[node_id] = 50;
  ASSERT_THAT(filter.select_omitted_nodes(percents, 1, 64), SizeIs(6));
  percents = {{0, 0}, {1, 0}, {2, 0}, {3, 15}, {4, 15}, {5, 50}};
  EXPECT_THAT(filter.select_omitted_nodes(percents, 58, 64), SizeIs(6));
  percents[3] = 0;
  EXPECT_THAT(filter.select_omitted_nodes(percents, 58, 64), ElementsAre(4, 5));
}

}  // namespace
}  // namespace neroli
