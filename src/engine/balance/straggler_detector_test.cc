#include "engine/balance/straggler_detector.h"

#include <gmock/gmock.h>

#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;
using ::testing::SizeIs;

// Eight members with equal speeds and link delays of 10 ms. Slot i has node ID 100 + i.
class StragglerDetectorTest : public ::testing::Test {
 protected:
  StragglerDetectorTest() {
    for (NodeId slot = 0; slot < 8; ++slot) {
      state.add_members()->set_node_id(100 + slot);
      summary.add_thread_speeds(1000);
      summary.add_link_milliseconds(10);
    }
  }

  // Returns the stragglers after the last round.
  std::map<NodeId, Duration> add_rounds(int round_count, Duration elapsed = 200ms) {
    std::map<NodeId, Duration> stragglers;
    while (round_count-- > 0) stragglers = detector.add_round(state, summary, elapsed);
    return stragglers;
  }

  wire::SearchState state;
  wire::RoundSummary summary;
  StragglerDetector detector;
};

TEST_F(StragglerDetectorTest, ModerateDifferencesAreTolerated) {
  summary.set_thread_speeds(2, 400);
  summary.set_thread_speeds(3, 0);
  summary.set_link_milliseconds(5, 35);
  add_sum(*summary.mutable_counters(), kExpandedCounter, 8'000'000);
  EXPECT_THAT(add_rounds(100, 50ms), IsEmpty());
}

TEST_F(StragglerDetectorTest, HundredsOfMembersNeedStrongerAndLongerEvidence) {
  for (NodeId slot = 8; slot < 500; ++slot) {
    state.add_members()->set_node_id(100 + slot);
    summary.add_thread_speeds(1000);
    summary.add_link_milliseconds(10);
  }
  summary.set_link_milliseconds(5, 150);
  summary.set_link_milliseconds(6, 250);
  EXPECT_THAT(add_rounds(10), ElementsAre(Pair(106, 400ms)));
}

TEST_F(StragglerDetectorTest, IgnoresTheSpeedOfAnIdleDriver) {
  summary.set_thread_speeds(0, 10);
  summary.set_is_driver_idle(true);
  add_sum(*summary.mutable_counters(), kExpandedCounter, 8'000'000);
  EXPECT_THAT(add_rounds(10), IsEmpty());
}

TEST_F(StragglerDetectorTest, FindsEachMemberWithSlowLinksAfterSeveralRounds) {
  summary.set_link_milliseconds(1, 900);
  summary.set_link_milliseconds(5, 100);
  EXPECT_THAT(add_rounds(2), IsEmpty());
  EXPECT_THAT(add_rounds(1), ElementsAre(Pair(101, 600ms), Pair(105, 600ms)));
}

TEST_F(StragglerDetectorTest, ShortDelayDoesNotMatterInLongRounds) {
  summary.set_link_milliseconds(5, 100);
  EXPECT_THAT(add_rounds(100, 5s), IsEmpty());
}

TEST_F(StragglerDetectorTest, FindsSlowProcessorOnlyInLargeRounds) {
  summary.set_thread_speeds(2, 100);
  EXPECT_THAT(add_rounds(3), IsEmpty());
  add_sum(*summary.mutable_counters(), kExpandedCounter, 8'000'000);
  EXPECT_THAT(add_rounds(3), ElementsAre(Pair(102, 600ms)));
}

TEST_F(StragglerDetectorTest, FindsAThrottledMemberOnlyIfItCostsMoreThanItContributes) {
  for (int slot = 0; slot < 8; ++slot) {
    summary.add_processor_percents(slot == 2 ? 20 : 95);
    summary.add_expanded_counts(slot == 2 ? 200 : 1000);
    summary.add_busy_microseconds(200'000);
  }
  EXPECT_THAT(add_rounds(100, 204ms), IsEmpty());
  detector = {};
  summary.set_busy_microseconds(2, 700'000);
  EXPECT_THAT(add_rounds(1, 700ms), ElementsAre(Pair(102, 1200ms)));

  detector = {};
  summary.set_busy_microseconds(2, 250'000);
  EXPECT_THAT(add_rounds(9, 250ms), IsEmpty()) << "a handover costs more than the delays so far";
  EXPECT_THAT(add_rounds(1, 250ms), SizeIs(1));
}

TEST_F(StragglerDetectorTest, BlamesAThrottledMemberNeitherForTheExchangeNorForASpill) {
  for (int slot = 0; slot < 8; ++slot) {
    summary.add_processor_percents(slot == 2 ? 20 : 95);
    summary.add_expanded_counts(1000);
    summary.add_busy_microseconds(slot == 2 ? 1'000'000 : 3'000'000);
  }
  EXPECT_THAT(add_rounds(100, 10s), IsEmpty());

  detector = {};
  summary.set_busy_microseconds(2, 15'000'000);
  EXPECT_THAT(add_rounds(1, 15s), SizeIs(1));
  add_sum(*state.mutable_counters(), kSpilledByteCounter, 1);
  EXPECT_THAT(add_rounds(100, 15s), IsEmpty());
}

TEST_F(StragglerDetectorTest, NormalRoundRestartsTheCount) {
  for (const std::uint32_t delay : {100, 10, 100}) {
    summary.set_link_milliseconds(5, delay);
    EXPECT_THAT(add_rounds(2), IsEmpty());
  }
}

// Member 0 takes `slowdown` times as long for each of its 10 tasks as the others, which have ended.
std::optional<NodeId> find_step_straggler(NodeId member_count, std::uint64_t slowdown) {
  constexpr std::uint64_t kTaskCount = 10;
  constexpr std::uint64_t kTaskMicroseconds = 100'000;
  const auto create_progress = [](std::uint64_t finished_count, std::uint64_t factor) {
    wire::StepProgress progress;
    progress.set_thread_count(1);
    progress.set_finished_task_count(finished_count);
    progress.set_remaining_task_count(kTaskCount - finished_count);
    progress.set_finished_load(1000 * finished_count);
    progress.set_busy_microseconds(finished_count * factor * kTaskMicroseconds);
    return progress;
  };
  std::map<NodeId, wire::StepProgress> members;
  for (NodeId id = 1; id < member_count; ++id) members[id] = create_progress(kTaskCount, 1);
  StepStragglerDetector detector;
  members[0] = create_progress(2, slowdown);
  EXPECT_EQ(detector.add_progress(members, 1s), std::nullopt) << "one window is no evidence";
  members[0] = create_progress(4, slowdown);
  return detector.add_progress(members, 1s);
}

TEST(StepStragglerDetectorTest, HundredsOfMembersNeedAGreaterDelay) {
  EXPECT_EQ(find_step_straggler(/*member_count=*/100, /*slowdown=*/8), 0);
  EXPECT_EQ(find_step_straggler(/*member_count=*/500, /*slowdown=*/8), std::nullopt);
  EXPECT_EQ(find_step_straggler(/*member_count=*/500, /*slowdown=*/12), 0);
}

}  // namespace
}  // namespace neroli
