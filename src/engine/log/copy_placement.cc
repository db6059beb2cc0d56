#include "engine/log/copy_placement.h"

#include <algorithm>
#include <string>
#include <tuple>

#include "runtime/grid.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

// Returns the position half a column from `position` in a grid of `size`, or half the row if the
// grid has only one. No two positions have the same.
std::size_t find_opposite_position(std::size_t position, std::size_t size) {
  const std::size_t column_count = get_grid_column_count(size);
  const std::size_t stride = column_count == size ? 1 : column_count;
  const std::size_t column = position % stride;
  const std::size_t row_count = (size - column + stride - 1) / stride;
  return (((position / stride) + (row_count / 2)) % row_count * stride) + column;
}

}  // namespace

std::vector<NodeId> list_copy_receivers(const Environment& environment, bool prefers_nodes) {
  const NodeId own_id = environment.node_id;
  const Configuration& configuration = *environment.configuration;
  const Roster& roster = *environment.roster;
  const std::size_t own_position = roster.find_position(own_id).value_or(own_id);
  const std::size_t size = prefers_nodes ? environment.get_node_count() : roster.get_size();
  std::vector<NodeId> node_ids = roster.list_neighbors(own_id);
  std::size_t first_position = find_opposite_position(own_position % size, size);
  if (prefers_nodes && environment.is_worker()) {
    // Most workers of a large grid have no node among their neighbors.
    constexpr NodeId kNodeReceiverCount = 3;
    first_position = own_position % size;
    for (NodeId offset = 0; offset < kNodeReceiverCount; ++offset) {
      const NodeId node_id = configuration.get_node_ids()[(first_position + offset) % size];
      if (std::ranges::count(node_ids, node_id) == 0) node_ids.push_back(node_id);
    }
  }
  const std::string own_machine = get_machine_name(environment, own_id);
  std::ranges::sort(node_ids, {}, [&](NodeId node_id) {
    const std::size_t position = roster.find_position(node_id).value_or(0);
    return std::tuple(get_machine_name(environment, node_id) == own_machine,
                      prefers_nodes && !configuration.contains(node_id), position < first_position,
                      position);
  });
  return node_ids;
}

std::size_t count_copy_senders(const Environment& environment, NodeId receiver) {
  if (!environment.configuration->contains(receiver) || !environment.is_worker()) return 1;
  return std::max<std::size_t>(
      environment.roster->get_workers().size() / environment.get_node_count(), 1);
}

}  // namespace neroli
