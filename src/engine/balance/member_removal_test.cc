#include "engine/balance/member_removal.h"

#include <gmock/gmock.h>

#include "engine/algorithm/search_state.h"

namespace neroli {
namespace {

using ::testing::ElementsAre;

// Five active members and an idle one. Slot i has node ID 100 + i. Slots 1 and 3 own nothing.
class MemberRemovalTest : public ::testing::Test {
 protected:
  MemberRemovalTest() {
    for (NodeId slot = 0; slot < 6; ++slot) state.add_members()->set_node_id(100 + slot);
    state.set_width(5);
    plan.input_map = plan.output_map =
        std::make_shared<PartitionMap>(PartitionMap{{0, 100, 200}, {0, 4, 2}});
    plan.target_shares = {10, 0, 20, 0, 40};
  }

  Slot remove_members(std::initializer_list<Slot> slots, Slot own_slot) {
    wire::RoundSummary summary;
    summary.mutable_drained_slots()->Add(slots.begin(), slots.end());
    return remove_drained_members(summary, {.node_count = 6}, {}, own_slot, state, plan,
                                  draining_slots);
  }

  wire::SearchState state;
  SlotSet draining_slots{1, 3};
  PartitionPlan plan = create_even_partition_plan(5, 0, 6, {});
};

TEST_F(MemberRemovalTest, LastActiveMemberTakesTheSlot) {
  EXPECT_EQ(remove_members({1, 3}, 4), 1);
  EXPECT_THAT(list_member_node_ids(state), ElementsAre(100, 104, 102, 105));
  EXPECT_THAT(plan.input_map->owners, ElementsAre(0, 1, 2));
  EXPECT_THAT(plan.output_map->owners, ElementsAre(0, 1, 2));
  EXPECT_THAT(plan.target_shares, ElementsAre(10, 40, 20));
  EXPECT_EQ(state.width(), 3);
  EXPECT_EQ(plan.grid.get_width(), 3);
}

TEST_F(MemberRemovalTest, RemovedMemberIsBeyondTheWidth) {
  EXPECT_GE(remove_members({1, 3}, 3), 3);
}

TEST_F(MemberRemovalTest, DrainingMemberIsRenumbered) {
  draining_slots = {1, 4};
  remove_members({1}, 0);
  EXPECT_THAT(draining_slots, ElementsAre(1));
}

TEST_F(MemberRemovalTest, PredictsThePeers) {
  std::vector<NodeId> peer_ids;
  for (const wire::MemberId* peer : list_peers_after_removal(state, draining_slots, 4, 6, {}))
    peer_ids.push_back(peer->node_id());
  EXPECT_THAT(peer_ids, ElementsAre(100, 102));
}

TEST_F(MemberRemovalTest, OwnerOfARangeStays) {
  plan.output_map = std::make_shared<PartitionMap>(PartitionMap{{0, 100, 200}, {0, 4, 1}});
  EXPECT_EQ(remove_members({1}, 1), 1);
  EXPECT_EQ(state.members_size(), 6);
}

TEST_F(MemberRemovalTest, ChangeOfTheWidthPostponesTheRemoval) {
  plan.target_shares.push_back(10);
  EXPECT_EQ(remove_members({1}, 1), 1);
  EXPECT_EQ(state.members_size(), 6);
}

}  // namespace
}  // namespace neroli
