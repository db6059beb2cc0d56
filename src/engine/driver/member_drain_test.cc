#include "engine/driver/member_drain.h"

#include <gmock/gmock.h>

#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Four active members and an idle one. Slot i has node ID 100 + i.
class MemberDrainTest : public ::testing::Test {
 protected:
  MemberDrainTest() {
    for (NodeId slot = 0; slot < 5; ++slot) state.add_members()->set_node_id(100 + slot);
    state.set_width(4);
    tuning.drain_timeout = 8 * 35s;  // An eighth remains at this width.
  }

  // Returns the directives of the round.
  wire::RoundSummary run_round(Duration elapsed = 1s) {
    wire::RoundSummary directives;
    drain.add_directives(state, directives);
    state.set_step(state.step() + 1);
    drain.add_round(state, elapsed, now += elapsed);
    return directives;
  }

  SearchTuning tuning;
  wire::SearchState state;
  MemberDrain drain{tuning};
  TimePoint now;
};

TEST_F(MemberDrainTest, CountsDownUntilTheMemberIsRemoved) {
  run_round();
  drain.add_member(102, /*is_straggler=*/false, now);
  for (const std::uint32_t expected_count : {3, 2, 1, 1}) {
    const wire::RoundSummary directives = run_round();
    EXPECT_THAT(directives.draining_slots(), ElementsAre(2));
    EXPECT_EQ(directives.drain_round_count(), expected_count);
    EXPECT_FALSE(drain.needs_handover(state, now));
    EXPECT_THAT(drain.list_removed_ids(), IsEmpty());
  }
  state.mutable_members()->DeleteSubrange(2, 1);
  run_round();
  EXPECT_THAT(drain.list_removed_ids(), ElementsAre(102));
  EXPECT_EQ(run_round().drain_round_count(), 0);
}

TEST_F(MemberDrainTest, LongRoundsLeaveFewerMoves) {
  run_round(7s);
  drain.add_member(102, /*is_straggler=*/false, now);
  EXPECT_EQ(run_round(7s).drain_round_count(), 2);
  EXPECT_FALSE(drain.needs_handover(state, now));
  run_round(15s);
  EXPECT_TRUE(drain.needs_handover(state, now));
}

TEST_F(MemberDrainTest, StalledRoundOrTheDeadlineNeedsAHandover) {
  run_round();
  drain.add_member(102, /*is_straggler=*/false, now);
  EXPECT_FALSE(drain.needs_handover(state, now + 2s));
  EXPECT_TRUE(drain.needs_handover(state, now + 4s));
  while (!drain.is_overdue(102, now)) run_round();
  EXPECT_TRUE(drain.needs_handover(state, now));
}

TEST_F(MemberDrainTest, OnlyAWideSearchDrainsDuringRoundsOfSeconds) {
  tuning.drain_timeout = 35s;
  run_round(2s);
  drain.add_member(102, /*is_straggler=*/false, now);
  EXPECT_TRUE(drain.needs_handover(state, now));
  state.set_width(500);
  run_round(2s);
  EXPECT_FALSE(drain.needs_handover(state, now));
}

TEST_F(MemberDrainTest, IdleMemberNeedsAHandover) {
  run_round();
  drain.add_member(104, /*is_straggler=*/false, now);
  EXPECT_TRUE(drain.needs_handover(state, now));
}

TEST_F(MemberDrainTest, StragglerNeedsNoHandoverUntilItStops) {
  run_round(1min);
  drain.add_member(102, /*is_straggler=*/true, now);
  EXPECT_EQ(run_round(1min).drain_round_count(), 1);
  EXPECT_FALSE(drain.needs_handover(state, now));
  drain.add_member(102, /*is_straggler=*/false, now);
  EXPECT_TRUE(drain.needs_handover(state, now));
}

TEST_F(MemberDrainTest, StragglerThatBecomesIdleStays) {
  run_round();
  drain.add_member(103, /*is_straggler=*/true, now);
  state.set_width(3);
  run_round();
  EXPECT_FALSE(drain.is_draining());
  EXPECT_FALSE(drain.needs_handover(state, now));
}

TEST_F(MemberDrainTest, StoppingMemberWaitsForTheCheckpointThatReplacesItsLog) {
  state.set_checkpoint_step(1);
  run_round();
  drain.add_member(101, /*is_straggler=*/true, now);
  drain.add_member(102, /*is_straggler=*/false, now);
  state.mutable_members()->DeleteSubrange(1, 2);
  run_round();
  EXPECT_TRUE(run_round().requests_checkpoint());
  EXPECT_TRUE(drain.awaits_checkpoint(state, /*is_resize=*/false, 0s));
  state.set_checkpoint_step(state.step());
  EXPECT_FALSE(drain.awaits_checkpoint(state, /*is_resize=*/false, 0s));
}

TEST_F(MemberDrainTest, AwaitedCheckpointIsNotReplacedUntilItCanBeConfirmed) {
  state.set_step(7);
  state.set_pending_checkpoint_step(7);
  drain.await_checkpoint(/*step=*/7);
  drain.keep_pending_checkpoint(state);
  for (const bool is_replaced : {false, false, false, true}) {
    wire::RoundSummary directives;
    directives.set_requests_checkpoint(true);
    drain.add_directives(state, directives);
    EXPECT_EQ(directives.requests_checkpoint(), is_replaced) << "step=" << state.step();
    run_round();
  }
}

TEST_F(MemberDrainTest, WaitForACheckpointGrowsWithTheSearchAndEndsWithItsCopies) {
  drain.await_checkpoint(/*step=*/7);
  EXPECT_FALSE(drain.awaits_checkpoint(state, /*is_resize=*/false, 10s));
  EXPECT_TRUE(drain.awaits_checkpoint(state, /*is_resize=*/true, 59s));
  add_sum(*state.mutable_counters(), kSearchMicrosecondCounter, 1h / 1us);
  EXPECT_TRUE(drain.awaits_checkpoint(state, /*is_resize=*/false, 44s));
  EXPECT_FALSE(drain.awaits_checkpoint(state, /*is_resize=*/false, 45s));
  EXPECT_TRUE(drain.awaits_checkpoint(state, /*is_resize=*/true, 59min));
  drain.record_end_of_copies(/*step=*/6);
  EXPECT_TRUE(drain.awaits_checkpoint(state, /*is_resize=*/true, 0s));
  drain.record_end_of_copies(/*step=*/7);
  EXPECT_FALSE(drain.awaits_checkpoint(state, /*is_resize=*/true, 0s));
}

}  // namespace
}  // namespace neroli
