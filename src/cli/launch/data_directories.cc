#include "cli/launch/data_directories.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/errors.h"
#include "cli/files.h"
#include "cli/launch/cluster_setup.h"
#include "cli/process.h"
#include "node/cluster_directory.h"

namespace neroli::cli {
namespace {

// A service cannot write the operator's cluster.toml. Other users may list its data directory but
// not read the files, so the name of an empty file shows whose directory it is.
constexpr std::string_view kClusterLabelPrefix = "cluster-";

std::string format_cluster_label(std::uint64_t cluster_id) {
  return fmt::format("{}{}", kClusterLabelPrefix, format_cluster_id(cluster_id));
}

std::filesystem::path get_config_directory(const std::filesystem::path& config_file) {
  return absolute(config_file).parent_path();
}

bool is_same_directory(const std::filesystem::path& first, const std::filesystem::path& second) {
  std::error_code error;
  return equivalent(first, second, error) ||
         (absolute(first) / "").lexically_normal() == (absolute(second) / "").lexically_normal();
}

bool can_replace_config(const std::filesystem::path& config_file) {
  return access(config_file.c_str(), W_OK) == 0 &&
         access(get_config_directory(config_file).c_str(), W_OK) == 0;
}

// Returns true if `cluster up` starts `node` from another cluster.toml, which a change of this one
// would not reach. It leaves a log wherever it has used a relative data directory.
bool is_config_copy(const std::filesystem::path& config_file, const NodeConfig& node) {
  const std::filesystem::path directory = get_config_directory(config_file);
  return load_launch_settings(directory).is_host_copy ||
         (node.data_directory.is_relative() &&
          !exists(directory / fmt::format("node-{}.log", node.id)));
}

void write_data_directories(const std::filesystem::path& config_file,
                            const std::map<NodeId, std::filesystem::path>& directories) {
  replace_config_file(config_file, set_data_directories(read_file(config_file), directories));
}

// This symbolic link leads to a directory that the node has used, and that `data_dir` does not
// name.
std::filesystem::path get_other_store_link(const std::filesystem::path& directory, NodeId node_id) {
  return directory / fmt::format("node-{}.other", node_id);
}

// Also true if `directory` cannot be searched.
bool has_other_store(const std::filesystem::path& directory,
                     const std::filesystem::path& data_directory) {
  std::error_code error;
  return status(directory / "jobs.db", error).type() != std::filesystem::file_type::not_found &&
         !is_same_directory(directory, data_directory);
}

// Keeps an existing link for as long as it leads to a store outside `data_directory`.
void link_other_store(const std::filesystem::path& directory, const NodeConfig& node,
                      const std::filesystem::path& target,
                      const std::filesystem::path& data_directory) {
  const std::filesystem::path link = get_other_store_link(directory, node.id);
  if (has_other_store(link, data_directory)) return;
  std::error_code error;
  remove(link, error);
  create_directory_symlink(target, link, error);
  if (error) spdlog::warn("cannot create {}: {}", link.string(), error.message());
}

// `data_directory` can be a mistake, so a store in the previous directory stays on record.
void replace_data_directory(const std::filesystem::path& config_file, const NodeConfig& node,
                            const std::filesystem::path& data_directory) {
  const std::filesystem::path directory = get_config_directory(config_file);
  const std::filesystem::path previous_directory = directory / get_data_directory(node);
  if (is_same_directory(previous_directory, data_directory)) return;
  if (!can_replace_config(config_file)) {
    throw InputError(fmt::format("{} is read-only", config_file.string()));
  }
  write_data_directories(config_file, {{node.id, absolute(data_directory)}});
  if (!has_other_store(previous_directory, data_directory)) return;
  spdlog::warn("node {} no longer uses its job store in {}", node.id, previous_directory.string());
  link_other_store(directory, node, get_data_directory(node), data_directory);
}

void require_no_linked_store(const ManagedCluster& cluster, NodeId node_id) {
  const std::filesystem::path link = get_other_store_link(cluster.directory, node_id);
  const std::filesystem::path data_directory =
      cluster.directory / get_data_directory(cluster.config.get_node(node_id));
  if (!has_other_store(link, data_directory)) return;
  throw InputError(fmt::format(
      "node {} has the data directory {}, but also a job store in {}. To use that store, set "
      "`data_dir` in {}. If it is obsolete, remove the link {}",
      node_id, data_directory.string(), (cluster.directory / read_symlink(link)).string(),
      (cluster.directory / kClusterConfigFileName).string(), link.string()));
}

}  // namespace

std::filesystem::path select_data_directory(const std::filesystem::path& config_file,
                                            const NodeConfig& node,
                                            const std::filesystem::path& option) {
  std::filesystem::path directory = get_config_directory(config_file) / get_data_directory(node);
  if (option.empty() && node.data_directory.empty()) {
    throw InputError(fmt::format("node {} has no `data_dir` in {}: set it, or pass --data-dir",
                                 node.id, config_file.string()));
  }
  if (option.empty()) return directory;
  if (node.data_directory.empty() || is_same_directory(option, directory)) return option;
  if (can_replace_config(config_file) && !is_config_copy(config_file, node)) return option;
  throw InputError(fmt::format(
      "node {} has data_dir={:?} in {}, but --data-dir is {}. To move the node, move its data and "
      "set `data_dir` in the cluster directory's cluster.toml and in each copy of that file",
      node.id, node.data_directory.string(), config_file.string(), option.string()));
}

void record_foreground_node(const NodeOptions& options) {
  const NodeConfig& node = options.config.get_node(options.node_id);
  const std::filesystem::path& data_directory = options.data_directory;
  if (is_same_directory(data_directory, fmt::format("{}/{}", kServiceStateDirectory, node.id))) {
    const std::filesystem::path label =
        data_directory / format_cluster_label(options.config.cluster_id);
    if (!has_file(label)) write_file_durably(label, "", 0644);
  }
  const std::filesystem::path directory = get_config_directory(options.config_file);
  // A start that changes nothing takes no lock, because a resize holds it while it waits for nodes.
  const bool is_recorded = is_same_directory(data_directory, directory / get_data_directory(node));
  if (is_recorded && options.config_file.filename() == kClusterConfigFileName) return;
  const bool replaces_value = !node.data_directory.empty() && !is_recorded;
  const bool is_cluster_directory =
      exists(directory / kLaunchSettingsFileName) && access(directory.c_str(), W_OK) == 0;
  if (!replaces_value && !is_cluster_directory) return;
  const UniqueDescriptor lock = lock_cluster_directory(directory, /*reports_wait=*/false);
  if (replaces_value) replace_data_directory(options.config_file, node, data_directory);
  if (!is_cluster_directory) return;
  try {
    const std::filesystem::path config_file = directory / kClusterConfigFileName;
    const ClusterConfig config = load_cluster_config(config_file);
    if (config.cluster_id != options.config.cluster_id) return;
    replace_data_directory(config_file, config.get_node(node.id), data_directory);
  } catch (const InputError& error) {
    spdlog::warn("cannot record `data_dir`, so `cluster up` will refuse the node: {}",
                 error.what());
    link_other_store(directory, node, absolute(data_directory),
                     directory / get_data_directory(node));
  }
}

void record_default_data_directories(const ManagedCluster& cluster,
                                     std::span<const NodeId> node_ids) {
  const std::filesystem::path config_file = cluster.directory / kClusterConfigFileName;
  // `neroli node` may have recorded a directory since this command loaded the file.
  const ClusterConfig config = load_cluster_config(config_file);
  std::map<NodeId, std::filesystem::path> directories;
  for (const NodeId node_id : node_ids) {
    const NodeConfig& node = config.get_node(node_id);
    if (node.data_directory.empty()) directories[node_id] = get_data_directory(node);
  }
  if (directories.empty()) return;
  try {
    write_data_directories(config_file, directories);
  } catch (const InputError& error) {
    print_warning(error.what());
  }
}

bool has_service_store(std::span<const std::string> names, std::uint64_t cluster_id) {
  return std::ranges::count(names, "jobs.db") > 0 &&
         std::ranges::count(names, format_cluster_label(cluster_id)) > 0;
}

void require_one_data_directory(const ManagedCluster& cluster, const StoreInventory& inventory) {
  for (const NodeId node_id : inventory.stored_ids) require_no_linked_store(cluster, node_id);
  for (const NodeId node_id : inventory.empty_ids) require_no_linked_store(cluster, node_id);
  if (inventory.service_ids.empty()) return;
  throw InputError(fmt::format(
      "node {} has a job store of systemd in {}/ID, which is not its data directory. Start the "
      "services instead, or set that `data_dir` in {}. If that store is obsolete, move it away",
      fmt::join(inventory.service_ids, ", "), kServiceStateDirectory,
      (cluster.directory / kClusterConfigFileName).string()));
}

}  // namespace neroli::cli
