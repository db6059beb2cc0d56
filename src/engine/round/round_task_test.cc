#include "engine/round/round_task.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

// No accountant is charged for a round's task list, and a node runs dozens of rounds at once.
TEST(RoundTaskTest, TheLongestTaskListTakesUnderOneMebibyte) {
  constexpr std::size_t kMaxTaskCapacity = 4096;
  EXPECT_LT(kMaxTaskCapacity * sizeof(RoundTask), std::size_t{1} << 20);
}

}  // namespace
}  // namespace neroli
