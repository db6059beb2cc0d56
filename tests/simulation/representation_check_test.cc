#include "tests/simulation/representation_check.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "testing/puzzle_generator/random_puzzle.h"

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

}  // namespace

}  // namespace neroli::simulation
