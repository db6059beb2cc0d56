#include "position_graph.h"

#include <map>
#include <utility>

#include "puzzle/scalar_generator.h"
#include "reference/move_generator.h"

namespace neroli {

std::optional<GoalDistanceGraph> explore_positions(const Puzzle& puzzle, const RuleTable& rules,
                                                   std::size_t max_position_count) {
  return explore_positions(puzzle, rules, max_position_count, {get_start_position(puzzle)});
}

std::optional<GoalDistanceGraph> explore_positions(const Puzzle& puzzle, const RuleTable& rules,
                                                   std::size_t max_position_count,
                                                   std::vector<Position> starts) {
  reference::MoveGenerator reference_generator(puzzle);
  ScalarGenerator scalar_generator(rules);
  GoalDistanceGraph graph{std::move(starts), {}, {}};
  std::map<Position, std::size_t> indices;
  for (const Position& start : graph.positions) indices.emplace(start, indices.size());
  std::vector<std::size_t> queue;
  for (std::size_t index = 0; index < graph.positions.size(); ++index) {
    if (graph.positions.size() > max_position_count) return std::nullopt;
    const Position position = graph.positions[index];
    std::vector<std::size_t>& neighbors = graph.neighbors.emplace_back();
    const auto add_neighbor = [&](const Position& neighbor) {
      const auto [entry, is_new] = indices.try_emplace(neighbor, graph.positions.size());
      if (is_new) graph.positions.push_back(neighbor);
      neighbors.push_back(entry->second);
    };
    if (rules.is_supported_by(kBasicRules)) {
      reference_generator.visit_neighbors(position, add_neighbor);
    } else {
      for (const Position& neighbor : scalar_generator.list_successors(position))
        add_neighbor(neighbor);
    }
    const bool is_goal = reference_generator.is_goal(position);
    graph.goal_distances.push_back(is_goal ? 0 : kUnreachableGoal);
    if (is_goal) queue.push_back(index);
  }
  for (std::size_t next = 0; next < queue.size(); ++next) {  // NOLINT(modernize-loop-convert)
    for (const std::size_t neighbor : graph.neighbors[queue[next]]) {
      if (graph.goal_distances[neighbor] != kUnreachableGoal) continue;
      graph.goal_distances[neighbor] = graph.goal_distances[queue[next]] + 1;
      queue.push_back(neighbor);
    }
  }
  return graph;
}

}  // namespace neroli
