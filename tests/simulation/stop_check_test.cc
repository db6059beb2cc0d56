#include "tests/simulation/stop_check.h"

#include <gtest/gtest.h>

#include "base/probe.h"

namespace neroli::simulation {
namespace {

TEST(StopCheckTest, InterruptedSearchesEqualTheReference) {
  constexpr std::uint64_t kSeedCount = 96;
  auto earlier_counts = get_probe_counts();
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const RepresentationCheck check = check_planned_stops(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
  for (const char* name : {"engine.split_retained_run", "engine.replay_interrupted_step",
                           "engine.replay_continuation", "engine.evacuate_entry"})
    EXPECT_GT(get_probe_counts()[name], earlier_counts[name]) << name;
}

}  // namespace
}  // namespace neroli::simulation
