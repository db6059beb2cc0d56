#include "node/steal_meter.h"

#include <gtest/gtest.h>

#include <sstream>

namespace neroli {
namespace {

TEST(StealMeterTest, ParsesTheSumsOfAllProcessors) {
  std::istringstream input("cpu  1 2 4 1000 2000 8 16 77 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n");
  const ProcessorTicks ticks = parse_processor_ticks(input).value();
  EXPECT_EQ(ticks.busy, 31);
  EXPECT_EQ(ticks.stolen, 77);
  std::istringstream truncated("cpu  1 2 4");
  EXPECT_FALSE(parse_processor_ticks(truncated));
}

TEST(StealMeterTest, PercentFollowsRecentSamples) {
  StealMeter meter;
  ProcessorTicks ticks{.busy = 5000, .stolen = 9000};
  const auto add_samples = [&](ProcessorTicks increase) {
    for (int sample = 0; sample < 30; ++sample) {
      meter.add_sample(ticks);
      ticks = {ticks.busy + increase.busy, ticks.stolen + increase.stolen};
    }
  };
  add_samples({.busy = 3, .stolen = 0});
  EXPECT_EQ(meter.get_percent(), 0);
  add_samples({.busy = 60, .stolen = 40});
  EXPECT_NEAR(meter.get_percent(), 40, 2);
  add_samples({.busy = 100, .stolen = 0});
  EXPECT_EQ(meter.get_percent(), 0);
  meter.add_sample({});
  EXPECT_EQ(meter.get_percent(), 0) << "the counters have been reset";
}

}  // namespace
}  // namespace neroli
