#include "cli/launch/cluster_setup.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "cli/files.h"
#include "cli/launch/cluster_start.h"
#include "cli/launch/loopback_ports.h"
#include "cli/process.h"
#include "node/cluster_directory.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

// Returns true if an option was given.
bool apply_launch_options(const Options& options, LaunchSettings& settings) {
  bool has_option = false;
  const auto apply_option = [&]<typename Value>(const Value& option, Value& setting) {
    if (option == Value{}) return;
    setting = option;
    has_option = true;
  };
  const ClusterOptions& cluster = options.cluster;
  apply_option(options.resources.thread_count, settings.resources.thread_count);
  apply_option(options.resources.memory_limit_bytes, settings.resources.memory_limit_bytes);
  apply_option(options.resources.disk_limit_bytes, settings.resources.disk_limit_bytes);
  apply_option(!cluster.hosts_file.empty(), settings.uses_ssh);
  apply_option(cluster.remote_directory, settings.remote_directory);
  if (!cluster.ssh_config_file.empty()) {
    apply_option(std::filesystem::absolute(cluster.ssh_config_file).string(),
                 settings.ssh_config_file);
  }
  return has_option;
}

std::filesystem::path get_requested_data_directory(const ClusterOptions& options, NodeId node_id) {
  if (options.data_parent_directory.empty()) return {};
  return options.data_parent_directory / std::to_string(node_id);
}

void check_stored_nodes(const ClusterOptions& options, ManagedCluster& cluster) {
  const std::vector<NodeConfig>& nodes = cluster.config.nodes;
  bool is_equal = options.base_port == 0 || options.base_port == nodes.front().peer_address.port;
  if (options.local_node_count != 0) {
    is_equal &= options.local_node_count == nodes.size() && !cluster.settings.uses_ssh;
  }
  if (!options.hosts_file.empty()) {
    is_equal &= std::ranges::is_permutation(
        read_hosts_file(options.hosts_file, cluster.settings), nodes, {}, {},
        [](const NodeConfig& node) { return node.peer_address.host; });
  }
  if (!options.data_parent_directory.empty()) {
    is_equal &= std::ranges::all_of(nodes, [&](const NodeConfig& node) {
      return node.data_directory == get_requested_data_directory(options, node.id);
    });
  }
  if (!is_equal) {
    throw InputError(fmt::format(
        "{} has a cluster of {} nodes that differs from the given --local, --hosts, --base-port "
        "or --data-dir: omit those options, run `cluster resize`, or use a new --dir",
        options.directory, nodes.size()));
  }
}

// Gives a host that has replaced another in cluster.toml the ssh user of that one. Returns true if
// `settings` has changed.
bool update_ssh_users(const std::vector<NodeConfig>& nodes, LaunchSettings& settings) {
  if (settings.ssh_users.empty()) return false;
  std::vector<std::string> hosts;
  for (const NodeConfig& node : nodes) hosts.push_back(node.peer_address.host);
  const std::vector<std::string> previous_hosts = std::exchange(settings.hosts, hosts);
  if (previous_hosts == hosts) return false;
  auto& users = settings.ssh_users;
  if (previous_hosts.size() == hosts.size()) {
    const auto previous_users = std::exchange(users, {});
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      const std::string& host = hosts[index];
      const auto first_index = std::ranges::find(previous_hosts, host) - previous_hosts.begin();
      // A host that still has its first node, or that the operator has entered, keeps its user.
      const bool keeps_user = first_index < std::ssize(hosts) ? hosts[first_index] == host
                                                              : previous_users.contains(host);
      const auto user = previous_users.find(keeps_user ? host : previous_hosts[index]);
      if (user != previous_users.end()) users.try_emplace(host, user->second);
    }
    return true;
  }
  // Releases before 0.4.1 do not record the hosts. The user is still known if all removed hosts
  // have the same one, and as many hosts have none.
  std::set<std::string> new_hosts(hosts.begin(), hosts.end());
  std::vector<std::string> removed_users;
  for (const auto& [host, user] : users) {
    if (new_hosts.erase(host) == 0) removed_users.push_back(user);
  }
  if (removed_users.size() == new_hosts.size() &&
      std::set(removed_users.begin(), removed_users.end()).size() == 1) {
    for (const std::string& host : new_hosts) users[host] = removed_users.front();
  }
  std::erase_if(users,
                [&](const auto& entry) { return std::ranges::count(hosts, entry.first) == 0; });
  return true;
}

ManagedCluster open_cluster_without_settings(const Options& options) {
  ManagedCluster cluster;
  cluster.directory =
      std::filesystem::weakly_canonical(std::filesystem::absolute(options.cluster.directory));
  cluster.config = load_cluster_config(cluster.directory / kClusterConfigFileName);
  return cluster;
}

}  // namespace

std::vector<std::string> read_hosts_file(const std::string& path, LaunchSettings& settings) {
  const std::string text = read_file(path);
  std::vector<std::string> hosts;
  for (const TextLine& line : split_lines(remove_byte_order_mark(text))) {
    const std::string entry(trim_whitespace(line.text.substr(0, line.text.find('#'))));
    if (entry.empty()) continue;
    const std::size_t separator_index = entry.rfind('@');
    const std::string host = entry.substr(separator_index + 1);
    const std::string user = entry.substr(0, entry.size() - host.size());
    constexpr std::string_view kUserCharacters =
        "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-@";
    if (!is_valid_host(host) || user == "@" || user.starts_with('-') ||
        user.find_first_not_of(kUserCharacters) != std::string::npos) {
      throw InputError(
          fmt::format("{}:{}: {} is not [USER@]HOST", path, line.number, quote_text(entry)));
    }
    if (!user.empty()) settings.ssh_users[host] = user.substr(0, separator_index);
    hosts.push_back(host);
  }
  if (hosts.empty()) throw InputError(fmt::format("{} names no host", path));
  return hosts;
}

void replace_config_file(const std::filesystem::path& config_file, std::string_view text) {
  struct stat status{};
  check_system_call(stat(config_file.c_str(), &status), config_file.native());
  replace_with_owner(config_file, [&] { replace_file(config_file, text); });
  // Services and clients must still be able to read it, whatever the umask is.
  std::ignore = chmod(config_file.c_str(), status.st_mode & ALLPERMS);
}

ManagedCluster create_managed_cluster(const Options& options) {
  ManagedCluster cluster;
  const ClusterOptions& cluster_options = options.cluster;
  std::uint16_t base_port = cluster_options.base_port;
  std::vector<NodeConfig> nodes;
  if (!cluster_options.hosts_file.empty()) {
    nodes = create_host_node_configs(read_hosts_file(cluster_options.hosts_file, cluster.settings),
                                     base_port != 0 ? base_port : kDefaultBasePort);
  } else if (const std::size_t node_count = cluster_options.local_node_count; node_count != 0) {
    if (base_port == 0) base_port = find_free_port_range(2 * node_count);
    nodes = create_local_node_configs(node_count, base_port);
  } else {
    throw InputError(fmt::format("pass --local N or --hosts FILE to create a cluster in {}",
                                 cluster_options.directory));
  }
  for (NodeConfig& node : nodes) {
    node.data_directory = get_requested_data_directory(cluster_options, node.id);
  }
  apply_launch_options(options, cluster.settings);
  cluster.settings.is_new = true;
  create_private_directory(cluster_options.directory);
  const UniqueDescriptor lock = lock_cluster_directory(cluster_options.directory);
  initialize_cluster_directory(cluster_options.directory, nodes, [&] {
    save_launch_settings(cluster_options.directory, cluster.settings);
  });
  return open_managed_cluster(options);
}

ManagedCluster open_managed_cluster(const Options& options) {
  ManagedCluster cluster = open_cluster_without_settings(options);
  cluster.settings = load_launch_settings(cluster.directory);
  const bool has_new_hosts = update_ssh_users(cluster.config.nodes, cluster.settings);
  check_stored_nodes(options.cluster, cluster);
  const std::string previous_directory = cluster.settings.remote_directory;
  const bool has_option = apply_launch_options(options, cluster.settings);
  const LaunchSettings new_settings = cluster.settings;
  cluster.settings.uses_ssh |= std::ranges::any_of(cluster.config.nodes, [](const auto& node) {
    return !is_loopback_host(node.peer_address.host);
  });
  cluster.settings.uses_ssh &= !options.cluster.is_this_host;
  if (new_settings.remote_directory != previous_directory) {
    check_remote_directory_change(cluster, previous_directory);
  }
  if (has_option) {
    save_launch_settings(cluster.directory, new_settings);
  } else if (has_new_hosts) {
    try_save_launch_settings(cluster.directory, new_settings);
  }
  return cluster;
}

ManagedCluster open_running_cluster(const Options& options) {
  return options.cluster.is_this_host ? open_cluster_without_settings(options)
                                      : open_managed_cluster(options);
}

UniqueDescriptor lock_cluster_directory(const std::filesystem::path& directory, bool reports_wait) {
  UniqueDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.get() < 0) {
    throw InputError(fmt::format("cannot open the cluster directory {}: {}", directory.string(),
                                 std::generic_category().message(errno)));
  }
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (reports_wait) {
      print_warning(fmt::format("waiting for another `cluster` command on {}", directory.string()));
    }
    check_system_call(flock(lock.get(), LOCK_EX), "flock");
  }
  return lock;
}

std::vector<NodeId> select_nodes(const ClusterConfig& config, const ClusterOptions& options) {
  std::set<NodeId> node_ids(options.node_ids.begin(), options.node_ids.end());
  if (node_ids.empty()) {
    for (const NodeConfig& node : config.nodes) node_ids.insert(node.id);
  }
  for (const NodeId id : node_ids) std::ignore = config.get_node(id);
  return {node_ids.begin(), node_ids.end()};
}

}  // namespace neroli::cli
