#include <gmock/gmock.h>

#include <string>

#include "puzzle/canonical_form.h"
#include "tests/simulation/large_job.h"
#include "tests/support/bottleneck_puzzle.h"

namespace neroli::simulation {
namespace {

SolvedPuzzle create_bottleneck_job(bool can_carry = false) {
  Puzzle bottleneck = create_bottleneck_puzzle();
  bottleneck.can_carry = can_carry;
  SolvedPuzzle puzzle;
  puzzle.canonical_puzzle = serialize_puzzle(bottleneck);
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

TEST(TraceLimitTest, PrunesATraceWhoseEarlierDepthsExceedItsMemory) {
  const SolvedPuzzle puzzle = create_bottleneck_job();
  for (const std::size_t node_count : {1, 3}) {
    Scenario scenario = create_large_job_scenario(node_count, 1);
    scenario.tuning.trace_memory_bytes = 64;
    scenario.tuning.min_trace_successor_limit = 100'000;
    LargeJob job(scenario, puzzle);
    job.submit_job(0, {.solution_only = true});
    const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
    EXPECT_EQ(outcome.result.optimal_moves, kBottleneckMoveCount);
    EXPECT_EQ(outcome.statistics.recoveries, 0);
  }
}

TEST(TraceLimitTest, PrunedTraceAcrossNodesHasTheReferenceResult) {
  for (const RepresentationKind kind :
       {RepresentationKind::kPositions, RepresentationKind::kMatrices}) {
    const std::uint64_t earlier_count = get_probe_counts()["engine.prune_trace"];
    Scenario scenario = create_large_job_scenario(3, 1);
    scenario.tuning.trace_memory_bytes = 256;
    LargeJob job(scenario, get_large_job_puzzle());
    job.submit_job(0, {.representation = kind});
    const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
    EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
    EXPECT_EQ(outcome.statistics.recoveries, 0);
    EXPECT_GT(get_probe_counts()["engine.prune_trace"], earlier_count);
  }
}

// A move of several pieces rules the pruning out.
TEST(TraceLimitTest, RetainsEveryDepthIfTheTraceExceedsItsLimit) {
  const SolvedPuzzle puzzle = create_bottleneck_job(/*can_carry=*/true);
  for (const std::size_t node_count : {1, 3}) {
    Scenario scenario = create_large_job_scenario(node_count, 1);
    scenario.tuning.trace_memory_bytes = 64;
    scenario.tuning.min_trace_successor_limit = 100'000;
    LargeJob job(scenario, puzzle);
    job.submit_job(0, {.solution_only = true});
    const Job ended = job.wait_for_end(0);
    ASSERT_TRUE(ended.outcome) << ended.error;
    EXPECT_EQ(ended.outcome->result.optimal_moves, kBottleneckMoveCount);
    EXPECT_EQ(ended.outcome->statistics.recoveries, 1);
  }
}

TEST(TraceLimitTest, ANewSearchOnManyNodesHasTheReferenceResult) {
  for (const RepresentationKind kind : {RepresentationKind::kAuto, RepresentationKind::kMatrices}) {
    Scenario scenario = create_large_job_scenario(5, 1);
    scenario.tuning.trace_memory_bytes = 256;
    scenario.tuning.min_trace_successor_limit = 0;
    scenario.tuning.conversion_depth = kFaultDepth;
    LargeJob job(scenario, get_large_job_puzzle());
    job.submit_job(0, {.representation = kind});
    const Job ended = job.wait_for_end(0);
    ASSERT_TRUE(ended.outcome) << ended.error;
    EXPECT_EQ(ended.outcome->result, get_large_job_puzzle().result);
    EXPECT_EQ(ended.outcome->statistics.recoveries, 1);
  }
}

}  // namespace
}  // namespace neroli::simulation
