#include "node/asio_clock.h"

#include <gmock/gmock.h>

namespace neroli {
namespace {

TEST(AsioClockTest, DestructionCancelsATimerThatHasAlreadyExpired) {
  boost::asio::io_context io_context;
  const std::unique_ptr<Clock> clock = create_asio_clock(io_context);
  std::array<std::unique_ptr<Timer>, 3> timers;
  int callback_count = 0;
  const auto destroy_all_timers = [&] {
    timers = {};
    ++callback_count;
  };
  timers[0] = clock->start_timer({}, destroy_all_timers);
  timers[1] = clock->start_timer({}, destroy_all_timers);
  timers[2] = clock->start_timer(std::chrono::hours(1), destroy_all_timers);
  EXPECT_EQ(callback_count, 0);
  io_context.run();
  EXPECT_EQ(callback_count, 1);
}

}  // namespace
}  // namespace neroli
