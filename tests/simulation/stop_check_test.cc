#include "tests/simulation/stop_check.h"

#include <gtest/gtest.h>

#include <set>
#include <string>

#include "base/probe.h"

namespace neroli::simulation {
namespace {

TEST(StopCheckTest, InterruptedSearchesEqualTheReference) {
  constexpr std::uint64_t kMinSeedCount = 96;
  constexpr std::uint64_t kMaxSeedCount = 1000;
  auto earlier_counts = get_probe_counts();
  std::set<std::string> missing_probes{"engine.split_retained_run",
                                       "engine.replay_interrupted_step",
                                       "engine.replay_continuation", "engine.evacuate_entry"};
  for (std::uint64_t seed = 1; seed <= (missing_probes.empty() ? kMinSeedCount : kMaxSeedCount);
       ++seed) {
    const RepresentationCheck check = check_planned_stops(seed);
    ASSERT_EQ(check.error + check.difference, "") << "seed=" << seed;
    std::erase_if(missing_probes, [&](const std::string& name) {
      return get_probe_counts()[name] > earlier_counts[name];
    });
  }
  EXPECT_EQ(missing_probes, std::set<std::string>());
}

}  // namespace
}  // namespace neroli::simulation
