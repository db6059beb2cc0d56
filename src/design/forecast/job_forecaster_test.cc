#include "design/forecast/job_forecaster.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "design/test_helpers.h"
#include "puzzle/canonical_form.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

TEST(JobForecasterTest, ExtrapolatesTheSpeedWithoutTheTimeSpentWaitingOrStalled) {
  constexpr double kPlacementCount = 362880 / 2.0;  // One parity.
  constexpr double kPositionsPerSecond = 1000;
  simulation::Simulator simulator({.node_count = 1}, [](Environment&) { return nullptr; });
  SearchRequest request;
  request.canonical_puzzle =
      serialize_puzzle(parse_test_puzzle("start = ['123', '456', '78.']\ndistinct = true").puzzle);
  SearchProgress progress;
  JobForecaster forecaster(simulator.get_environment(0), request, [&] { return progress; });
  EXPECT_EQ(forecaster.get_progress().estimated_positions, std::nullopt);

  for (std::uint64_t count = 1; count <= 16384; count *= 2) {
    simulator.run_for(std::chrono::milliseconds(count));
    progress.depth_histogram.push_back(count);
    progress.positions_so_far += count;
    progress.waiting_reason = "another job is running";
    simulator.run_for(std::chrono::seconds(100));
    progress.waiting_reason.clear();
  }

  const SearchProgress forecast = forecaster.get_progress();
  const double expected_seconds =
      static_cast<double>(progress.positions_so_far) / kPositionsPerSecond;
  EXPECT_NEAR(forecast.elapsed_seconds, expected_seconds, 2);
  EXPECT_EQ(forecast.estimated_positions, kPlacementCount);
  EXPECT_NEAR(forecast.estimated_remaining_seconds.value(),
              (kPlacementCount / kPositionsPerSecond) - expected_seconds, 20);

  // The last step took 16 s.
  simulator.run_for(std::chrono::seconds(20));
  const double overdue_seconds = forecaster.get_progress().estimated_remaining_seconds.value();
  EXPECT_NEAR(overdue_seconds, forecast.estimated_remaining_seconds.value() - 16, 1);
  simulator.run_for(std::chrono::seconds(20));
  EXPECT_EQ(forecaster.get_progress().estimated_remaining_seconds, overdue_seconds);
  simulator.run_for(std::chrono::seconds(40));
  EXPECT_EQ(forecaster.get_progress().estimated_remaining_seconds, std::nullopt) << "a stall";
}

TEST(JobForecasterTest, WarnsOnceThePeakExceedsMemoryAndDiskTogether) {
  simulation::Simulator simulator({.node_count = 1}, [](Environment&) { return nullptr; });
  SearchRequest request;
  request.canonical_puzzle =
      serialize_puzzle(parse_test_puzzle("start = ['12345', '6789.']\ndistinct = true").puzzle);
  SearchProgress progress;
  progress.capacity = {.memory_bytes = 1e12, .disk_bytes = 0};
  JobForecaster forecaster(simulator.get_environment(0), request, [&] { return progress; });
  for (std::uint64_t count = 1; count <= 1024; count *= 2) {
    progress.depth_histogram.push_back(count);
    progress.positions_so_far += count;
    progress.output_bytes += 1000 * count;
    simulator.run_for(std::chrono::seconds(1));
  }
  const StorageSize peak = forecaster.get_progress().estimated_peak.value();
  EXPECT_GT(peak.memory_bytes, 1000 * 20'000) << "the widest depth lies ahead";
  EXPECT_EQ(forecaster.get_progress().capacity_warning, "");

  progress.capacity = {.memory_bytes = peak.memory_bytes / 4, .disk_bytes = peak.memory_bytes};
  EXPECT_EQ(forecaster.get_progress().capacity_warning, "");
  EXPECT_DOUBLE_EQ(forecaster.get_progress().estimated_peak->disk_bytes,
                   peak.disk_bytes + (0.75 * peak.memory_bytes));

  progress.capacity = {.memory_bytes = peak.memory_bytes / 2, .disk_bytes = 0};
  EXPECT_EQ(forecaster.get_progress().capacity_warning, "") << "under 1% has been searched";

  progress.capacity = {.memory_bytes = 1 << 20, .disk_bytes = 2 << 20};
  EXPECT_THAT(forecaster.get_progress().capacity_warning,
              testing::HasSubstr("have 1.0 MiB and 2.0 MiB"));
}

}  // namespace
}  // namespace neroli
