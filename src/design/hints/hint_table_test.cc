#include "design/hints/hint_table.h"

#include <gtest/gtest.h>

#include <map>

#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

TEST(HintTableTest, AgreesWithTheReferenceSolverOnRandomPuzzles) {
  for (std::uint64_t seed = 0; seed < 70; ++seed) {
    SCOPED_TRACE(seed);
    const Puzzle puzzle = generate_random_puzzle(seed);
    std::map<std::string, std::optional<std::uint64_t>> moves_by_board;
    std::vector<std::uint64_t> histogram;
    visit_hints(puzzle, [&](const Hint& hint) {
      EXPECT_TRUE(moves_by_board.emplace(hint.board, hint.moves_left).second) << hint.board;
      EXPECT_EQ(hint.next_move.has_value(), hint.moves_left > 0U);
      if (!hint.moves_left) return;
      histogram.resize(*hint.moves_left + 1);
      ++histogram.back();
    });
    const PuzzleResult result = solve_reference(puzzle, {.thread_count = 1});
    EXPECT_EQ(moves_by_board.size(), result.reachable_positions);
    EXPECT_EQ(moves_by_board.at(format_board(puzzle, get_start_position(puzzle))),
              result.optimal_moves);
    const auto hardest_start = find_reference_hardest_start(puzzle, {.thread_count = 1});
    EXPECT_EQ(histogram, hardest_start.value_or(HardestStart{}).distance_histogram);
  }
}

}  // namespace
}  // namespace neroli
