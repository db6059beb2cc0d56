#include "tests/simulation/representation_check.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/errors.h"
#include "puzzle/formats/native_format.h"
#include "search/matrices/matrix_choice.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "testing/puzzle_generator/yard_puzzle.h"

namespace neroli::simulation {

namespace {

TEST(RepresentationCheckTest, PositionsEqualTheReference) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const RepresentationCheck check =
        check_representation(generate_random_puzzle(seed), RepresentationKind::kPositions, seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

TEST(RepresentationCheckTest, WeightedPositionsEqualTheReference) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const RepresentationCheck check =
        check_representation(generate_weighted_puzzle(seed), RepresentationKind::kAuto, seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

TEST(RepresentationCheckTest, RuleKeysEqualTheReference) {
  for (std::uint64_t seed = 0; seed < 154; ++seed) {
    const RepresentationCheck check =
        check_representation(generate_random_rule_puzzle(seed), RepresentationKind::kAuto, seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

TEST(RepresentationCheckTest, EachRepresentationEqualsTheReferenceWithThinWallsAndStops) {
  for (std::uint64_t seed = 0; seed < 208; ++seed) {
    const RepresentationCheck check = check_representation_with_rules(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

TEST(RepresentationCheckTest, KeysOfSeveralWordsEqualTheReference) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const RepresentationCheck check =
        check_representation(generate_wide_puzzle(seed), RepresentationKind::kPositions, seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

TEST(RepresentationCheckTest, LabelsEqualTheReferenceWithEachInstructionSet) {
  const std::vector<std::int64_t> targets = hwy::SupportedAndGeneratedTargets();
  for (std::uint64_t seed = 0; seed < 70; ++seed) {
    hwy::SetSupportedTargetsForTest(targets[seed % targets.size()]);
    const RepresentationCheck check =
        check_representation(generate_random_lot(seed), RepresentationKind::kLabels, seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(RepresentationCheckTest, MatricesEqualTheReferenceWithEachInstructionSet) {
  for (std::uint64_t seed = 0; seed < 140; ++seed) {
    const RepresentationCheck check = check_random_matrices(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

bool has_small_plan(const Puzzle& puzzle) {
  try {
    return choose_matrix_plan(puzzle, {.node_count = 30'000, .move_count = 30'000}) != nullptr;
  } catch (const RepresentationError&) {
    return false;
  }
}

TEST(RepresentationCheckTest, MatricesWithYardsEqualTheReference) {
  for (std::uint64_t seed = 0; seed < 35; ++seed) {
    const Puzzle puzzle = generate_yard_puzzle(seed, has_small_plan);
    const RepresentationCheck check =
        check_representation(puzzle, RepresentationKind::kMatrices, seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
}

// Their matrices are divided by the parity of the permutation, and half of them store columns.
TEST(RepresentationCheckTest, MatricesOfNumberedTilesEqualTheReference) {
  std::uint64_t seed = 0;
  for (const std::string metric : {"step", "slide", "piece"}) {
    for (const std::string rows : {"start = ['ABCD', 'E.FG']\ngoal = ['G..B', '....']",
                                   "start = ['#AB', 'CDE', 'FG.']\ngoal = ['#..', '.A.', '...']",
                                   "start = ['ABC', 'D#E', '.FG']\ngoal = ['BA.', '.#.', '...']"}) {
      const Puzzle puzzle =
          parse_toml_puzzle(fmt::format("metric = '{}'\ndistinct = true\n{}", metric, rows)).puzzle;
      ASSERT_TRUE(ItemBoard(puzzle, 0).has_permutation_parity());
      for (int repeat = 0; repeat < 3; ++repeat, ++seed) {
        const RepresentationCheck check =
            check_representation(puzzle, RepresentationKind::kMatrices, seed);
        EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
      }
    }
  }
}

TEST(RepresentationCheckTest, MatricesOf128CellsEqualTheReference) {
  const std::string rows = R"(
      start = ['AAAABBBBCCCCDDDD', 'AAAABBBBCCCCDDDD', 'EEEEFFFFGGGGHHHH', 'EEEEFFFFGGGGHHHH',
               'IIIIJJJJKKKKLLLL', 'IIIIJJJJKKKKLLLL', 'MMMMNNNNOOOO....', 'MMMMNNNNOOOO....']
      goal = ['................', '................', '....AAAA........', '....AAAA........',
              '................', '................', '................', '................'])";
  std::uint64_t seed = 0;
  for (const std::string metric : {"step", "slide", "piece"}) {
    const Puzzle puzzle = parse_toml_puzzle("metric = '" + metric + "'" + rows).puzzle;
    ASSERT_EQ(count_cells(ItemBoard(puzzle, 0).get_all_cells()), kMaxItemCellCount);
    for (int repeat = 0; repeat < 2; ++repeat, ++seed) {
      const RepresentationCheck check =
          check_representation(puzzle, RepresentationKind::kMatrices, seed);
      EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
    }
  }
}

}  // namespace

}  // namespace neroli::simulation
