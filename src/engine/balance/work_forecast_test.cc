#include "engine/balance/work_forecast.h"

#include <gtest/gtest.h>

#include <cmath>

namespace neroli {
namespace {

WorkForecast create_forecast(const std::array<float, 2>& growth_factors) {
  WorkForecast forecast(2);
  for (int depth = -20; depth <= 0; depth += 2) {
    forecast.add_depth(100 + depth,
                       std::array{1e4F * std::pow(growth_factors[0], static_cast<float>(depth)),
                                  1e4F * std::pow(growth_factors[1], static_cast<float>(depth))});
  }
  return forecast;
}

TEST(WorkForecastTest, ContinuesTheGrowthOfTheWholeFrontier) {
  const WorkProfile work = create_forecast({1.1F, 1.1F}).predict_work(3)[0];
  EXPECT_NEAR(work[0] / 1e4, std::pow(1.1, 3), 0.02);
  EXPECT_NEAR(work[1] / work[0], std::pow(1.1, 1 + (kDepthsPerPeriod / 2)), 0.02);
  EXPECT_NEAR(work[2] / work[1], std::pow(1.1, kDepthsPerPeriod), 0.02);
}

TEST(WorkForecastTest, GrowthOfOneUnitLevelsOff) {
  const std::vector<WorkProfile> work = create_forecast({1.1F, 1 / 1.1F}).predict_work(3);
  EXPECT_GT(work[0][1], 1.3e4);
  EXPECT_LT(work[1][1], 0.8e4);
  EXPECT_LT(work[0].back() / work[0][kPeriodCount - 2], 1.05);
}

TEST(WorkForecastTest, NewPhaseForgetsTheTrends) {
  WorkForecast forecast = create_forecast({1.1F, 1.2F});
  forecast.add_depth(0, std::array{99.0F, 0.0F});
  EXPECT_NEAR(forecast.predict_work(3)[0].back(), 100, 0.01);
}

}  // namespace
}  // namespace neroli
