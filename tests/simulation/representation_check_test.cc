#include "tests/simulation/representation_check.h"
#include <gtest/gtest.h>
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

}  // namespace

}  // namespace neroli::simulation
