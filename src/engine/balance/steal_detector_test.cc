#include "engine/balance/steal_detector.h"

#include <gmock/gmock.h>

namespace neroli {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Each member reports after 30 ms, with little steal time. Slot i has node ID 1000 + i.
class StealDetectorTest : public ::testing::Test {
 protected:
  void add_members(NodeId member_count) {
    for (NodeId slot = 0; slot < member_count; ++slot) {
      state.add_members()->set_node_id(1000 + slot);
      summary.add_busy_microseconds(30'000);
      summary.add_steal_percents(2);
    }
  }
  void set_member(int slot, Duration busy_time, std::uint32_t steal_percent) {
    summary.set_busy_microseconds(slot, busy_time / 1us);
    summary.set_steal_percents(slot, steal_percent);
  }
  // Returns the result of the last round.
  std::vector<NodeId> add_rounds(int round_count) {
    std::vector<NodeId> node_ids;
    while (round_count-- > 0) node_ids = detector.add_round(state, summary, 1600ms);
    return node_ids;
  }

  wire::SearchState state;
  wire::RoundSummary summary;
  StealDetector detector;
};

TEST_F(StealDetectorTest, LateMembersLeaveTogetherAfterTheirSecondDelay) {
  add_members(500);
  set_member(7, 2s, 40);
  set_member(8, 150ms, 40);
  EXPECT_THAT(add_rounds(1), IsEmpty());
  set_member(9, 150ms, 20);
  EXPECT_THAT(add_rounds(1), ElementsAre(1007, 1008, 1009));
}

TEST_F(StealDetectorTest, NeedsBothDelayAndStealTime) {
  add_members(500);
  set_member(7, 150ms, 2);
  set_member(8, 30ms, 60);
  EXPECT_THAT(add_rounds(100), IsEmpty());
}

TEST_F(StealDetectorTest, KeepsMembersWhileAllHaveStealTime) {
  add_members(500);
  for (int slot = 0; slot < 500; ++slot) set_member(slot, slot == 7 ? 150ms : 30ms, 30);
  EXPECT_THAT(add_rounds(100), IsEmpty());
}

TEST_F(StealDetectorTest, OneOfFewMembersStaysUntilTheBalancerHasFailed) {
  add_members(8);
  set_member(3, 150ms, 40);
  EXPECT_THAT(add_rounds(7), IsEmpty());
  EXPECT_THAT(add_rounds(1), ElementsAre(1003));
}

TEST_F(StealDetectorTest, DriverLeavesOnlyAfterItsTimeout) {
  add_members(500);
  set_member(0, 130ms, 40);
  EXPECT_THAT(add_rounds(17), IsEmpty());
  EXPECT_THAT(add_rounds(1), ElementsAre(1000));
}

}  // namespace
}  // namespace neroli
