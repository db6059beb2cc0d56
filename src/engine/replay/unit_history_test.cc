#include "engine/replay/unit_history.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "engine/protocol/interval_set.h"

namespace neroli {
namespace {

constexpr std::uint64_t kRepresentationId = 1;
constexpr KeyWord kUnitSize = 10;

UnitHistory create_history(const std::vector<std::uint32_t>& unit_work) {
  const auto prefixes = std::make_shared<std::vector<KeyWord>>();
  wire::RoundSummary summary;
  for (const std::uint32_t work : unit_work) {
    prefixes->push_back(kUnitSize * prefixes->size());
    summary.add_unit_prefixes(prefixes->back());
    summary.add_unit_microseconds(work);
  }
  UnitHistory history;
  history.add_round(kRepresentationId, prefixes, summary);
  return history;
}

// Slot 0 holds all units from `lost_unit_count` on.
wire::ReplayPlan plan_loss(const UnitHistory& history, KeyWord lost_unit_count,
                           std::uint32_t member_count) {
  wire::ReplayPlan plan;
  plan.set_replay_width(1);
  plan.set_resume_width(member_count);
  *plan.add_steps()->add_snapshots()->mutable_intervals() =
      IntervalDeltaCoder().encode_next({{kUnitSize * lost_unit_count, kMaxPrefix}});
  history.assign_units(SearchTuning(), plan);
  return plan;
}

TEST(UnitHistoryTest, MembersGetEqualWorkInWholeUnits) {
  const std::vector<std::uint32_t> unit_work{6000, 1000, 1000, 2000, 3000, 2000, 3000, 9000};
  const wire::ReplayPlan plan = plan_loss(create_history(unit_work), 7, 3);
  ASSERT_EQ(plan.replay_width(), 3);
  ASSERT_EQ(plan.unit_owners_size(), 7);
  std::vector<std::uint32_t> member_work(3);
  for (int unit = 0; unit < plan.unit_owners_size(); ++unit) {
    EXPECT_EQ(plan.unit_prefixes(unit), kUnitSize * unit);
    member_work.at(plan.unit_owners(unit)) += unit_work[unit];
  }
  EXPECT_LE(std::ranges::max(member_work), 7000);
}

TEST(UnitHistoryTest, ReplayIsNoWiderThanItsUnits) {
  const wire::ReplayPlan plan = plan_loss(create_history(std::vector<std::uint32_t>(64)), 4, 50);
  EXPECT_EQ(plan.replay_width(), 4);
  EXPECT_EQ(std::set(plan.unit_owners().begin(), plan.unit_owners().end()).size(), 4);
}

TEST(UnitHistoryTest, ManyUnitsStayWithTheirNeighbors) {
  const wire::ReplayPlan plan = plan_loss(create_history(std::vector<std::uint32_t>(256)), 192, 3);
  EXPECT_EQ(plan.unit_owners_size(), 3 * SearchTuning().segments_per_member);
}

// Slots 0 and 1 hold two of six units each, and the step before the open one runs whole.
TEST(UnitHistoryTest, SurvivorsRunTheirOwnUnitsOfAWholeStep) {
  wire::ReplayPlan plan;
  plan.set_replay_width(1);
  plan.set_resume_width(2);
  plan.set_previous_width(3);
  IntervalDeltaCoder coder;
  *plan.add_steps()->mutable_intervals() = coder.encode_next(IntervalSet(1));
  *plan.add_steps()->mutable_intervals() = coder.encode_next(IntervalSet(1));
  for (const std::uint32_t slot : {0, 1}) {
    wire::SnapshotSource& source = *plan.mutable_steps(0)->add_snapshots();
    source.set_holder(slot);
    *source.mutable_intervals() = IntervalDeltaCoder().encode_next(
        {{2 * kUnitSize * slot, (2 * kUnitSize * (slot + 1)) - 1}});
  }
  create_history(std::vector<std::uint32_t>(6)).assign_units(SearchTuning(), plan);
  EXPECT_THAT(plan.unit_owners(), testing::ElementsAre(0, 0, 1, 1, 1, 0));
}

TEST(UnitHistoryTest, HasNoUnitsOfAnotherRepresentation) {
  EXPECT_FALSE(UnitHistory().has_units(0));
  EXPECT_TRUE(create_history({1}).has_units(kRepresentationId));
  EXPECT_FALSE(create_history({1}).has_units(kRepresentationId + 1));
}

}  // namespace
}  // namespace neroli
