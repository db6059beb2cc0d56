#include "cluster/resizing/resize_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"

namespace neroli {
namespace {

// Returns the old nodes of `current` and `target_nodes`, by ID and each with its change.
std::vector<ConfiguredNode> combine_nodes(const Configuration& current,
                                          std::vector<ConfiguredNode> target_nodes) {
  std::set<NodeId> target_ids;
  for (ConfiguredNode& node : target_nodes) {
    target_ids.insert(node.id);
    const ConfiguredNode* const known = current.find_node(node.id);
    const bool is_old = known != nullptr && known->change != NodeChange::kJoins;
    node.change = is_old ? NodeChange::kStays : NodeChange::kJoins;
    const bool is_same_node = known != nullptr && known->peer_address == node.peer_address &&
                              known->http_address == node.http_address;
    if (!is_old && node.id < current.get_next_node_id() && !is_same_node) {
      throw InputError(fmt::format("node ID {} has been used; the next free one is {}", node.id,
                                   current.get_next_node_id()));
    }
  }
  std::vector<ConfiguredNode> nodes = std::move(target_nodes);
  for (ConfiguredNode node : current.get_nodes()) {
    if (node.change == NodeChange::kJoins || target_ids.contains(node.id)) continue;
    node.change = NodeChange::kLeaves;
    nodes.push_back(std::move(node));
  }
  std::ranges::sort(nodes, {}, &ConfiguredNode::id);
  std::set<std::string> addresses;
  for (const ConfiguredNode& node : nodes) {
    for (const std::string& address : {node.peer_address, node.http_address}) {
      if (!address.empty() && !addresses.insert(address).second)
        throw InputError(fmt::format("node {}: address {} is used twice", node.id, address));
    }
  }
  return nodes;
}

}  // namespace

ConfigurationPointer plan_next_configuration(const Configuration& current,
                                             const std::vector<ConfiguredNode>& target_nodes) {
  const auto create_successor = [&](ResizePhase phase, std::vector<ConfiguredNode> nodes) {
    // The bound keeps the sum from wrapping; the constructor rejects such an ID.
    const NodeId next_node_id =
        std::max(current.get_next_node_id(), std::min(nodes.back().id, kMinWorkerId) + 1);
    return std::make_shared<Configuration>(current.get_epoch() + 1, phase, std::move(nodes),
                                           next_node_id);
  };
  std::vector<ConfiguredNode> nodes = current.get_nodes();
  if (current.get_phase() == ResizePhase::kJoint)
    return create_successor(ResizePhase::kLeaving, std::move(nodes));
  if (current.get_phase() == ResizePhase::kLeaving) {
    std::erase_if(nodes, [&](const ConfiguredNode& node) { return current.is_departing(node.id); });
    for (ConfiguredNode& node : nodes) node.change = NodeChange::kStays;
    return create_successor(ResizePhase::kStable, std::move(nodes));
  }
  nodes = combine_nodes(current, target_nodes);
  const auto is_staying = [](const ConfiguredNode& node) {
    return node.change == NodeChange::kStays;
  };
  if (std::ranges::all_of(nodes, is_staying)) {
    if (current.get_phase() == ResizePhase::kStable) return nullptr;
    return create_successor(ResizePhase::kStable, std::move(nodes));
  }
  const auto get_role = [](const ConfiguredNode& node) { return std::pair(node.id, node.change); };
  const bool has_same_target =
      std::ranges::equal(nodes, current.get_nodes(), {}, get_role, get_role);
  return create_successor(has_same_target ? ResizePhase::kJoint : ResizePhase::kJoining,
                          std::move(nodes));
}

}  // namespace neroli
