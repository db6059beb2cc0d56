#include <gmock/gmock.h>

#include <string>

#include "puzzle/canonical_form.h"
#include "tests/simulation/large_job.h"
#include "tests/support/bottleneck_puzzle.h"

namespace neroli::simulation {
namespace {

SolvedPuzzle create_bottleneck_job() {
  SolvedPuzzle puzzle;
  puzzle.canonical_puzzle = serialize_puzzle(create_bottleneck_puzzle());
  return puzzle;
}

TEST(TraceLimitTest, TracesAGoalBehindABottleneckWithoutANewSearch) {
  const SolvedPuzzle puzzle = create_bottleneck_job();
  LargeJob job(create_large_job_scenario(3, 1), puzzle);
  job.submit_job(0, {.solution_only = true});
  const Job ended = job.wait_for_end(0);
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_EQ(ended.outcome->result.optimal_moves, kBottleneckMoveCount);
  EXPECT_EQ(ended.outcome->statistics.recoveries, 0);
}

TEST(TraceLimitTest, FailsAtThePositionLimitBehindABottleneck) {
  const SolvedPuzzle puzzle = create_bottleneck_job();
  LargeJob job(create_large_job_scenario(3, 1), puzzle);
  job.submit_job(0, {.max_positions = 1000});
  EXPECT_THAT(job.wait_for_end(0).error, ::testing::HasSubstr("max_positions=1000"));
}

}  // namespace
}  // namespace neroli::simulation
