#include "cli/launch/cluster_start.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/files.h"
#include "cli/launch/cluster_setup.h"
#include "cli/launch/data_directories.h"
#include "node/cluster_directory.h"
#include "storage/file_descriptor.h"

namespace neroli::cli {
namespace {

bool may_have_started(const ManagedCluster& cluster) {
  const LaunchSettings& settings = cluster.settings;
  if (settings.has_started) return *settings.has_started;
  // Releases before 0.4.1 leave no such record, and their `neroli node` leaves no file either.
  if (!settings.records_start &&
      (settings.uses_ssh || exists(cluster.directory / kLaunchSettingsFileName))) {
    return true;
  }
  return std::ranges::any_of(list_directory_names(cluster.directory), [&](const std::string& name) {
    return name.starts_with("node-") && (!settings.records_start || name.ends_with(".started"));
  });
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

std::string format_empty_start_advice(const ManagedCluster& cluster) {
  return fmt::format("set \"has_started\": false in {} to start without jobs",
                     (cluster.directory / kLaunchSettingsFileName).string());
}

// If `neroli node` has run one node from this directory, the others may have run from copies of it.
void add_stores_of_copies(const ManagedCluster& cluster, StoreInventory& inventory) {
  const bool has_foreground_node = std::ranges::any_of(
      cluster.config.nodes, [](const auto& node) { return node.data_directory.is_absolute(); });
  if (!has_foreground_node || !may_have_started(cluster) || has_running_node(cluster.config))
    return;
  for (const NodeId node_id : inventory.empty_ids) {
    OtherStore& other_store = inventory.other_stores[node_id];
    other_store = std::max(other_store, OtherStore::kPossible);
  }
}

}  // namespace

std::vector<LaunchFailure> start_stopped_nodes(const ManagedCluster& cluster,
                                               NodeLauncher& launcher,
                                               std::span<const NodeId> node_ids) {
  const std::vector<NodeId> running_ids = find_running_nodes(cluster.config, node_ids);
  std::vector<NodeId> stopped_ids(node_ids.begin(), node_ids.end());
  std::erase_if(stopped_ids, [&](NodeId id) { return std::ranges::count(running_ids, id) > 0; });
  StoreInventory inventory = launcher.inspect_stores(stopped_ids);
  add_stores_of_copies(cluster, inventory);
  require_one_data_directory(cluster, inventory);
  std::vector<LaunchFailure> failures = std::move(inventory.failures);
  const auto start_nodes = [&](std::span<const NodeId> ids) {
    record_default_data_directories(cluster, ids);
    std::ranges::move(launcher.start_nodes(ids), std::back_inserter(failures));
  };
  if (!may_have_started(cluster) && running_ids.empty() && inventory.stored_ids.empty()) {
    // The services run from a copy of the directory, so only their hosts show that they have run.
    if (!cluster.settings.has_started && node_ids.size() < cluster.config.nodes.size()) {
      require_one_data_directory(cluster,
                                 launcher.inspect_stores(select_nodes(cluster.config, {})));
    }
    if (cluster.settings.has_started == false && !cluster.settings.is_host_copy)
      write_bootstrap_permission(cluster, /*may_bootstrap=*/true);
    start_nodes(inventory.empty_ids);
    // A new local cluster has no job to serve, and may need another directory for other ports.
    if (!failures.empty() && !cluster.settings.uses_ssh) launcher.stop_nodes(inventory.empty_ids);
    if (failures.empty() || has_running_node(cluster.config))
      record_cluster_start(cluster.directory);
    return failures;
  }
  record_cluster_start(cluster.directory);
  // An empty majority founds a cluster unless it reaches a node that has records.
  start_nodes(inventory.stored_ids);
  if (inventory.empty_ids.empty()) return failures;
  if (has_running_node(cluster.config)) {
    start_nodes(inventory.empty_ids);
    return failures;
  }
  if (!failures.empty()) {
    failures.push_back(fmt::format("node {} has no job store, and no running node to fetch it from",
                                   fmt::join(inventory.empty_ids, ", ")));
    return failures;
  }
  throw InputError(fmt::format(
      "node {} has no job store and no other node runs, so this used cluster would start without "
      "its jobs. Start a node that has its data as well, or restore the previous hosts, ssh users "
      "or data directories. If systemd or `neroli node` ran the nodes, start them that way. If "
      "nodes were added or removed, {}. If no node has data, {}",
      fmt::join(inventory.empty_ids, ", "), kResizeAdvice, format_empty_start_advice(cluster)));
}

void write_bootstrap_permission(const ManagedCluster& cluster, bool may_bootstrap) {
  const std::filesystem::path config_file = cluster.directory / kClusterConfigFileName;
  try {
    if (load_cluster_config(config_file).may_bootstrap == may_bootstrap) return;
    replace_config_file(config_file,
                        set_bootstrap_permission(read_file(config_file), may_bootstrap));
  } catch (const InputError& error) {
    print_warning(error.what());
  }
}

void record_running_nodes(const ManagedCluster& cluster) {
  if (cluster.settings.has_started != true && has_running_node(cluster.config))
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
  if (!may_have_started(cluster) && !has_remote_store(cluster, previous_directory)) return;
  report_failures(inventory.failures);
  throw InputError(fmt::format(
      "--remote-dir {:?} has the job stores of only {} of {} nodes, and this cluster has used {}: "
      "omit the option, or move that directory on each host first. If no host has data, {}",
      cluster.settings.remote_directory, inventory.stored_ids.size(), node_ids.size(),
      previous_directory.empty() ? "the default" : fmt::format("{:?}", previous_directory),
      format_empty_start_advice(cluster)));
}

}  // namespace neroli::cli
