#include "tests/simulation/analysis_check.h"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <set>

#include "design/analysis/puzzle_edit.h"
#include "puzzle/canonical_form.h"
#include "puzzle/component_hash.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/labeled_moves.h"
#include "reference/solver.h"
#include "testing/puzzle_generator/position_graph.h"

namespace neroli::simulation {
namespace {

OptimalSolutions count_solutions_forward(const Puzzle& puzzle, const PositionGraph& graph) {
  std::vector<boost::multiprecision::cpp_int> path_counts(graph.positions.size());
  path_counts[0] = 1;
  for (std::size_t index = 0; index < path_counts.size(); ++index) {
    for (const std::size_t neighbor : graph.neighbor_indices[index]) {
      if (graph.depths[neighbor] > graph.depths[index]) path_counts[neighbor] += path_counts[index];
    }
  }
  boost::multiprecision::cpp_int count;
  for (const std::size_t index : graph.goal_indices) {
    if (graph.depths[index] == graph.goal_distances[0]) count += path_counts[index];
  }
  std::set<Position> first_positions;
  for (const std::size_t index : graph.neighbor_indices[0]) {
    if (graph.goal_distances[index] < graph.goal_distances[0])
      first_positions.insert(graph.positions[index]);
  }
  OptimalSolutions solutions{count.str(), {}};
  for (const Position& position : first_positions) {
    solutions.first_moves.push_back(
        derive_solution_moves(puzzle, std::vector{graph.positions[0], position}).front());
  }
  return solutions;
}

std::uint64_t hash_graph(const Puzzle& puzzle, const PositionGraph& graph) {
  const ComponentHashFunction function(puzzle);
  ComponentHasher hasher(function);
  for (std::size_t index = 0; index < graph.positions.size(); ++index) {
    if (graph.goal_indices.empty() || graph.goal_distances[index] == 0)
      hasher.add_position(graph.positions[index]);
  }
  return function.compute_hash(hasher.get_sums());
}

}  // namespace

std::optional<PuzzleAnalysis> compute_reference_analysis(const Puzzle& puzzle,
                                                         std::uint64_t max_positions) {
  const auto optimal_moves = solve_reference(puzzle, {.thread_count = 1}).optimal_moves;
  std::vector<std::string> labels;
  for (const PieceView& view : list_pieces(puzzle)) {
    const std::optional<Puzzle> reduced = remove_piece(puzzle, view.piece->label);
    if (!reduced || puzzle.goals.empty()) continue;
    const auto result = try_solve_reference(*reduced, max_positions, {.thread_count = 1});
    if (!result) return std::nullopt;
    if (result->optimal_moves == optimal_moves) labels.push_back(view.piece->label);
  }
  std::ranges::sort(labels);
  const PositionGraph graph(puzzle);
  return PuzzleAnalysis{hash_graph(puzzle, graph), labels, count_solutions_forward(puzzle, graph)};
}

const SolvedPuzzle& get_analyzed_puzzle() {
  static const SolvedPuzzle kPuzzle = solve_puzzle("analyzed", parse_toml_puzzle(R"(
      start = ["BAAC#X", "BAAC##", "DEEF#Y", "DGHF##", "I..J##"]
      goal = ["......", "......", "......", ".AA...", ".AA..."])")
                                                                   .puzzle);
  return kPuzzle;
}

const PuzzleAnalysis& get_expected_analysis() {
  static const PuzzleAnalysis kAnalysis =
      compute_reference_analysis(deserialize_puzzle(get_analyzed_puzzle().canonical_puzzle),
                                 UINT64_MAX)
          .value();
  return kAnalysis;
}

}  // namespace neroli::simulation
