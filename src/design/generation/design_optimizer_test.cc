#include "design/generation/design_optimizer.h"

#include <gtest/gtest.h>

#include "design/generation/generator.h"
#include "puzzle/resolver.h"
#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

TEST(DesignOptimizerTest, DefinesVariantsOfRandomPuzzlesThatHaveTheStatedMoveCount) {
  int variant_count = 0;
  for (std::uint64_t seed = 0; variant_count < 150; ++seed) {
    SCOPED_TRACE(seed);
    const ParsedPuzzle design = resolve_puzzle(generate_random_definition(seed, BoardSize::kSmall));
    DesignOptimizer optimizer(design.puzzle, seed, {.max_positions = 2000});
    for (int count = 0; count < 10; ++count) optimizer.try_mutation();
    const std::optional<GeneratedPuzzle> variant = optimizer.select_start(/*max_moves=*/20);
    if (!variant) continue;
    const Puzzle defined =
        resolve_puzzle(define_variant(design.definition, variant->puzzle)).puzzle;
    EXPECT_EQ(defined.terrain, design.puzzle.terrain);
    EXPECT_LE(variant->optimal_moves, 20U);
    if (const auto result = try_solve_reference(defined, 2000, {.thread_count = 1})) {
      EXPECT_EQ(result->optimal_moves, variant->optimal_moves);
      ++variant_count;
    } else {
      EXPECT_TRUE(design.definition.distinct) << "the definition has more positions";
    }
  }
}

}  // namespace
}  // namespace neroli
