#include "reference/solver.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "puzzle/resolver.h"
#include "puzzle/test_helpers.h"
#include "reference/verifier.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using Distances = std::map<Position, std::size_t>;

// An oracle that transcribes the definitions: it stores every position, and uses the steps of
// ScalarGenerator instead of the solver's move generator.

// Returns each neighbor with its shortest, then alphabetically first, path.
std::map<Position, std::string> list_neighbors(const Puzzle& puzzle, const Position& position) {
  struct Node {
    PieceAnchors anchors;
    std::size_t piece_index;
    std::string path;
  };
  ScalarGenerator generator(puzzle);
  std::map<Position, std::string> paths{{position, ""}};
  for (std::deque<Node> queue{{position, 0, ""}}; !queue.empty(); queue.pop_front()) {
    const Node& node = queue.front();
    for (const PieceStep step : generator.list_steps(node.anchors)) {
      const char letter = kDirectionLetters[step.direction];
      const bool can_continue = step.piece_index == node.piece_index &&
                                (puzzle.metric == Metric::kPiece ||
                                 (puzzle.metric == Metric::kSlide && node.path.ends_with(letter)));
      if (!node.path.empty() && !can_continue) continue;
      Node next{node.anchors, step.piece_index, node.path + letter};
      next.anchors[step.piece_index] = step.destination;
      const auto [entry, is_new] = paths.emplace(sort_anchors(puzzle, next.anchors), next.path);
      if (!is_new && (next.path.size() > entry->second.size() || next.path >= entry->second))
        continue;
      entry->second = next.path;
      queue.push_back(next);
    }
  }
  paths.erase(position);
  return paths;
}

Distances compute_distances(const Puzzle& puzzle, std::deque<Position> queue) {
  Distances distances;
  for (const Position& source : queue) distances[source] = 0;
  for (; !queue.empty(); queue.pop_front()) {
    for (const auto& [neighbor, path] : list_neighbors(puzzle, queue.front())) {
      if (distances.emplace(neighbor, distances[queue.front()] + 1).second)
        queue.push_back(neighbor);
    }
  }
  return distances;
}

std::vector<std::uint64_t> compute_histogram(const Distances& distances) {
  std::vector<std::uint64_t> histogram;
  for (const auto& [position, distance] : distances) {
    histogram.resize(std::max(histogram.size(), distance + 1));
    ++histogram[distance];
  }
  return histogram;
}

void expect_canonical_solution(const Puzzle& puzzle, const Distances& depths, Position position,
                               const std::vector<Move>& moves) {
  ASSERT_EQ(moves.size(), depths.at(position));
  const std::vector<PieceAnchors> history = replay_moves(puzzle, moves);
  for (std::size_t depth = moves.size(); depth > 0; --depth) {
    ASSERT_EQ(sort_anchors(puzzle, history[depth]), position) << "depth=" << depth;
    const auto neighbors = list_neighbors(puzzle, position);
    const Position previous = std::ranges::find_if(neighbors, [&](const auto& neighbor) {
                                return depths.at(neighbor.first) == depth - 1;
                              })->first;
    EXPECT_EQ(moves[depth - 1].path, list_neighbors(puzzle, previous).at(position));
    position = previous;
  }
}

void expect_oracle_result(const Puzzle& puzzle) {
  const Distances depths = compute_distances(puzzle, {get_start_position(puzzle)});
  std::deque<Position> goals;
  for (const auto& [position, depth] : depths) {
    if (is_goal_position(puzzle, position)) goals.push_back(position);
  }
  const PuzzleResult result = solve_reference(puzzle);
  EXPECT_EQ(result.depth_histogram, compute_histogram(depths));
  EXPECT_EQ(result.goal_positions, goals.size());
  EXPECT_THAT(verify_result(puzzle, result), testing::IsEmpty());
  const std::optional<HardestStart> hardest = find_reference_hardest_start(puzzle);
  ASSERT_EQ(hardest.has_value(), !goals.empty());
  if (goals.empty()) return;
  const auto get_depth = [&](const Position& position) { return depths.at(position); };
  expect_canonical_solution(puzzle, depths, *std::ranges::min_element(goals, {}, get_depth),
                            result.solution.value());
  const Distances distances = compute_distances(puzzle, goals);
  EXPECT_EQ(hardest->distance_histogram, compute_histogram(distances));
  EXPECT_EQ(hardest->position,
            std::ranges::max_element(distances, {}, &Distances::value_type::second)->first);
}

TEST(ReferenceSolverTest, MatchesTheDefinitionsOnRandomPuzzles) {
  for (std::uint64_t seed = 0; seed < 140; ++seed) {
    const Puzzle puzzle = generate_random_puzzle(seed);
    SCOPED_TRACE(puzzle.name);
    expect_oracle_result(puzzle);
  }
}

TEST(ReferenceSolverTest, TracesTheCanonicalSolutionAcrossSnapshots) {
  // The optimal move count grows by one per column, and many solutions have that length.
  for (int column_count = 3; column_count <= 22; ++column_count) {
    const std::string row(column_count - 1, '.');
    const Puzzle puzzle =
        resolve_puzzle({.metric = Metric::kStep,
                        .start = fmt::format("A{0}\nB{0}\n.{0}", row),
                        .goals = {fmt::format(".{0}\n.{0}\nB{1}A", row, row.substr(1)),
                                  fmt::format("{0}B\n.{0}\n{0}A", row)}})
            .puzzle;
    SCOPED_TRACE(column_count);
    expect_oracle_result(puzzle);
  }
}

TEST(ReferenceSolverTest, PrefersTheAlphabeticallyFirstShortestPath) {
  const Puzzle puzzle =
      resolve_puzzle({.start = "..A\n.#.\n...", .goals = {"...\n...\nA.."}}).puzzle;
  EXPECT_THAT(solve_reference(puzzle).solution.value(), ElementsAre(Move{"A", "DDLL"}));
}

TEST(ReferenceSolverTest, SolvesAPuzzleWithTheWidestKey) {
  // 254 tiles and one empty cell fill the top rows; the 255th piece cannot move.
  std::string start;
  for (int cell = 0; cell < 32 * 32; ++cell) {
    start += cell < 254 ? fmt::format("p{}", cell) : (cell == 254 ? "." : "bar");
    start += cell % 32 == 31 ? '\n' : ' ';
  }
  EXPECT_EQ(solve_reference(resolve_puzzle({.start = start}).puzzle).reachable_positions, 255);
}

TEST(ReferenceSolverTest, StopsOnlyAboveMaxPositions) {
  const Puzzle puzzle = resolve_puzzle({.start = "AB...\n....."}).puzzle;
  EXPECT_EQ(try_solve_reference(puzzle, 45).value().reachable_positions, 45);
  EXPECT_EQ(try_solve_reference(puzzle, 44), std::nullopt);
}

TEST(ReferenceSolverTest, GivesTheSameResultForAnyThreadCount) {
  const Puzzle puzzle = resolve_puzzle({.metric = Metric::kSlide,
                                        .start = "ABCD.\n.....\n.....\n.....\n.....",
                                        .goals = {".....\n.....\n.....\n.....\n.DCBA"}})
                            .puzzle;
  const PuzzleResult result = solve_reference(puzzle, {.thread_count = 1});
  EXPECT_EQ(result.reachable_positions, 25 * 24 * 23 * 22);
  EXPECT_EQ(solve_reference(puzzle, {.thread_count = 5}), result);
}

}  // namespace
}  // namespace neroli
