#include "tests/simulation/aimed_faults.h"

#include <gtest/gtest.h>

#include "base/probe.h"

namespace neroli::simulation {
namespace {

TEST(AimedFaultsTest, MatricesEqualTheReference) {
  constexpr std::uint64_t kSeedCount = 96;
  const std::uint64_t resumption_count = get_probe_counts()["engine.resume_from_seeds"];
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const RepresentationCheck check = check_aimed_faults(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
  EXPECT_GT(get_probe_counts()["engine.resume_from_seeds"], resumption_count + kSeedCount);
}

}  // namespace
}  // namespace neroli::simulation
