// Searches that convert from bit matrices back to single positions.

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// The search converts at depth 21, and changes its representation again at every 11th depth.
Scenario create_reversion_scenario(std::uint64_t seed) {
  Scenario scenario = create_large_job_scenario(5, seed);
  scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
  scenario.tuning.conversion_depth = 20;
  scenario.tuning.conversion_interval = 10;
  scenario.tuning.has_small_bands = true;
  return scenario;
}

TEST(ReversionTest, AlternatingRepresentationsExpandEachPositionOnce) {
  RunningJob job(create_reversion_scenario(1), 1);
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_EQ(statistics.positions_expanded, get_large_job_puzzle().result.reachable_positions);
  EXPECT_EQ(statistics.representation, RepresentationKind::kMatrices);
  EXPECT_GE(job.count_probes("engine.revert_to_positions"), 10);
}

TEST(ReversionTest, SearchSurvivesCrashAroundReversion) {
  std::uint64_t abandoned_count = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RunningJob job(create_reversion_scenario(seed), 25);
    ASSERT_TRUE(job.simulator.run_until(
        [&] { return job.count_probes("engine.convert_representation") > 0; }, 1h));
    job.simulator.run_for((seed - 1) * (seed - 1) * 5ms);
    job.simulator.crash_node(1 + (seed % 4));
    EXPECT_EQ(job.verify_result(0).recoveries, 1);
    EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
    abandoned_count += job.count_probes("engine.abandon_conversion");
  }
  EXPECT_GT(abandoned_count, 0);
}

}  // namespace
}  // namespace neroli::simulation
