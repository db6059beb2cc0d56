#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <set>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "cli/launch/node_launcher.h"

namespace neroli::cli {

// A failure of one host, which does not affect the others.
class HostError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The data directory or the process of a node in REMOTE_DIRECTORY/HOST.
struct RemoteNode {
  std::string host;  // The node's host in cluster.toml at its last start.
  NodeId id = 0;
  pid_t process_id = 0;    // 0: it does not run on this machine.
  bool has_store = false;  // In its data directory under `host`.
};

// Returns the node's data directory if it is inside the directory of its host, and so moves when
// the host's name changes. Otherwise returns an empty path.
std::filesystem::path get_movable_data_directory(const NodeConfig& node);

// Returns a shell command that succeeds if `directory` has the identity of the node.
std::string format_identity_test(const std::filesystem::path& directory, std::uint64_t cluster_id,
                                 NodeId node_id);

// Returns a shell script that prints the listing for RemoteNodes, and changes nothing. It omits a
// directory of `node_ids` under another name than `host` that a process of another machine uses,
// or whose own cluster.toml has no such host, as in a copy that the operator has saved.
std::string format_listing_script(const std::string& remote_directory, const std::string& host,
                                  const ClusterConfig& config, std::span<const NodeId> node_ids);

// Returns a shell script that sends SIGTERM, and SIGKILL after kNodeStopTimeout, to `running_nodes`
// and to the orphans of `node_ids`. It repeats the proof of find_node_processes before each signal,
// and needs neither an installed program nor free disk space.
std::string format_stop_script(const std::string& remote_directory, const ClusterConfig& config,
                               std::span<const RemoteNode> running_nodes,
                               std::span<const NodeId> node_ids);

// The nodes of one cluster that a host finds in the remote directory, also under other host names.
class RemoteNodes {
 public:
  RemoteNodes(std::string_view listing, std::string remote_directory, std::string host,
              std::uint64_t cluster_id);

  // True if the host's own subdirectory has a node of another cluster.
  [[nodiscard]] bool has_other_cluster() const { return has_other_cluster_; }
  // Throws HostError if it has.
  void require_own_directory() const;

  // Returns the highest epoch of the cluster's epoch markers, or 0.
  [[nodiscard]] std::uint32_t get_marker_epoch() const { return marker_epoch_; }

  // Returns the last line of the host's credential history, or "".
  [[nodiscard]] const std::string& get_credential_digest() const { return credential_digest_; }

  // Returns the node under the host's own name, or else under a previous one, or null. Throws
  // HostError if several previous names have it.
  [[nodiscard]] const RemoteNode* find_node(NodeId node_id) const;

  // Adds `node`, which must be one of the listing's `node_ids`. Throws as find_node does.
  void add_to_inventory(const NodeConfig& node, StoreInventory& inventory) const;

  [[nodiscard]] std::vector<RemoteNode> list_running_nodes(std::span<const NodeId> node_ids) const;

 private:
  std::string remote_directory_;
  std::string host_;
  std::vector<RemoteNode> nodes_;
  std::set<NodeId> stored_ids_;  // These have a job store in their `data_dir`.
  std::set<NodeId> service_ids_;
  std::string credential_digest_;
  std::uint32_t marker_epoch_ = 0;
  bool has_other_cluster_ = false;
};

}  // namespace neroli::cli
