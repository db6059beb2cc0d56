#include "cli/launch/target_nodes.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <system_error>

#include "base/errors.h"
#include "cli/launch/loopback_ports.h"
#include "node/cluster_directory.h"

namespace neroli::cli {
namespace {

bool is_loopback_port_free(std::uint16_t port) {
  try {
    listen_on_loopback(port);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

// Gives `node` the first two consecutive ports from `base_port` that are free, and adds them to
// `used_addresses`.
void assign_ports(std::size_t base_port, bool is_local, std::set<NetworkAddress>& used_addresses,
                  NodeConfig& node) {
  const auto is_free = [&](const NetworkAddress& address) {
    return !used_addresses.contains(address) && (!is_local || is_loopback_port_free(address.port));
  };
  for (std::size_t port = base_port; port < UINT16_MAX; port += 2) {
    node.peer_address.port = static_cast<std::uint16_t>(port);
    node.http_address.port = static_cast<std::uint16_t>(port + 1);
    if (!is_free(node.peer_address) || !is_free(node.http_address)) continue;
    used_addresses.insert({node.peer_address, node.http_address});
    return;
  }
  throw InputError(fmt::format("{} has no free ports from {}: pass --base-port",
                               node.peer_address.host, base_port));
}

}  // namespace

std::vector<NodeConfig> select_target_nodes(const ClusterConfig& config,
                                            const std::vector<std::string>& hosts,
                                            const ClusterOptions& options) {
  const bool is_local = hosts.empty();
  const bool has_ports = options.base_port != 0;
  const std::uint16_t first_port = has_ports ? options.base_port : kDefaultBasePort;
  std::vector<NodeConfig> nodes =
      is_local ? create_local_node_configs(options.local_node_count, first_port)
               : create_host_node_configs(hosts, first_port);
  std::vector<NodeConfig> unused_nodes = config.nodes;
  std::ranges::stable_partition(
      unused_nodes, [](const NodeConfig& node) { return node.change != NodeChange::kLeaves; });
  std::set<NetworkAddress> used_addresses;
  std::uint16_t lowest_port = UINT16_MAX;
  for (const NodeConfig& node : config.nodes) {
    used_addresses.insert({node.peer_address, node.http_address});
    lowest_port = std::min(lowest_port, node.peer_address.port);
  }
  NodeId next_id = config.next_node_id;
  for (NodeConfig& node : nodes) {
    const auto kept_node = std::ranges::find_if(unused_nodes, [&](const NodeConfig& other) {
      if (has_ports) return other.peer_address == node.peer_address;
      return is_local || other.peer_address.host == node.peer_address.host;
    });
    if (kept_node != unused_nodes.end()) {
      node = *kept_node;
      unused_nodes.erase(kept_node);
      continue;
    }
    node.id = next_id++;
    if (is_local) node.machine = fmt::format("local-{}", node.id);
    if (!has_ports) assign_ports(lowest_port, is_local, used_addresses, node);
  }
  std::ranges::sort(nodes, {}, &NodeConfig::id);
  return nodes;
}

std::filesystem::path choose_data_directory(const ClusterConfig& config, NodeId node_id,
                                            const ClusterOptions& options) {
  std::filesystem::path parent = options.data_parent_directory;
  if (parent.empty()) {
    parent = config.nodes.front().data_directory.parent_path();
    const auto has_same_form = [&](const NodeConfig& node) {
      return node.data_directory == parent / std::to_string(node.id);
    };
    if (!std::ranges::all_of(config.nodes, has_same_form)) return {};
  }
  return parent / std::to_string(node_id);
}

}  // namespace neroli::cli
