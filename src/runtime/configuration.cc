#include "runtime/configuration.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "runtime/configuration.pb.h"

namespace neroli {
namespace {

// Constant time if the ascending `ids` have no gap below `id`.
std::optional<NodeId> find_rank(std::span<const NodeId> ids, NodeId id) {
  if (id < ids.size() && ids[id] == id) return id;
  const auto found = std::ranges::lower_bound(ids, id);
  if (found == ids.end() || *found != id) return std::nullopt;
  return static_cast<NodeId>(found - ids.begin());
}

bool has_voter_count(std::span<const NodeId> ids, std::span<const NodeId> voter_ids,
                     std::size_t min_count) {
  const auto is_voter = [&](NodeId id) { return find_rank(voter_ids, id).has_value(); };
  return ids.size() >= min_count &&
         std::cmp_greater_equal(std::ranges::count_if(ids, is_voter), min_count);
}

}  // namespace

std::size_t Environment::get_node_count() const { return configuration->get_nodes().size(); }

Configuration::Configuration(std::uint32_t epoch, ResizePhase phase,
                             std::vector<ConfiguredNode> nodes, NodeId next_node_id)
    : epoch_(epoch), phase_(phase), nodes_(std::move(nodes)), next_node_id_(next_node_id) {
  if (next_node_id > kMinWorkerId) {
    throw InputError(fmt::format("node IDs are never reused, and must be below {}", kMinWorkerId));
  }
  if (nodes_.size() > kMaxNodeCount) {
    throw InputError(fmt::format("the old and new nodes together are {}, but at most {} can be",
                                 nodes_.size(), kMaxNodeCount));
  }
  for (const ConfiguredNode& node : nodes_) {
    if (node.id >= next_node_id || (!node_ids_.empty() && node.id <= node_ids_.back())) {
      throw InputError(fmt::format("node ID {} is repeated, out of order, or not below {}", node.id,
                                   next_node_id));
    }
    if (phase == ResizePhase::kStable && node.change != NodeChange::kStays)
      throw InputError(fmt::format("node {} joins or leaves outside a resize", node.id));
    node_ids_.push_back(node.id);
  }
  std::vector<NodeId> old_ids = list_ids_except(NodeChange::kJoins);
  std::vector<NodeId> new_ids = list_ids_except(NodeChange::kLeaves);
  if (old_ids.empty() || new_ids.empty()) throw InputError("a cluster needs at least one node");
  if (phase != ResizePhase::kLeaving) voter_sets_.push_back(std::move(old_ids));
  if (phase >= ResizePhase::kJoint) voter_sets_.push_back(std::move(new_ids));
}

std::vector<NodeId> Configuration::list_ids_except(NodeChange change) const {
  std::vector<NodeId> ids;
  for (const ConfiguredNode& node : nodes_) {
    if (node.change != change) ids.push_back(node.id);
  }
  return ids;
}

std::optional<NodeId> Configuration::find_position(NodeId id) const {
  return find_rank(node_ids_, id);
}

const ConfiguredNode* Configuration::find_node(NodeId id) const {
  const std::optional<NodeId> position = find_position(id);
  return position ? &nodes_[*position] : nullptr;
}

bool Configuration::is_departing(NodeId id) const {
  const ConfiguredNode* const node = find_node(id);
  return node == nullptr ||
         (phase_ == ResizePhase::kLeaving && node->change == NodeChange::kLeaves);
}

bool Configuration::is_provisional(NodeId id) const {
  return phase_ == ResizePhase::kJoining && contains(id) &&
         find_node(id)->change == NodeChange::kJoins;
}

bool Configuration::is_quorum(std::span<const NodeId> ids) const {
  return std::ranges::all_of(voter_sets_,
                             [&](const auto& voter_ids) { return is_majority(ids, voter_ids); });
}

bool Configuration::intersects_majorities(std::span<const NodeId> ids) const {
  return std::ranges::all_of(voter_sets_, [&](const auto& voter_ids) {
    return has_voter_count(ids, voter_ids, (voter_ids.size() + 1) / 2);
  });
}

bool is_majority(std::span<const NodeId> ids, std::span<const NodeId> voter_ids) {
  return has_voter_count(ids, voter_ids, (voter_ids.size() / 2) + 1);
}

ConfigurationPointer create_initial_configuration(std::size_t node_count,
                                                  std::size_t nodes_per_machine) {
  std::vector<ConfiguredNode> nodes;
  nodes.reserve(node_count);
  for (NodeId id = 0; id < node_count; ++id)
    nodes.push_back({id, "machine" + std::to_string(id / nodes_per_machine)});
  return std::make_shared<Configuration>(0, ResizePhase::kStable, std::move(nodes), node_count);
}

std::string encode_configuration(const Configuration& configuration) {
  stored::Configuration message;
  message.set_epoch(configuration.get_epoch());
  message.set_phase(static_cast<std::uint32_t>(configuration.get_phase()));
  message.set_next_node_id(configuration.get_next_node_id());
  for (const ConfiguredNode& node : configuration.get_nodes()) {
    stored::ConfiguredNode& encoded = *message.add_nodes();
    encoded.set_id(node.id);
    encoded.set_machine(node.machine);
    encoded.set_peer_address(node.peer_address);
    encoded.set_http_address(node.http_address);
    encoded.set_change(static_cast<std::uint32_t>(node.change));
  }
  return message.SerializeAsString();
}

ConfigurationPointer decode_configuration(const std::string& bytes) {
  stored::Configuration message;
  if (!message.ParseFromString(bytes) ||
      message.phase() > static_cast<std::uint32_t>(ResizePhase::kLeaving)) {
    throw CorruptDataError("a configuration does not parse, or has an unknown phase");
  }
  std::vector<ConfiguredNode> nodes;
  for (const stored::ConfiguredNode& node : message.nodes()) {
    if (node.change() > static_cast<std::uint32_t>(NodeChange::kLeaves))
      throw CorruptDataError(
          fmt::format("node {} has unknown change={}", node.id(), node.change()));
    nodes.push_back({node.id(), node.machine(), node.peer_address(), node.http_address(),
                     static_cast<NodeChange>(node.change())});
  }
  try {
    return std::make_shared<Configuration>(message.epoch(),
                                           static_cast<ResizePhase>(message.phase()),
                                           std::move(nodes), message.next_node_id());
  } catch (const InputError& error) {
    throw CorruptDataError(error.what());
  }
}

}  // namespace neroli
