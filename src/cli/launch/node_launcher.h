#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "cli/launch/launch_settings.h"
#include "cli/terminal.h"
#include "node/cluster_config.h"
#include "node/node_options.h"

namespace neroli::cli {

// How long a node may take to end after a signal.
inline constexpr std::chrono::seconds kNodeStopTimeout =
    kMaxHandoverDuration + std::chrono::seconds(15);

// An error message that names a node or a host.
using LaunchFailure = std::string;

// Part of the failure of reload_nodes for a node of a release before 0.4.0, also over ssh.
inline constexpr std::string_view kCannotReloadMessage = "cannot reload credentials";

// A node whose host or directory has failed is in neither list.
struct StoreInventory {
  std::vector<NodeId> stored_ids;  // These nodes have a job store.
  std::vector<NodeId> empty_ids;
  std::vector<NodeId> service_ids;  // These have one of systemd outside their data directory.
  std::vector<LaunchFailure> failures;
};

// Starts and stops the node processes of a cluster directory. Each operation is idempotent.
class NodeLauncher {
 public:
  virtual ~NodeLauncher() = default;
  // Changes nothing. Throws InputError if it finds directories of another cluster, and no store.
  virtual StoreInventory inspect_stores(std::span<const NodeId> node_ids) = 0;
  // Returns the highest epoch of the epoch markers on those hosts that answer, or 0.
  virtual std::uint32_t find_marker_epoch() = 0;
  // Throws InputError if a host has credentials that the directory has never had.
  virtual void require_current_credentials() {}
  // Returns when each node answers HTTP requests or has failed. It need not be healthy yet.
  virtual std::vector<LaunchFailure> start_nodes(std::span<const NodeId> node_ids) = 0;
  // Returns when each process has ended or could not be reached. The data directories stay.
  virtual std::vector<LaunchFailure> stop_nodes(std::span<const NodeId> node_ids) = 0;
  // Writes the removal marker to each node's data directory, if that has the node's identity.
  virtual std::vector<LaunchFailure> mark_removed_nodes(std::span<const NodeId> node_ids) = 0;
  // Sends SIGHUP to each node that it started, once its host has the directory's credentials, and
  // returns when the node has loaded them or has failed to.
  virtual std::vector<LaunchFailure> reload_nodes(std::span<const NodeId> node_ids) = 0;
};

struct ManagedCluster {
  std::filesystem::path directory;  // Absolute.
  ClusterConfig config;
  LaunchSettings settings;

  // Returns node-ID with `suffix` in `directory`.
  [[nodiscard]] std::filesystem::path get_node_path(NodeId node_id, std::string_view suffix) const {
    return (directory / ("node-" + std::to_string(node_id))).concat(suffix);
  }

  // Returns true if `path` is inside `directory`. Only such files are copied to hosts.
  [[nodiscard]] bool contains_file(const std::filesystem::path& path) const {
    return *path.lexically_normal().lexically_relative(directory).begin() != "..";
  }
};

// Runs node I on this machine with node-I.log and node-I.pid in the cluster directory.
// A node that fails does not affect the others.
std::unique_ptr<NodeLauncher> create_local_launcher(ManagedCluster cluster);

// Copies this program and the configuration to each node's host with ssh, and runs the local
// launcher there. A host that fails does not affect the others.
std::unique_ptr<NodeLauncher> create_ssh_launcher(ManagedCluster cluster);

inline std::unique_ptr<NodeLauncher> create_launcher(const ManagedCluster& cluster) {
  return cluster.settings.uses_ssh ? create_ssh_launcher(cluster) : create_local_launcher(cluster);
}

// Prints each failure. Returns true if there is none.
inline bool report_failures(const std::vector<LaunchFailure>& failures) {
  for (const LaunchFailure& failure : failures) print_error(failure);
  return failures.empty();
}

}  // namespace neroli::cli
