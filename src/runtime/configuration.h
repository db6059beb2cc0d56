#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/environment.h"

namespace neroli {

inline constexpr std::size_t kMaxNodeCount = 4096;  // During a resize, old and new ones together.
// Every node ID is below this, and every worker of a real cluster has this ID or a higher one.
inline constexpr NodeId kMinWorkerId = NodeId{1} << 16;

// A resize passes through these phases in order, one epoch each, and back to kStable. The values of
// both enums are part of the store format.
enum class ResizePhase : std::uint8_t {
  kStable,
  kJoining,  // Only the old nodes vote, while the joining ones copy the records.
  kJoint,    // A quorum is a majority of the old nodes and a majority of the new ones.
  kLeaving,  // Only the new nodes vote, while the leaving ones hand over their searches.
};

// The old nodes are those that stay or leave, and the new ones those that stay or join.
enum class NodeChange : std::uint8_t { kStays, kJoins, kLeaves };

struct ConfiguredNode {
  NodeId id = 0;
  std::string machine{};       // The failure domain.
  std::string peer_address{};  // Both are "host:port".
  std::string http_address{};
  NodeChange change = NodeChange::kStays;
  bool operator==(const ConfiguredNode&) const = default;
};

// The nodes of a cluster in one epoch, and its quorums. A cluster starts in epoch 0 with the IDs 0
// to N-1. Later IDs have gaps, so a node's position in the grid is the rank of its ID. Immutable.
class Configuration {
 public:
  // `next_node_id` exceeds every ID of this and all earlier epochs. Throws InputError unless the
  // IDs ascend, there are old and new nodes, and every node of a stable configuration stays.
  Configuration(std::uint32_t epoch, ResizePhase phase, std::vector<ConfiguredNode> nodes,
                NodeId next_node_id);

  [[nodiscard]] std::uint32_t get_epoch() const { return epoch_; }
  [[nodiscard]] ResizePhase get_phase() const { return phase_; }
  [[nodiscard]] NodeId get_next_node_id() const { return next_node_id_; }
  // Both include the nodes that do not vote, and are indexed by position.
  [[nodiscard]] const std::vector<ConfiguredNode>& get_nodes() const { return nodes_; }
  [[nodiscard]] const std::vector<NodeId>& get_node_ids() const { return node_ids_; }
  // Returns the IDs of the nodes whose change is not `change`.
  [[nodiscard]] std::vector<NodeId> list_ids_except(NodeChange change) const;

  [[nodiscard]] std::optional<NodeId> find_position(NodeId id) const;
  [[nodiscard]] bool contains(NodeId id) const { return find_position(id).has_value(); }
  // Returns nullptr unless contains(id).
  [[nodiscard]] const ConfiguredNode* find_node(NodeId id) const;
  // True if the node has left, or no longer votes because it is about to leave.
  [[nodiscard]] bool is_departing(NodeId id) const;
  // True if the node joins by a resize that can still be abandoned, which would remove it without a
  // handover. It therefore gets no job, range or copy.
  [[nodiscard]] bool is_provisional(NodeId id) const;

  // Returns the old nodes, the new ones, or in kJoint both. Each set is ascending.
  [[nodiscard]] const std::vector<std::vector<NodeId>>& get_voter_sets() const {
    return voter_sets_;
  }
  // Returns true if `ids`, which are distinct, include a majority of each voter set.
  [[nodiscard]] bool is_quorum(std::span<const NodeId> ids) const;
  // Returns true if `ids`, which are distinct, intersect every majority of each voter set.
  [[nodiscard]] bool intersects_majorities(std::span<const NodeId> ids) const;

  bool operator==(const Configuration&) const = default;

 private:
  std::uint32_t epoch_;
  ResizePhase phase_;
  std::vector<ConfiguredNode> nodes_;
  NodeId next_node_id_;
  std::vector<NodeId> node_ids_;
  std::vector<std::vector<NodeId>> voter_sets_;
};

using ConfigurationPointer = std::shared_ptr<const Configuration>;

// Returns true if `ids`, which are distinct, include more than half of the ascending `voter_ids`.
bool is_majority(std::span<const NodeId> ids, std::span<const NodeId> voter_ids);

// Returns epoch 0 of `node_count` nodes without addresses, with `nodes_per_machine` on each
// machine.
ConfigurationPointer create_initial_configuration(std::size_t node_count,
                                                  std::size_t nodes_per_machine = 1);

std::string encode_configuration(const Configuration& configuration);
// Throws CorruptDataError.
ConfigurationPointer decode_configuration(const std::string& bytes);

// Returns the keys of `map`, such as the senders of GatherReplies.
template <typename Map>
std::vector<NodeId> list_node_ids(const Map& map) {
  std::vector<NodeId> ids;
  ids.reserve(map.size());
  for (const auto& [id, value] : map) ids.push_back(id);
  return ids;
}

}  // namespace neroli
