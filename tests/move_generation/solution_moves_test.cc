#include "puzzle/labeled_moves.h"

#include "puzzle/test_helpers.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "puzzle/formats/native_format.h"
#include "puzzle/position.h"
#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

using testing::ElementsAre;

TEST(SolutionMovesTest, ChoosesTheAlphabeticallyFirstShortestPath) {
  const Puzzle puzzle = parse_toml_puzzle("start = '''\nA..\n...\n#..'''").puzzle;
  const std::vector<Position> positions{{0}, {8}, {0}};
  EXPECT_THAT(derive_solution_moves(puzzle, positions),
              ElementsAre(Move{"A", "DRDR"}, Move{"A", "LULU"}));
}

TEST(SolutionMovesTest, TracksTheLabelsOfIdenticalPiecesThatChangeOrder) {
  const Puzzle puzzle = parse_toml_puzzle("start = '''\nAB\n..'''").puzzle;
  const std::vector<Position> positions{{0, 1}, {1, 2}, {0, 2}};
  EXPECT_THAT(derive_solution_moves(puzzle, positions),
              ElementsAre(Move{"A", "D"}, Move{"B", "L"}));
}

TEST(SolutionMovesTest, MatchesTheReferenceSolutionOnRandomPuzzles) {
  std::size_t move_count = 0;
  for (std::uint64_t seed = 1000; seed < 1100; ++seed) {
    const Puzzle puzzle = generate_random_puzzle(seed);
    const auto expected_moves = solve_reference(puzzle).solution;
    if (!expected_moves) continue;
    std::vector<Position> positions;
    for (const PieceAnchors& anchors : replay_moves(puzzle, *expected_moves)) {
      positions.push_back(sort_anchors(puzzle, anchors));
    }
    EXPECT_EQ(derive_solution_moves(puzzle, positions), *expected_moves) << "seed=" << seed;
    move_count += expected_moves->size();
  }
  EXPECT_GT(move_count, 100);
}

}  // namespace
}  // namespace neroli
