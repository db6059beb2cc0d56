#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/bounds/lot_model.h"

namespace neroli {

using GraphDistance = std::uint8_t;
inline constexpr GraphDistance kNoGraphDistance = UINT8_MAX;
inline constexpr int kMaxGraphLimit = kNoGraphDistance - 2;

// A move of one car to another of its intervals.
struct IntervalEdge {
  std::uint32_t node = 0;  // The destination.
  std::uint16_t car_index = 0;
  // The cells of its lane that the car covers in every such move.
  std::uint8_t first_cell = 0;
  std::uint8_t last_cell = 0;
};

// An abstraction of a lot (docs/lower-bounds.md). Cuts divide each car's range into intervals, and
// a node has one interval per car. The graph has the nodes and edges of every solution of at most
// `move_limit` moves, and the reverse of each edge. It has no node if it refutes that limit.
struct IntervalGraph {
  static constexpr std::size_t kBlockNodeCount = 1024;

  // The edges of kBlockNodeCount consecutive nodes.
  struct EdgeBlock {
    std::vector<std::uint32_t> first_indices;  // By node, and then the edge count.
    std::vector<IntervalEdge> edges;
  };

  int move_limit = 0;
  std::vector<OffsetSet> cuts;  // By car.
  // By car, then by node: the first offset of the interval. Empty for a car without cuts.
  std::vector<std::vector<std::uint8_t>> first_offsets;
  // By node. For a goal, how many moves the graph does not count in a solution that ends there, at
  // least. Otherwise kNoGraphDistance.
  std::vector<GraphDistance> goal_costs;
  // By node: the least sum of the moves to a goal and that goal's cost.
  std::vector<GraphDistance> goal_distances;
  std::vector<EdgeBlock> edge_blocks;
  std::uint32_t start_node = 0;
  std::uint64_t edge_count = 0;
  bool is_pruned = false;  // If false, any greater move_limit gives the same graph.

  [[nodiscard]] std::size_t get_node_count() const { return goal_distances.size(); }

  [[nodiscard]] std::span<const IntervalEdge> get_edges(std::uint32_t node) const {
    const EdgeBlock& block = edge_blocks[node / kBlockNodeCount];
    const std::uint32_t* indices = &block.first_indices[node % kBlockNodeCount];
    return {block.edges.data() + indices[0], block.edges.data() + indices[1]};
  }

  [[nodiscard]] OffsetInterval get_interval(const LotModel& model, std::size_t car_index,
                                            std::uint32_t node) const {
    const LotCar& car = model.cars[car_index];
    if (cuts[car_index] == 0) return car.range;
    return car.find_interval(cuts[car_index], first_offsets[car_index][node]);
  }

  // Returns the bytes of a graph with these cuts and the given counts.
  [[nodiscard]] std::uint64_t count_bytes(std::uint64_t total_node_count,
                                          std::uint64_t total_edge_count) const {
    const auto column_count = cuts.size() - std::ranges::count(cuts, 0);
    return (total_node_count *
            (column_count + (2 * sizeof(GraphDistance)) + sizeof(std::uint32_t))) +
           (total_edge_count * sizeof(IntervalEdge));
  }
  [[nodiscard]] std::uint64_t get_byte_count() const {
    return count_bytes(get_node_count(), edge_count);
  }
};

// Returns the graph without cuts.
inline IntervalGraph create_uncut_graph(const LotModel& model, int move_limit) {
  IntervalGraph graph;
  graph.move_limit = move_limit;
  graph.cuts.resize(model.cars.size());
  graph.first_offsets.resize(model.cars.size());
  const auto get_offsets = [&](std::size_t index) { return model.cars[index].range.get_offsets(); };
  if (model.find_possible_goal(get_offsets) != nullptr) {
    graph.goal_costs = graph.goal_distances = {0};
    graph.edge_blocks.push_back({{0, 0}, {}});
  }
  return graph;
}

}  // namespace neroli
