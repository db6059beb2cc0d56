#include "engine/log/copy_placement.h"

#include <algorithm>
#include <string>
#include <tuple>

#include "runtime/roster.h"

namespace neroli {

std::vector<NodeId> list_copy_receivers(const Environment& environment, bool prefers_nodes) {
  const NodeId own_id = environment.node_id;
  const Configuration& configuration = *environment.configuration;
  std::vector<NodeId> node_ids = environment.roster->list_neighbors(own_id);
  NodeId first_id = own_id;
  if (prefers_nodes && environment.is_worker()) {
    // Most workers of a large grid have no node among their neighbors.
    constexpr NodeId kNodeReceiverCount = 3;
    const std::vector<NodeId>& all_ids = configuration.get_node_ids();
    const std::size_t position = environment.roster->find_position(own_id).value_or(own_id);
    first_id = all_ids[position % all_ids.size()];
    for (NodeId offset = 0; offset < kNodeReceiverCount; ++offset) {
      const NodeId node_id = all_ids[(position + offset) % all_ids.size()];
      if (std::ranges::count(node_ids, node_id) == 0) node_ids.push_back(node_id);
    }
  }
  const std::string own_machine = get_machine_name(environment, own_id);
  std::ranges::sort(node_ids, {}, [&](NodeId node_id) {
    return std::tuple(get_machine_name(environment, node_id) == own_machine,
                      prefers_nodes && !configuration.contains(node_id), node_id < first_id,
                      node_id);
  });
  return node_ids;
}

std::size_t count_copy_senders(const Environment& environment, NodeId receiver) {
  if (!environment.configuration->contains(receiver) || !environment.is_worker()) return 1;
  return std::max<std::size_t>(
      environment.roster->get_workers().size() / environment.get_node_count(), 1);
}

}  // namespace neroli
