#include "cli/launch/cluster_start.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/files.h"
#include "cli/launch/cluster_setup.h"
#include "cli/launch/data_directories.h"
#include "node/bootstrap_permission.h"
#include "node/cluster_directory.h"

namespace neroli::cli {
namespace {

// The nodes of a directory that an earlier release has written may have run without a record of it.
bool is_directory_used(const ManagedCluster& cluster) {
  return (!cluster.settings.is_new && !cluster.settings.is_host_copy) ||
         is_cluster_used(cluster.directory, cluster.config);
}

// Returns true if a host has a job store of `cluster` in `remote_directory`.
bool has_remote_store(ManagedCluster cluster, const std::string& remote_directory) {
  cluster.settings.remote_directory = remote_directory;
  try {
    const std::vector<NodeId> node_ids = select_nodes(cluster.config, {});
    return !create_ssh_launcher(cluster)->inspect_stores(node_ids).stored_ids.empty();
  } catch (const InputError&) {
    return false;  // The directory is another cluster's.
  }
}

bool has_running_node(const ClusterConfig& config) {
  return std::ranges::any_of(probe_all_nodes(config), [](const NodeStatus& status) {
    return status.state != NodeState::kUnreachable;
  });
}

}  // namespace

std::vector<LaunchFailure> start_stopped_nodes(const ManagedCluster& cluster,
                                               NodeLauncher& launcher,
                                               std::span<const NodeId> node_ids) {
  const std::vector<NodeId> running_ids = find_running_nodes(cluster.config, node_ids);
  std::vector<NodeId> stopped_ids(node_ids.begin(), node_ids.end());
  std::erase_if(stopped_ids, [&](NodeId id) { return std::ranges::count(running_ids, id) > 0; });
  StoreInventory inventory = launcher.inspect_stores(stopped_ids);
  require_one_data_directory(cluster, inventory);
  const bool is_used = is_directory_used(cluster);
  if (is_used) forbid_bootstrap(cluster);
  std::vector<NodeId> started_ids;
  std::ranges::merge(inventory.stored_ids, inventory.empty_ids, std::back_inserter(started_ids));
  record_default_data_directories(cluster, started_ids);
  std::vector<LaunchFailure> failures = std::move(inventory.failures);
  std::ranges::move(launcher.start_nodes(started_ids), std::back_inserter(failures));
  if (failures.empty() || is_used) return failures;
  if (!cluster.settings.uses_ssh && running_ids.empty() && inventory.stored_ids.empty()) {
    // A new local cluster has no job to serve, and may need another directory for other ports.
    launcher.stop_nodes(started_ids);
  } else if (has_quorum(cluster.config, probe_all_nodes(cluster.config), NodeState::kUnhealthy)) {
    record_cluster_start(cluster.directory);  // That majority bootstraps after this command.
  }
  return failures;
}

void forbid_bootstrap(const ManagedCluster& cluster) {
  record_cluster_start(cluster.directory);
  const std::filesystem::path config_file = cluster.directory / kClusterConfigFileName;
  try {
    if (!load_cluster_config(config_file).may_bootstrap) return;
    replace_config_file(config_file, add_bootstrap_prohibition(read_file(config_file)));
  } catch (const InputError& error) {
    print_warning(error.what());
    if (const auto failure = record_cluster_use(cluster.directory, cluster.config))
      print_warning(*failure);
  }
}

void record_running_nodes(const ManagedCluster& cluster) {
  const auto is_used = [](const NodeStatus& status) {
    return status.state == NodeState::kHealthy || status.has_records;
  };
  if (cluster.settings.is_new && std::ranges::any_of(probe_all_nodes(cluster.config), is_used))
    record_cluster_start(cluster.directory);
}

void check_remote_directory_change(const ManagedCluster& cluster,
                                   const std::string& previous_directory) {
  if (!cluster.settings.uses_ssh) return;
  if (has_running_node(cluster.config)) {
    throw InputError("--remote-dir cannot change while nodes run: run `cluster down` first");
  }
  const std::vector<NodeId> node_ids = select_nodes(cluster.config, {});
  const StoreInventory inventory = create_ssh_launcher(cluster)->inspect_stores(node_ids);
  if (2 * inventory.stored_ids.size() > node_ids.size()) return;
  // An interrupted first start leaves job stores, but no record of them.
  if (!is_directory_used(cluster) && !has_remote_store(cluster, previous_directory)) return;
  report_failures(inventory.failures);
  throw InputError(fmt::format(
      "--remote-dir {:?} has the job stores of only {} of {} nodes, and this cluster has used {}: "
      "omit the option, or move that directory on each host first. If no host has data, set "
      "`remote_directory` in {}",
      cluster.settings.remote_directory, inventory.stored_ids.size(), node_ids.size(),
      previous_directory.empty() ? "the default" : fmt::format("{:?}", previous_directory),
      (cluster.directory / kLaunchSettingsFileName).string()));
}

}  // namespace neroli::cli
