#include "design/generation/design_optimizer.h"

#include <gtest/gtest.h>

#include "design/generation/generator.h"
#include "puzzle/position.h"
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
    DesignOptimizer optimizer(design.puzzle, PieceMutator(design.puzzle), seed,
                              {.max_positions = 2000});
    for (int count = 0; count < 10; ++count) optimizer.try_mutation();
    const std::optional<GeneratedPuzzle> variant = optimizer.select_start(/*max_moves=*/20);
    if (!variant) continue;
    const Puzzle defined =
        resolve_puzzle(define_variant(design.definition, variant->puzzle)).puzzle;
    std::vector<Terrain> expected_terrain = design.puzzle.terrain;
    for (const PieceView& view : list_pieces(defined)) {
      for (const CellIndex cell :
           get_covered_cells(defined, *view.piece_class, view.piece->start_anchor)) {
        if (expected_terrain[cell] == Terrain::kGate) expected_terrain[cell] = Terrain::kFloor;
      }
    }
    EXPECT_EQ(defined.terrain, expected_terrain);
    EXPECT_LE(variant->optimal_moves, 20U);
    if (const auto result = try_solve_reference(defined, 2000, {.thread_count = 1})) {
      EXPECT_EQ(result->optimal_moves, variant->optimal_moves);
      ++variant_count;
    } else {
      EXPECT_TRUE(design.definition.distinct) << "the definition has more positions";
    }
  }
}

TEST(DesignOptimizerTest, StartsAVariantOnAGateIfThatIsHardest) {
  const ParsedPuzzle design = resolve_puzzle(
      {.start = "accd\nae.-\nbeTT\nbgTT\n..ff", .goals = {"....\n....\n....\n.TT.\n.TT."}});
  const GeneratedPuzzle variant =
      DesignOptimizer(design.puzzle, PieceMutator(design.puzzle), 1, {}).select_start(1000).value();
  const auto hardest = find_reference_hardest_start(design.puzzle, {.thread_count = 1}).value();
  EXPECT_EQ(variant.optimal_moves, hardest.distance_histogram.size() - 1);
  const Puzzle defined = resolve_puzzle(define_variant(design.definition, variant.puzzle)).puzzle;
  EXPECT_EQ(solve_reference(defined, {.thread_count = 1}).optimal_moves, variant.optimal_moves);
}

TEST(DesignOptimizerTest, KeepsTheIdenticalPiecesOfTheDesign) {
  using Groups = std::vector<std::vector<std::string>>;
  for (const auto& [is_distinct, groups] :
       {std::pair(true, Groups{{"a", "b", "c"}}), std::pair(false, Groups{{"a", "b"}, {"c"}})}) {
    const ParsedPuzzle design = resolve_puzzle({.start = "Tabc\n....",
                                                .goals = {"....\n...T"},
                                                .interchangeable = groups,
                                                .distinct = is_distinct});
    EXPECT_EQ(resolve_puzzle(define_variant(design.definition, design.puzzle)).puzzle,
              design.puzzle);
  }
}

TEST(DesignOptimizerTest, ReportsNoMoveCountBelowTheHardestAtAMemoryLimit) {
  // The search from the goals needs more memory than the search from the start.
  const Puzzle design = resolve_puzzle({.metric = Metric::kSlide,
                                        .start = "AB...\nCD...\n.....\n.....\n.....",
                                        .goals = {"AB...\n.....\n.....\n.....\n....."},
                                        .distinct = true})
                            .puzzle;
  const std::uint64_t expected_moves =
      DesignOptimizer(design, PieceMutator(design), 1, {}).get_move_count();
  ASSERT_GT(expected_moves, 0U);
  // Finds the least limit at which the design has a start.
  std::uint64_t insufficient_bytes = 0;
  std::uint64_t sufficient_bytes = std::uint64_t{8} << 20U;
  while (sufficient_bytes - insufficient_bytes > 100'000) {
    const std::uint64_t limit = (insufficient_bytes + sufficient_bytes) / 2;
    const std::uint64_t move_count = DesignOptimizer(design, PieceMutator(design), 1,
                                                     {.memory_accountant = MemoryAccountant(limit)})
                                         .get_move_count();
    EXPECT_TRUE(move_count == 0 || move_count == expected_moves) << limit << ": " << move_count;
    (move_count == 0 ? insufficient_bytes : sufficient_bytes) = limit;
  }
}

}  // namespace
}  // namespace neroli
