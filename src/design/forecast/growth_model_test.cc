#include "design/forecast/growth_model.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <vector>

namespace neroli {
namespace {

constexpr double kLogisticTotal = 1e12;

// The widest depth is 100.
std::vector<std::uint64_t> create_logistic_histogram(int depth_count) {
  const auto get_sum = [](int depth) {
    return kLogisticTotal / (1 + std::exp((100 - depth) / 5.0));
  };
  std::vector<std::uint64_t> histogram(depth_count);
  for (int depth = 0; depth < depth_count; ++depth) {
    histogram[depth] = std::llround(get_sum(depth) - get_sum(depth - 1));
  }
  return histogram;
}

TEST(GrowthModelTest, ReturnsThePlacementCountDuringExponentialGrowth) {
  for (const int depth_count : {0, 1, 60}) {
    const auto histogram = create_logistic_histogram(depth_count);
    EXPECT_EQ(extrapolate_position_count(histogram, 1e15), 1e15);
    EXPECT_EQ(extrapolate_position_count(histogram, std::nullopt), std::nullopt);
  }
}

TEST(GrowthModelTest, CorrectsAWrongPlacementCountOnceTheGrowthSlows) {
  for (const int depth_count : {98, 105, 130}) {
    for (const double placement_count : {1e6, 1e18}) {
      const auto histogram = create_logistic_histogram(depth_count);
      const double found_count = std::accumulate(histogram.begin(), histogram.end(), 0.0);
      const double remaining_count =
          extrapolate_position_count(histogram, placement_count).value() - found_count;
      EXPECT_NEAR(std::log2(remaining_count), std::log2(kLogisticTotal - found_count), 1)
          << "depth_count=" << depth_count;
    }
  }
}

}  // namespace
}  // namespace neroli
