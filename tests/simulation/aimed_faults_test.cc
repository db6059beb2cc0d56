#include "tests/simulation/aimed_faults.h"

#include <gtest/gtest.h>

#include "base/probe.h"
#include "puzzle/formats/native_format.h"

namespace neroli::simulation {
namespace {

TEST(AimedFaultsTest, MatricesEqualTheReference) {
  constexpr std::uint64_t kSeedCount = 96;
  const std::uint64_t resumption_count = get_probe_counts()["engine.resume_from_seeds"];
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const RepresentationCheck check = check_aimed_faults(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
  }
  EXPECT_GT(get_probe_counts()["engine.resume_from_seeds"], resumption_count + kSeedCount);
}

// Their candidates, unlike their seeds, tell the next step which crossings to omit.
TEST(AimedFaultsTest, MatricesOfTilesEqualTheReference) {
  const std::uint64_t resumption_count = get_probe_counts()["engine.resume_from_seeds"];
  for (const std::string text :
       {"distinct = true\nstart = ['ABC', 'DEF', 'G.#']\ngoal = ['.GF', 'EDC', 'AB#']",
        "start = ['ABC', 'DEF', 'GH.']\ngoal = ['..D', '...', 'CBA']"}) {
    AimedPuzzle aimed;
    aimed.puzzle = parse_toml_puzzle("metric = 'step'\n" + text).puzzle;
    aimed.solved = solve_puzzle("tiles", aimed.puzzle);
    for (std::uint64_t seed = 1; seed <= 8; ++seed) {
      const RepresentationCheck check = check_puzzle_with_aimed_faults(aimed, seed);
      EXPECT_EQ(check.error + check.difference, "") << text << " seed=" << seed;
    }
  }
  EXPECT_GT(get_probe_counts()["engine.resume_from_seeds"], resumption_count);
}

}  // namespace
}  // namespace neroli::simulation
