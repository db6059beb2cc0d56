#include "tests/simulation/diverged_attempts.h"

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

void expect_exact_search(const Divergence& divergence) {
  const RepresentationCheck check = check_divergence(divergence);
  EXPECT_EQ(check.error + check.difference, "") << "seed=" << divergence.seed;
}

// The order of two attempts of one epoch depends on their random IDs, so each case has 8 seeds.
void expect_exact_searches(Divergence divergence) {
  for (divergence.seed = 1; divergence.seed <= 8; ++divergence.seed)
    expect_exact_search(divergence);
}

TEST(DivergedAttemptsTest, ReplayAfterAConversionUsesNoPositionsOfTheOtherSide) {
  for (const std::uint64_t last_depth : {31, 32}) {
    SCOPED_TRACE(testing::Message() << "last_depth=" << last_depth);
    expect_exact_searches({.minority = {.conversion_depth = std::nullopt, .last_depth = 32},
                           .majority = {.conversion_depth = 30, .last_depth = last_depth},
                           .max_overrun = 10ms,
                           .crashes_driver = false});
  }
}

TEST(DivergedAttemptsTest, SecondSearchUsesNoGoalsOfTheOtherSide) {
  const std::uint64_t depth_count = get_large_job_puzzle().result.depth_histogram.size() + 1;
  expect_exact_searches(
      {.options = {.find_hardest_start = true},
       .minority = {.conversion_depth = std::nullopt, .last_depth = depth_count + 1},
       .majority = {.conversion_depth = 30, .last_depth = depth_count}});
}

TEST(DivergedAttemptsTest, TraceUsesNoEntriesOfAnAbandonedAttempt) {
  expect_exact_searches({.node_count = 3,
                         .minority_size = 1,
                         .minority = {.conversion_depth = std::nullopt, .last_depth = 79},
                         .majority = {.conversion_depth = 30, .last_depth = 35},
                         .crash_count = 0});
}

class DivergedAttemptsSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DivergedAttemptsSeedTest, ShowsOnlyTheReferenceResult) {
  constexpr std::uint64_t kSeedCount = 10;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedCount; ++seed)
    expect_exact_search(draw_divergence(seed));
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, DivergedAttemptsSeedTest,
                         testing::Range<std::uint64_t>(1, 121, 10));

}  // namespace
}  // namespace neroli::simulation
