#include "engine/protocol/round_summary.h"

#include <gtest/gtest.h>

#include <chrono>

namespace neroli {
namespace {

TEST(RoundSummaryTest, KeepsABusyTimeOfManyHours) {
  const std::uint64_t microseconds = std::chrono::hours(100) / std::chrono::microseconds(1);
  wire::RoundSummary report;
  report.add_busy_microseconds(microseconds);
  wire::RoundSummary summary;
  merge_summary(summary, report);
  EXPECT_EQ(summary.busy_microseconds(0), microseconds);
}

}  // namespace
}  // namespace neroli
