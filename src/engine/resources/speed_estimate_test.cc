#include "engine/resources/speed_estimate.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

constexpr SearchTuning kDefaultTuning;
constexpr std::uint64_t kLargeLoad = 100 * kDefaultTuning.min_task_key_count;
constexpr std::uint64_t kSmallLoad = kDefaultTuning.min_task_key_count;

// Adds `round_count` rounds that take `cost` nanoseconds per unit of load.
void add_rounds(SpeedEstimate& estimate, int round_count, std::uint64_t cost,
                std::uint64_t load = kLargeLoad) {
  for (int round = 0; round < round_count; ++round) {
    estimate.add_round(load, Duration(load * cost), 1, kDefaultTuning);
  }
}

class SpeedEstimateTest : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kSpeed = 1000;
  SpeedEstimateTest() { add_rounds(estimate, 200, 10); }

  SpeedEstimate estimate;
};

TEST_F(SpeedEstimateTest, IsZeroBeforeFirstLargeRound) {
  SpeedEstimate unmeasured;
  add_rounds(unmeasured, 1, 10, kSmallLoad);
  EXPECT_EQ(unmeasured.get_speed(), 0);
  EXPECT_NEAR(estimate.get_speed(), kSpeed, 1);
}

TEST_F(SpeedEstimateTest, OnePauseChangesLittle) {
  add_rounds(estimate, 1, 1000);
  EXPECT_GT(estimate.get_speed(), kSpeed * 7 / 10);
}

TEST_F(SpeedEstimateTest, SeparatePausesAreNoLastingSlowdown) {
  for (const std::uint64_t cost : {1000, 10, 1000}) add_rounds(estimate, 1, cost);
  EXPECT_GT(estimate.get_speed(), kSpeed / 2);
}

TEST_F(SpeedEstimateTest, TwoSlowRoundsSetSpeedOfFasterOne) {
  add_rounds(estimate, 1, 1000);
  add_rounds(estimate, 1, 100);
  EXPECT_NEAR(estimate.get_speed(), kSpeed / 10.0, kSpeed / 100.0);
}

TEST_F(SpeedEstimateTest, LongRoundsLowerSpeedFasterThanTheyRaiseIt) {
  SpeedEstimate short_estimate = estimate;
  add_rounds(short_estimate, 3, 20);
  EXPECT_GT(short_estimate.get_speed(), kSpeed * 65 / 100);
  add_rounds(estimate, 3, 20, 100'000'000);
  EXPECT_LT(estimate.get_speed(), kSpeed * 55 / 100);
  add_rounds(estimate, 3, 10, 100'000'000);
  EXPECT_LT(estimate.get_speed(), kSpeed * 65 / 100);
}

TEST_F(SpeedEstimateTest, SmallRoundsShowOnlySpeedups) {
  add_rounds(estimate, 20, 100, kSmallLoad);
  EXPECT_NEAR(estimate.get_speed(), kSpeed, 1);
  add_rounds(estimate, 100, 5, kSmallLoad);
  EXPECT_GT(estimate.get_speed(), kSpeed * 19 / 10);
}

TEST_F(SpeedEstimateTest, VaryingCostCountsAsSlowerThanItsMean) {
  for (int round = 0; round < 100; ++round) add_rounds(estimate, 1, round % 2 == 0 ? 13 : 7);
  EXPECT_LT(estimate.get_speed(), kSpeed * 8 / 10);
}

}  // namespace
}  // namespace neroli
