#include "engine/balance/load_forecast.h"

#include <gtest/gtest.h>

#include "engine/resources/test_helpers.h"

namespace neroli {
namespace {

constexpr std::size_t kForecastKeyCount = 1 << 16;
constexpr double kCountTolerance = kForecastKeyCount / 20.0;
constexpr PrefixInterval kLow{0, 8 * kForecastKeyCount - 1};
constexpr PrefixInterval kHigh{8 * kForecastKeyCount, 16 * kForecastKeyCount - 1};

// Depth d has kForecastKeyCount keys in each of kLow and kHigh.
class LoadForecastTest : public ::testing::Test {
 protected:
  LoadForecastTest() {
    runs[kPreviousRole] = {store.add_keys(create_keys(0, 2 * kForecastKeyCount, 8))};
  }

  void add_accepted_keys(KeyWord first, std::size_t key_count) {
    runs[kAcceptedRole].push_back(store.add_keys(create_keys(first, key_count)));
  }
  [[nodiscard]] LoadForecast create_forecast(double growth = 1) const {
    return {runs, admitted_runs, growth, 4000};
  }

  TestRunStore store;
  RunTable runs;
  RunList admitted_runs;
};

TEST_F(LoadForecastTest, EachIntervalContinuesItsOwnGrowthFactor) {
  add_accepted_keys(kLow.first, kForecastKeyCount / 2);
  add_accepted_keys(kHigh.first, 2 * kForecastKeyCount);
  const LoadForecast forecast = create_forecast();
  EXPECT_NEAR(forecast.predict_positions(kLow).position_count, kForecastKeyCount / 4.0,
              kCountTolerance);
  EXPECT_NEAR(forecast.predict_positions(kHigh).position_count, 4 * kForecastKeyCount,
              kCountTolerance);
  EXPECT_NEAR(forecast.predict_positions(kHigh).growth, 2, 0.05);
}

TEST_F(LoadForecastTest, ExpectsAsManyAdmittedCandidatesAgain) {
  add_accepted_keys(kLow.first, kForecastKeyCount / 2);
  admitted_runs = {store.add_keys(create_keys(kLow.first, kForecastKeyCount / 2, 16))};
  EXPECT_NEAR(create_forecast().predict_positions(kLow).position_count, kForecastKeyCount,
              kCountTolerance);
}

TEST_F(LoadForecastTest, EmptyIntervalHasFrontierGrowth) {
  const auto [position_count, growth] = create_forecast(1.5).predict_positions({kHigh.last + 1});
  EXPECT_EQ(position_count, 0);
  EXPECT_DOUBLE_EQ(growth, 1.5);
}

TEST_F(LoadForecastTest, BoundsGrowthOfNewInterval) {
  add_accepted_keys(kHigh.last + 1, kForecastKeyCount);
  EXPECT_NEAR(create_forecast().predict_positions({kHigh.last + 1}).position_count,
              4 * kForecastKeyCount, kCountTolerance);
}

TEST_F(LoadForecastTest, HalvesIntervalByNextDepth) {
  add_accepted_keys(0, kForecastKeyCount);
  EXPECT_EQ(create_forecast().halve_interval({}), (PrefixInterval{0, kForecastKeyCount / 2 - 1}));
}

}  // namespace
}  // namespace neroli
