#pragma once

#include <cstddef>
#include <vector>

#include "runtime/environment.h"

namespace neroli {

// Returns the square root of `count`, rounded up.
std::size_t compute_square_side(std::size_t count);

// Nodes form a grid: position i is in row i / column_count and column i % column_count. A node
// keeps connections open to its row and its column, and protocols prefer those links. A small
// cluster is one row, that is, a full mesh. A long row has a size with two nearly equal factors, so
// that a search can cross it in two stages.
std::size_t get_grid_column_count(std::size_t node_count);

// Returns the other nodes in the row and the column of `node_id`.
std::vector<NodeId> list_grid_neighbors(NodeId node_id, std::size_t node_count);

// Returns the nodes that have grid links to both `first_id` and `second_id`.
std::vector<NodeId> list_common_neighbors(NodeId first_id, NodeId second_id,
                                          std::size_t node_count);

}  // namespace neroli
