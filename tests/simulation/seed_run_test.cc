#include "tests/simulation/seed_run.h"

#include <gtest/gtest.h>

namespace neroli::simulation {
namespace {

// run_seeds.py runs many more seeds. These few also run under the sanitizers.
class SeedRunTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(SeedRunTest, KeepsPromisesAndIsReproducible) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 10; ++seed) {
    const Scenario scenario = draw_scenario(seed, std::nullopt);
    const SeedReport report = run_scenario(scenario);
    EXPECT_EQ(report.violation, "") << "seed=" << seed;
    EXPECT_EQ(run_scenario(scenario).trace_checksum, report.trace_checksum) << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, SeedRunTest, ::testing::Values(1, 11, 21, 31));

}  // namespace
}  // namespace neroli::simulation
