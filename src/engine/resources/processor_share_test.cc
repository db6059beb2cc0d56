#include "engine/resources/processor_share.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

using namespace std::chrono_literals;

void add_equal_tasks(ProcessorShare& share, int count, Duration elapsed_time) {
  while (count-- > 0) share.add_task(elapsed_time, 10ms);
}

TEST(ProcessorShareTest, FallsOnlyAfterALastingSlowdown) {
  ProcessorShare share(4);
  add_equal_tasks(share, 200, 10ms);
  EXPECT_EQ(share.get_percent(), 0);
  add_equal_tasks(share, 40, 10ms);
  EXPECT_EQ(share.get_percent(), 100);
  add_equal_tasks(share, 47, 50ms);
  EXPECT_EQ(share.get_percent(), 100);
  add_equal_tasks(share, 1, 50ms);
  EXPECT_EQ(share.get_percent(), 20);
}

TEST(ProcessorShareTest, IgnoresOnePauseOfAllThreads) {
  ProcessorShare share(8);
  add_equal_tasks(share, 1000, 10ms);
  add_equal_tasks(share, 8, 10s);
  EXPECT_EQ(share.get_percent(), 100);
}

}  // namespace
}  // namespace neroli
