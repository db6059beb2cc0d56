#include "runtime/grid.h"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace neroli {

std::size_t compute_square_side(std::size_t count) {
  return static_cast<std::size_t>(std::ceil(std::sqrt(static_cast<double>(count))));
}

std::size_t get_grid_column_count(std::size_t node_count) {
  constexpr std::size_t kMaxMeshSize = 32;
  if (node_count <= kMaxMeshSize) return node_count;
  const std::size_t side = compute_square_side(node_count);
  constexpr std::size_t kMaxUndividedRowSize = 10;
  if (side <= kMaxUndividedRowSize) return side;
  const std::size_t factor = compute_square_side(side);
  return factor * ((side + factor - 1) / factor);
}

std::vector<NodeId> list_grid_neighbors(NodeId node_id, std::size_t node_count) {
  const std::size_t column_count = get_grid_column_count(node_count);
  std::vector<NodeId> neighbors;
  for (NodeId other = 0; other < node_count; ++other) {
    const bool shares_row = other / column_count == node_id / column_count;
    const bool shares_column = other % column_count == node_id % column_count;
    if (shares_row != shares_column) neighbors.push_back(other);
  }
  return neighbors;
}

std::vector<NodeId> list_common_neighbors(NodeId first_id, NodeId second_id,
                                          std::size_t node_count) {
  std::vector<NodeId> neighbors;
  std::ranges::set_intersection(list_grid_neighbors(first_id, node_count),
                                list_grid_neighbors(second_id, node_count),
                                std::back_inserter(neighbors));
  return neighbors;
}

}  // namespace neroli
