#include "engine/exchange/hedge_buffer.h"

#include <gmock/gmock.h>

namespace neroli {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Frame 0 has been acknowledged after 5 ms, so the timeout is 10 + 2 * 5 ms.
class HedgeBufferTest : public ::testing::Test {
 protected:
  HedgeBufferTest() {
    buffer.add_frame("0", 0ms);
    buffer.acknowledge_frames(1, 5ms);
  }

  HedgeBuffer buffer{/*max_byte_count=*/4, /*min_timeout=*/10ms};
};

TEST_F(HedgeBufferTest, AcknowledgedFrameIsNotHedged) {
  buffer.add_frame("1", 100ms);
  buffer.acknowledge_frames(2, 105ms);
  EXPECT_FALSE(buffer.get_next_check_time(105ms));
  EXPECT_THAT(buffer.take_overdue_frames(1s), IsEmpty());
}

TEST_F(HedgeBufferTest, TimeoutOfFirstFrameHedgesAllFramesOnce) {
  buffer.add_frame("1", 100ms);
  buffer.add_frame("2", 119ms);
  EXPECT_THAT(buffer.take_overdue_frames(119ms), IsEmpty());
  EXPECT_THAT(buffer.take_overdue_frames(120ms), ElementsAre("1", "2"));
  EXPECT_THAT(buffer.take_overdue_frames(1s), IsEmpty());
}

TEST_F(HedgeBufferTest, DeferredFrameTimesOutLaterAndIsNotMeasured) {
  buffer.add_frame("1", 100ms, 1s);
  buffer.acknowledge_frames(2, 900ms);
  EXPECT_EQ(buffer.get_mean_delay(), 5ms);
  buffer.add_frame("2", 1s, 1s);
  EXPECT_THAT(buffer.take_overdue_frames(2019ms), IsEmpty());
  EXPECT_THAT(buffer.take_overdue_frames(2020ms), ElementsAre("2"));
}

TEST_F(HedgeBufferTest, TimeoutOfPromptFrameHedgesEarlierDeferredFrame) {
  buffer.add_frame("1", 100ms, 1s);
  buffer.add_frame("2", 200ms);
  EXPECT_THAT(buffer.take_overdue_frames(220ms), ElementsAre("1", "2"));
}

TEST_F(HedgeBufferTest, HedgesWithoutDelayUntilStalledFrameIsAcknowledged) {
  buffer.add_frame("1", 100ms);
  ASSERT_THAT(buffer.take_overdue_frames(120ms), ElementsAre("1"));
  buffer.add_frame("2", 130ms);
  EXPECT_THAT(buffer.take_overdue_frames(130ms), ElementsAre("2"));
  buffer.acknowledge_frames(2, 140ms);
  buffer.add_frame("3", 140ms);
  EXPECT_THAT(buffer.take_overdue_frames(140ms), IsEmpty());
  EXPECT_EQ(buffer.get_stall_count(), 1);
}

TEST_F(HedgeBufferTest, SlowLinkStopsBeingHedged) {
  constexpr Duration kLinkDelay = 200ms;
  bool was_hedged = true;
  std::uint64_t frame_count = 1;
  for (Duration now = 1s; frame_count < 6; now += 1s) {
    buffer.add_frame("x", now);
    was_hedged = false;
    for (Duration age = 0ms; age < kLinkDelay; age += 1ms) {
      was_hedged |= !buffer.take_overdue_frames(now + age).empty();
    }
    buffer.acknowledge_frames(++frame_count, now + kLinkDelay);
  }
  EXPECT_FALSE(was_hedged);
  EXPECT_GT(buffer.get_mean_delay(), kLinkDelay / 2);
}

TEST_F(HedgeBufferTest, SilentPeerDoesNotLookSlow) {
  buffer.add_frame("1", 100ms);
  ASSERT_THAT(buffer.take_overdue_frames(120ms), ElementsAre("1"));
  EXPECT_THAT(buffer.take_overdue_frames(10s), IsEmpty());
  EXPECT_EQ(buffer.get_mean_delay(), 5ms);
  EXPECT_FALSE(buffer.get_next_check_time(10s));
}

TEST_F(HedgeBufferTest, FramesBehindDiscardedFrameWaitForItsAcknowledgement) {
  buffer.add_frame("1111", 100ms);
  buffer.add_frame("2", 100ms);
  EXPECT_THAT(buffer.take_overdue_frames(1s), IsEmpty());
  buffer.acknowledge_frames(2, 1s);
  EXPECT_THAT(buffer.take_overdue_frames(1s), ElementsAre("2"));
}

}  // namespace
}  // namespace neroli
