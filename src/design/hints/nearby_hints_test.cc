#include "design/hints/nearby_hints.h"

#include <gtest/gtest.h>

#include <map>

#include "design/test_helpers.h"
#include "testing/puzzle_generator/position_graph.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

using MovesByBoard = std::map<std::string, std::uint64_t>;

MovesByBoard list_nearby_moves(const Puzzle& puzzle, const NearbyHintLimits& limits) {
  MovesByBoard moves;
  const auto add_hint = [&](const Hint& hint) {
    EXPECT_TRUE(moves.emplace(hint.board, hint.moves_left.value()).second) << hint.board;
    EXPECT_EQ(hint.next_move.has_value(), hint.moves_left > 0U);
  };
  run_with_threads(2, [&](const ParallelContext& threads) {
    EXPECT_TRUE(visit_nearby_hints(puzzle, limits, threads, add_hint));
  });
  return moves;
}

void expect_exact_hints(const Puzzle& puzzle, RepresentationKind kind) {
  const PositionGraph graph(puzzle);
  std::vector<std::size_t> optimal_indices;
  for (std::size_t index = 0; index < graph.positions.size(); ++index) {
    if (!graph.goal_indices.empty() &&
        graph.depths[index] + graph.goal_distances[index] == graph.goal_distances[0])
      optimal_indices.push_back(index);
  }
  const std::vector<std::uint64_t> distances = graph.compute_distances(optimal_indices);
  for (const std::uint32_t max_distance : {0, 1, 3, 100'000}) {
    MovesByBoard expected;
    for (std::size_t index = 0; index < distances.size(); ++index) {
      if (distances[index] > max_distance) continue;
      expected[format_board(puzzle, assign_labels(puzzle, graph.positions[index]))] =
          graph.goal_distances[index];
    }
    EXPECT_EQ(list_nearby_moves(puzzle, {.max_distance = max_distance, .representation = kind}),
              expected)
        << "max_distance=" << max_distance;
  }
}

TEST(NearbyHintsTest, EqualABruteForceOnRandomPuzzles) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    expect_exact_hints(generate_random_puzzle(seed), RepresentationKind::kAuto);
    expect_exact_hints(generate_random_rule_puzzle(seed), RepresentationKind::kAuto);
    expect_exact_hints(generate_random_lot(seed), RepresentationKind::kLabels);
  }
}

const Puzzle& get_hinted_tray() {
  static const Puzzle kTray = parse_test_puzzle(R"(
      start = ["BAAC", "BAAC", "DEEF", "DGHF", "I..J"]
      goal = ["....", "....", "....", ".AA.", ".AA."])")
                                  .puzzle;
  return kTray;
}

TEST(NearbyHintsTest, EqualABruteForceWithMatrices) {
  expect_exact_hints(get_hinted_tray(), RepresentationKind::kMatrices);
}

TEST(NearbyHintsTest, EnforceTheirLimits) {
  const auto try_limits = [](const NearbyHintLimits& limits) {
    return visit_nearby_hints(get_hinted_tray(), limits, {}, [](const Hint& /*hint*/) {});
  };
  const std::uint64_t count = list_nearby_moves(get_hinted_tray(), {.max_distance = 2}).size();
  EXPECT_TRUE(try_limits({.max_distance = 2, .max_position_count = count}));
  EXPECT_FALSE(try_limits({.max_distance = 2, .max_position_count = count - 1}));
  EXPECT_THROW(try_limits({.memory_accountant = MemoryAccountant(10'000)}), SearchMemoryError);
}

}  // namespace
}  // namespace neroli
