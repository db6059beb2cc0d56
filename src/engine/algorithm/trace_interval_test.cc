#include "engine/algorithm/trace_interval.h"

#include <gtest/gtest.h>

#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

TEST(TraceIntervalTest, SampleCountsAllNeighborsOfItsPositions) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const Puzzle puzzle = generate_random_puzzle(seed);
    const std::shared_ptr<const PositionSpace> space = create_position_space(puzzle);
    wire::RoundSummary summary;
    count_neighbors(*space, space->get_start_key(), *summary.mutable_counters());
    wire::SearchState state;
    update_neighbor_count(state, summary);
    update_neighbor_count(state, {});

    std::vector<std::uint64_t> histogram = solve_reference(puzzle).depth_histogram;
    histogram.push_back(0);
    EXPECT_EQ(state.neighbor_count(), histogram[1]) << "seed=" << seed;
  }
}

TEST(TraceIntervalTest, ShrinksWithMoreNeighborsAndASmallerFrontier) {
  const SearchTuning tuning;
  EXPECT_EQ(choose_trace_interval(3, 1'000'000, tuning), tuning.max_trace_interval);
  EXPECT_EQ(choose_trace_interval(17, 1'000'000, tuning), 4);
  EXPECT_EQ(choose_trace_interval(17, 200, tuning), 2);
  EXPECT_EQ(choose_trace_interval(1000, 1'000'000, tuning), 1);
}

TEST(TraceIntervalTest, GrowsForLargeDepthsWithFewNeighbors) {
  const SearchTuning tuning;
  EXPECT_EQ(choose_trace_interval(3, 2'000'000, tuning), 2 * tuning.max_trace_interval);
  EXPECT_EQ(choose_trace_interval(17, 2'000'000, tuning), 4);
}

}  // namespace
}  // namespace neroli
