#include <gtest/gtest.h>

#include <random>

#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/depth_step/planned_search.h"
#include "tests/depth_step/random_plan.h"

namespace neroli {
namespace {

TEST(RandomPuzzleTest, MatchesReferenceUnderRandomPlans) {
  for (std::uint64_t seed = 0; seed < 250; ++seed) {
    const Puzzle puzzle = generate_random_puzzle(seed);
    const PuzzleResult expected_result = solve_reference(puzzle, {.thread_count = 1});
    for (const int word_bit_limit : {kMaxWordBitCount, 20}) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed << " word_bit_limit=" << word_bit_limit);
      std::mt19937_64 random(seed);
      const auto space = create_position_space(puzzle, word_bit_limit);
      std::uint64_t goal_count = 0;
      const std::vector<std::uint64_t> histogram = run_planned_search(
          *space, *create_depth_stepper(space, 2 << 20),
          {.plan_depth = [&](const auto& runs) { return create_random_plan(runs, random); },
           .observe_step = [&](std::size_t, const DepthPlan&,
                               const StepOutput& output) { goal_count += output.goal_count; }});
      EXPECT_EQ(histogram, expected_result.depth_histogram);
      EXPECT_EQ(goal_count, expected_result.goal_positions);
    }
  }
}

}  // namespace
}  // namespace neroli
