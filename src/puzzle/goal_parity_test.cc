#include "puzzle/goal_parity.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <string>

#include "puzzle/resolver.h"
#include "puzzle/scalar_generator.h"

namespace neroli {
namespace {

Puzzle create_tile_puzzle(const std::string& start, const std::string& goal) {
  PuzzleDefinition definition;
  definition.start = start;
  definition.goals = {goal};
  definition.distinct = true;
  return resolve_puzzle(definition).puzzle;
}

bool has_reachable_goal(const Puzzle& puzzle) {
  ScalarGenerator generator(puzzle);
  std::vector<Position> pending{get_start_position(puzzle)};
  std::set<Position> visited{pending.front()};
  while (!pending.empty() && !is_goal_position(puzzle, pending.back())) {
    const std::vector<Position> successors = generator.list_successors(pending.back());
    pending.pop_back();
    for (const Position& successor : successors) {
      if (visited.insert(successor).second) pending.push_back(successor);
    }
  }
  return !pending.empty();
}

TEST(GoalParityTest, ExcludesExactlyTheUnsolvableStartsOfTheFivePuzzle) {
  for (const char* goal : {"ABC\nDE.", "ABC\nD._", "ABC\nD..", "AB.\nD.."}) {
    std::string cells = ".ABCDE";
    do {
      const Puzzle puzzle = create_tile_puzzle(cells.substr(0, 3) + '\n' + cells.substr(3), goal);
      ASSERT_EQ(is_goal_excluded_by_parity(puzzle), !has_reachable_goal(puzzle))
          << "start=" << cells << " goal=" << goal;
    } while (std::ranges::next_permutation(cells).found);
  }
}

TEST(GoalParityTest, WarnsOfLoydsPuzzleOnlyWithOneEmptyCell) {
  EXPECT_TRUE(is_goal_excluded_by_parity(
      create_tile_puzzle("ABCD\nEFGH\nIJKL\nMON.", "ABCD\nEFGH\nIJKL\nMNO.")));
  EXPECT_FALSE(is_goal_excluded_by_parity(
      create_tile_puzzle("ABCD\nEFGH\nIJKL\nNM..", "ABCD\nEFGH\nIJKL\nMN..")));
}

}  // namespace
}  // namespace neroli
