#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/failover_client.h"
#include "node/cluster_config.h"

namespace neroli::cli {

client::Endpoint create_endpoint(const ClusterConfig& config, NodeId node_id);
// Throws InputError if the token cannot be read.
client::ClusterAccess create_cluster_access(const ClusterConfig& config);

enum class NodeState : std::uint8_t {
  kUnreachable,  // It does not answer as a node of this cluster.
  kUnhealthy,    // It has not caught up, or does not reach a majority.
  kHealthy,
};

struct NodeStatus {
  NodeId id = 0;
  NodeState state = NodeState::kUnreachable;
  std::string detail;  // Why the node is not healthy.
  std::string version;
  bool has_refused_connection = false;   // No process listens at its address.
  bool has_other_wire_protocol = false;  // It cannot connect to a node that this program runs.
  bool has_other_cluster_id = false;     // It accepts the token, but has another cluster.toml.
  bool has_empty_majority = false;       // It waits for `cluster recover` or `cluster bootstrap`.
  bool has_records = false;
  std::uint64_t start_progress = 0;  // Rises while it loads its store or catches up.
  std::optional<NodeId> coordinator_id;
  std::vector<NodeId>
      awaited_ids;  // It waits for these, which are absent or have no working store.
  std::vector<NodeId> configured_ids;  // The nodes of its epoch.
  std::map<NodeId, std::string> worker_addresses;
  std::uint32_t epoch = 0;
  std::optional<std::uint32_t> file_epoch;  // Of its files. Only in the phase `joint`.
};

// Asks each of `node_ids` about itself, in parallel. The result has the order of `node_ids`.
std::vector<NodeStatus> probe_nodes(const ClusterConfig& config, std::span<const NodeId> node_ids);
std::vector<NodeStatus> probe_all_nodes(const ClusterConfig& config);
// Like probe_nodes, with a result of derive_confirmation_token. It accepts an expired certificate,
// which must not keep a revocation from being confirmed.
std::vector<NodeStatus> probe_credentials(const ClusterConfig& config,
                                          std::span<const NodeId> node_ids,
                                          const std::string& confirmation_token);

// Returns true if the nodes of `statuses` that are in `state` or a better one are a quorum.
bool has_quorum(const ClusterConfig& config, std::span<const NodeStatus> statuses, NodeState state);

// Prints why a node is unhealthy after 12 s, and throws client::UnavailableError after 120 s
// without the progress of any, or once a node has waited for the operator for 3 s.
void wait_until_healthy(const ClusterConfig& config, std::vector<NodeId> node_ids);

// Names the absent nodes if a majority runs, but none of it is healthy.
void warn_of_absent_nodes(const ClusterConfig& config);

// Warns if a resize is unfinished, or if a node of `statuses` knows of one that `config` lacks.
void warn_of_other_configuration(const ClusterConfig& config, std::span<const NodeStatus> statuses);

// Returns those of `node_ids` that answer as nodes of this cluster.
std::vector<NodeId> find_running_nodes(const ClusterConfig& config,
                                       std::span<const NodeId> node_ids);

// `statuses` are those of all nodes.
// Returns true if a running node cannot connect to the nodes that this program would start.
// Throws InputError if the cause is a changed cluster ID, which no restart corrects.
// With `ignores_minority`, it returns false if a majority of the nodes runs and is compatible.
bool has_incompatible_node(std::span<const NodeStatus> statuses, bool ignores_minority);

inline constexpr const char* kIncompatibleNodesMessage =
    "running nodes use another wire protocol version than this program: upgrade them all with "
    "`cluster restart`, without --id. Beside an upgraded majority, --id can select the others";

// Throws InputError if has_incompatible_node holds.
void require_compatible_nodes(const ClusterConfig& config, bool ignores_minority);

}  // namespace neroli::cli
