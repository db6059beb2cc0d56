#include "cli/launch/cluster_start.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/launch/cluster_setup.h"
#include "cli/launch/service_nodes.h"
#include "net/openssl_support.h"
#include "storage/file_descriptor.h"

namespace neroli::cli {
namespace {

constexpr std::string_view kStartMarkerSuffix = ".started";

bool may_have_started(const ManagedCluster& cluster) {
  const LaunchSettings& settings = cluster.settings;
  if (settings.has_started) return *settings.has_started;
  // Without the record, only nodes on this machine leave evidence in the directory.
  if (!settings.records_start && settings.uses_ssh) return true;
  const auto count_node_files =
      [names = list_directory_names(cluster.directory)](std::string_view suffix) {
        return std::ranges::count_if(names, [&](const std::string& name) {
          return name.starts_with("node-") && name.ends_with(suffix);
        });
      };
  if (count_node_files(settings.records_start ? kJobMarkerSuffix : "") > 0) return true;
  // Each job is on a majority, so only a majority without jobs shows that there is none.
  const auto started_count = count_node_files(kStartMarkerSuffix);
  return started_count > 0 && 2 * started_count <= std::ssize(cluster.config.nodes);
}

void record_start(const ManagedCluster& cluster) {
  LaunchSettings settings = load_launch_settings(cluster.directory);
  if (std::exchange(settings.has_started, true) != true) {
    try_save_launch_settings(cluster.directory, settings);
  }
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

// The services run from a copy of the directory, so only their hosts show that they have run.
void require_no_service_data(const ManagedCluster& cluster, NodeLauncher& launcher,
                             std::span<const NodeId> node_ids) {
  const std::vector<NodeId> service_ids = launcher.find_service_nodes(node_ids);
  if (service_ids.empty()) return;
  throw InputError(fmt::format(
      "node {} has a data directory of systemd in {}{}, which `cluster up` does not use, so it "
      "would "
      "start without its jobs. Start the services instead. If that data is obsolete or another "
      "cluster's, {}",
      fmt::join(service_ids, ", "), kServiceStateDirectory,
      cluster.settings.uses_ssh ? " or of `neroli node` (see node-ID.has-jobs on its host)" : "",
      format_empty_start_advice(cluster)));
}

// Throws InputError if one of `empty_ids` has run with another data directory. An empty store in
// its place would count as a lost disk.
void require_no_other_data(const ManagedCluster& cluster, NodeLauncher& launcher,
                           std::span<const NodeId> empty_ids) {
  require_no_service_data(cluster, launcher, empty_ids);
  for (const NodeId node_id : empty_ids) {
    const std::filesystem::path marker =
        cluster.directory / fmt::format("node-{}{}", node_id, kJobMarkerSuffix);
    if (!exists(marker)) continue;
    throw InputError(
        fmt::format("node {} has no job store here, but `neroli node` has stored its jobs in "
                    "another data directory. "
                    "Start it that way. If that data is lost, remove {}",
                    node_id, marker.string()));
  }
}

void remove_job_markers(const ManagedCluster& cluster, std::span<const NodeId> node_ids) {
  for (const NodeId node_id : node_ids) {
    std::error_code error;
    remove(cluster.directory / fmt::format("node-{}{}", node_id, kJobMarkerSuffix), error);
  }
}

LaunchFailure format_outdated_store_failure(const ManagedCluster& cluster,
                                            std::span<const NodeId> node_ids) {
  return fmt::format(
      "node {} did not start: its job store may be outdated, because systemd or `neroli node` has "
      "run it with another data directory ({}/ID under systemd). If that directory has a jobs.db, "
      "start the node that way, or move node-ID away and move the directory in its place. If it "
      "has none, or is copied already, obsolete or another cluster's, set \"has_started\": false "
      "in {} to ignore it until it is used again",
      fmt::join(node_ids, ", "), kServiceStateDirectory,
      (cluster.directory / kLaunchSettingsFileName).string());
}

}  // namespace

std::vector<LaunchFailure> start_stopped_nodes(const ManagedCluster& cluster,
                                               NodeLauncher& launcher,
                                               std::span<const NodeId> node_ids) {
  const std::vector<NodeId> running_ids = find_running_nodes(cluster.config, node_ids);
  std::vector<NodeId> stopped_ids(node_ids.begin(), node_ids.end());
  std::erase_if(stopped_ids, [&](NodeId id) { return std::ranges::count(running_ids, id) > 0; });
  StoreInventory inventory = launcher.inspect_stores(stopped_ids);
  std::vector<LaunchFailure> failures = std::move(inventory.failures);
  const auto start_nodes = [&](std::span<const NodeId> ids) {
    // The operator has declared the other data obsolete.
    if (cluster.settings.has_started == false) remove_job_markers(cluster, ids);
    std::ranges::move(launcher.start_nodes(ids), std::back_inserter(failures));
  };
  if (!cluster.settings.has_started && running_ids.empty() && inventory.stored_ids.empty()) {
    require_no_service_data(cluster, launcher, select_nodes(cluster.config, {}));
  }
  if (!may_have_started(cluster) && running_ids.empty() && inventory.stored_ids.empty()) {
    start_nodes(inventory.empty_ids);
    // A new local cluster has no job to serve, and may need another directory for other ports.
    if (!failures.empty() && !cluster.settings.uses_ssh) launcher.stop_nodes(inventory.empty_ids);
    if (failures.empty() || has_running_node(cluster.config)) record_start(cluster);
    return failures;
  }
  record_start(cluster);
  if (cluster.settings.has_started != false) {
    const std::vector<NodeId> outdated_ids = launcher.find_service_nodes(inventory.stored_ids);
    for (const NodeId node_id : outdated_ids) std::erase(inventory.stored_ids, node_id);
    if (!outdated_ids.empty())
      failures.push_back(format_outdated_store_failure(cluster, outdated_ids));
  }
  // An empty majority founds a cluster unless it reaches a node that has records.
  start_nodes(inventory.stored_ids);
  if (inventory.empty_ids.empty()) return failures;
  if (has_running_node(cluster.config)) {
    if (cluster.settings.has_started != false)
      require_no_other_data(cluster, launcher, inventory.empty_ids);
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

void record_running_nodes(const ManagedCluster& cluster) {
  if (cluster.settings.has_started != true && has_running_node(cluster.config))
    record_start(cluster);
}

void record_unmanaged_node(const std::filesystem::path& config_file, NodeId node_id,
                           const std::filesystem::path& data_directory, bool has_jobs) {
  const std::filesystem::path path = config_file.parent_path() / fmt::format("node-{}", node_id);
  std::error_code error;
  // Invalidates the service stamp, also if the job store is linked into another directory.
  last_write_time(data_directory, std::chrono::file_clock::now(), error);
  if (equivalent(path, data_directory, error) ||
      !exists(config_file.parent_path() / kLaunchSettingsFileName, error)) {
    return;
  }
  // A service's copy of the directory is read-only, so an error is ignored.
  std::ofstream marker(path.string().append(has_jobs ? kJobMarkerSuffix : kStartMarkerSuffix));
  if (!marker || !has_jobs) return;
  // The random ID identifies this process's data directory, wherever that is moved or copied.
  // The path lets `cluster up` compare a copy with its source.
  const std::string marker_id =
      fmt::format("{} {}", generate_random_hex(16), absolute(data_directory, error).string());
  std::ofstream(data_directory / kJobMarkerCopyName) << marker_id;
  marker << marker_id;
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
