#include "testing/puzzle_generator/position_graph.h"

#include <map>

#include "puzzle/scalar_generator.h"

namespace neroli {

PositionGraph::PositionGraph(const Puzzle& puzzle) : positions{get_start_position(puzzle)} {
  ScalarGenerator generator(puzzle);
  std::map<Position, std::size_t> indices{{positions.front(), 0}};
  for (std::size_t index = 0; index < positions.size(); ++index) {
    if (is_goal_position(puzzle, positions[index])) goal_indices.push_back(index);
    std::vector<std::size_t>& neighbors = neighbor_indices.emplace_back();
    for (const Position& successor : generator.list_successors(positions[index])) {
      const auto [entry, is_new] = indices.emplace(successor, positions.size());
      if (is_new) positions.push_back(successor);
      neighbors.push_back(entry->second);
    }
  }
  depths = compute_distances({0});
  goal_distances = compute_distances(goal_indices);
}

std::vector<std::uint64_t> PositionGraph::compute_distances(
    std::vector<std::size_t> source_indices) const {
  std::vector<std::uint64_t> distances(positions.size(), kUnreachable);
  for (const std::size_t index : source_indices) distances[index] = 0;
  for (std::size_t queue_index = 0; queue_index < source_indices.size(); ++queue_index) {
    const std::size_t index = source_indices[queue_index];
    for (const std::size_t neighbor : neighbor_indices[index]) {
      if (distances[neighbor] != kUnreachable) continue;
      distances[neighbor] = distances[index] + 1;
      source_indices.push_back(neighbor);
    }
  }
  return distances;
}

}  // namespace neroli
