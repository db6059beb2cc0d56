// Properties of thin walls, stops and groups on every position of random puzzles.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/test_helpers.h"
#include "reference/move_generator.h"
#include "reference/solver.h"
#include "reference/verifier.h"
#include "search/moves/position_space.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

constexpr std::uint64_t kRuleSeedCount = 330;

using SuccessorMap = std::map<Position, std::vector<Position>>;

// Returns the sorted successors of each reachable position.
SuccessorMap map_all_successors(const Puzzle& puzzle) {
  ScalarGenerator generator(puzzle);
  SuccessorMap successors;
  for (std::vector<Position> stack{get_start_position(puzzle)}; !stack.empty();) {
    const auto [entry, is_new] = successors.try_emplace(stack.back());
    stack.pop_back();
    if (!is_new) continue;
    entry->second = generator.list_successors(entry->first);
    std::ranges::sort(entry->second);
    stack.insert(stack.end(), entry->second.begin(), entry->second.end());
  }
  return successors;
}

TEST(RandomRulesTest, EveryMoveHasExactlyOneReverseAndEveryPositionAKey) {
  for (std::uint64_t seed = 0; seed < kRuleSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Puzzle puzzle = generate_random_rule_puzzle(seed);
    const auto space = create_position_space(puzzle);
    const SuccessorMap successors = map_all_successors(puzzle);
    for (const auto& [position, neighbors] : successors) {
      ASSERT_EQ(space->decode_key(space->encode_position(position)), position);
      ASSERT_LE(neighbors.size(), space->get_max_move_count());
      for (const Position& neighbor : neighbors)
        ASSERT_EQ(std::ranges::count(successors.at(neighbor), position), 1);
    }
    EXPECT_EQ(successors.size(), solve_reference(puzzle, {.thread_count = 1}).reachable_positions);
  }
}

TEST(RandomRulesTest, LabeledMovesOfAWalkEqualTheReferenceAndReplay) {
  std::map<Metric, int> group_move_counts;
  std::mt19937_64 random(1);
  for (std::uint64_t seed = 0; seed < kRuleSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Puzzle puzzle = generate_random_rule_puzzle(seed);
    ScalarGenerator generator(puzzle);
    reference::MoveGenerator reference_generator(puzzle);
    PieceAnchors anchors = get_start_position(puzzle);
    PieceAnchors expected_anchors = anchors;
    std::vector<Move> moves;
    while (moves.size() < 100) {
      const std::vector<Position> successors =
          generator.list_successors(sort_anchors(puzzle, anchors));
      if (successors.empty()) break;
      const Position& next = successors[random() % successors.size()];
      moves.push_back(derive_move(puzzle, generator, anchors, next));
      ASSERT_EQ(moves.back(), reference_generator.apply_move_to(expected_anchors, next));
      ASSERT_EQ(anchors, expected_anchors);
      if (!moves.back().with.empty()) ++group_move_counts[puzzle.metric];
    }
    EXPECT_EQ(replay_moves(puzzle, moves).back(), anchors);
  }
  for (const Metric metric : {Metric::kStep, Metric::kSlide, Metric::kPiece, Metric::kPush})
    EXPECT_GT(group_move_counts[metric], 50) << get_metric_name(metric);
}

TEST(RandomRulesTest, PuzzlesSurviveEachEncodingAndTheirResultsVerify) {
  for (std::uint64_t seed = 0; seed < kRuleSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const PuzzleDefinition definition = generate_random_rule_definition(seed);
    EXPECT_EQ(parse_json_definition(format_native_json(definition)), definition);
    Puzzle puzzle = resolve_puzzle(definition).puzzle;
    puzzle.name.clear();
    EXPECT_EQ(deserialize_puzzle(serialize_puzzle(puzzle)), puzzle);
    EXPECT_EQ(deserialize_puzzle(serialize_compact_puzzle(puzzle)), puzzle);
    EXPECT_THAT(verify_result(puzzle, solve_reference(puzzle, {.thread_count = 1})),
                testing::IsEmpty());
  }
}

}  // namespace
}  // namespace neroli
