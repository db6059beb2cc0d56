// The design tools on puzzles with thin walls, stops and groups.

#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <set>

#include "design/analysis/puzzle_edit.h"
#include "design/forecast/placement_count.h"
#include "design/generation/generator.h"
#include "design/generation/piece_mutator.h"
#include "design/hints/hint_table.h"
#include "design/test_helpers.h"
#include "puzzle/canonical_form.h"
#include "puzzle/position.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

std::uint64_t compute_definition_id(const PuzzleDefinition& definition) {
  return hash_component(resolve_puzzle(definition).puzzle);
}

TEST(DesignRulesTest, ComponentIdSeesEachKey) {
  const PuzzleDefinition base{.start = "AbA..\n.....", .goals = {"..AbA\n....."}};
  std::vector<PuzzleDefinition> definitions(6, base);
  definitions[1].carry = true;
  definitions[2].thin_walls = "....D\n.....";
  definitions[3].thin_walls = ".....\n...R.";
  definitions[4].stops = {{"b", "++++.\n+++++"}};
  definitions[5].stops = {{"b", "+++++\n++++."}};
  std::set<std::uint64_t> ids;
  for (const PuzzleDefinition& definition : definitions)
    ids.insert(compute_definition_id(definition));
  EXPECT_EQ(ids.size(), definitions.size());
}

// A reflection changes which cell of a piece is the first, and which cell has a thin wall.
TEST(DesignRulesTest, ComponentIdIgnoresReflectionsOfTheKeys) {
  const std::uint64_t id = compute_definition_id({.start = "AA..\nb...",
                                                  .thin_walls = "D...\n..R.",
                                                  .stops = {{"A", "+.+.\n.+.."}},
                                                  .carry = true});
  EXPECT_EQ(id, compute_definition_id({.start = "..AA\n...b",
                                       .thin_walls = "...D\nR...",
                                       .stops = {{"A", "+.+.\n.+.."}},
                                       .carry = true}));
  EXPECT_EQ(id, compute_definition_id({.start = "Ab\nA.\n..\n..",
                                       .thin_walls = "R.\n..\n.D\n..",
                                       .stops = {{"A", "+.\n.+\n+.\n.."}},
                                       .carry = true}));
}

TEST(DesignRulesTest, PusherIsRemovableIfItsMoveIsNeededAnyway) {
  const Puzzle puzzle =
      resolve_puzzle({.metric = Metric::kPush, .start = "bA..", .goals = {"__.A"}}).puzzle;
  EXPECT_THAT(list_removable_labels(puzzle), testing::ElementsAre("b"));
}

TEST(DesignRulesTest, AnalysisHintsAndForecastsAgreeWithTheReference) {
  for (std::uint64_t seed = 0; seed < 88; ++seed) {
    SCOPED_TRACE(seed);
    const Puzzle puzzle = generate_random_rule_puzzle(seed);
    const PuzzleResult result = solve_reference(puzzle, {.thread_count = 1});
    EXPECT_GE(count_placements(puzzle, 100'000).value_or(HUGE_VAL), result.reachable_positions);

    std::vector<std::uint64_t> histogram;
    visit_hints(puzzle, [&](const Hint& hint) {
      if (!hint.moves_left) return;
      histogram.resize(std::max<std::size_t>(histogram.size(), *hint.moves_left + 1));
      ++histogram[*hint.moves_left];
    });
    const auto hardest_start = find_reference_hardest_start(puzzle, {.thread_count = 1});
    EXPECT_EQ(histogram, hardest_start.value_or(HardestStart{}).distance_histogram);

    std::vector<std::string> expected_labels;
    bool is_small = !puzzle.goals.empty();
    for (const PieceView& view : list_pieces(puzzle)) {
      const std::optional<Puzzle> reduced = remove_piece(puzzle, view.piece->label);
      if (!is_small || !reduced) continue;
      const auto reduced_result = try_solve_reference(*reduced, 5000, {.thread_count = 1});
      is_small = reduced_result.has_value();
      if (is_small && reduced_result->optimal_moves == result.optimal_moves)
        expected_labels.push_back(view.piece->label);
    }
    if (!is_small || list_pieces(puzzle).size() == 1) continue;
    EXPECT_THAT(list_removable_labels(puzzle), testing::UnorderedElementsAreArray(expected_labels));
  }
}

TEST(DesignRulesTest, VariantsObeyTheRulesAndAreWrittenBackWithThem) {
  std::mt19937_64 random(1);
  for (std::uint64_t seed = 0; seed < 88; ++seed) {
    SCOPED_TRACE(seed);
    const ParsedPuzzle design = resolve_puzzle(generate_random_rule_definition(seed));
    if (design.puzzle.goals.empty()) continue;
    Puzzle variant = design.puzzle;
    const PieceMutator mutator(variant);
    for (int count = 0; count < 10; ++count) mutator.mutate_pieces(variant, random);
    const Puzzle written = resolve_puzzle(define_variant(design.definition, variant)).puzzle;
    EXPECT_EQ(written.classes, variant.classes);
    EXPECT_EQ(written.thin_walls, variant.thin_walls);
    EXPECT_EQ(written.can_carry, variant.can_carry);
  }
}

TEST(DesignRulesTest, NoVariantExceedsTheLimitOfAPocket) {
  std::mt19937_64 random(1);
  Puzzle puzzle =
      resolve_puzzle({.start = "A.........Ab", .goals = {"A.........A."}, .carry = true}).puzzle;
  const PieceMutator mutator(puzzle);
  while (mutator.add_piece(puzzle, random)) {
  }
  EXPECT_EQ(list_pieces(puzzle).size(), 9U);
  EXPECT_NO_THROW(deserialize_puzzle(serialize_puzzle(puzzle)));
}

}  // namespace
}  // namespace neroli
