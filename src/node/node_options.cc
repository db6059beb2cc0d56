#include "node/node_options.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/errors.h"
#include "net/tcp_network.h"
#include "node/machine_limits.h"
#include "node/process.h"

namespace neroli {
namespace {

std::size_t count_colocated_nodes(const ClusterConfig& config, NodeId node_id) {
  const std::string& own_host = config.get_node(node_id).peer_address.host;
  const bool is_loopback = is_loopback_host(own_host);
  const std::size_t node_count = std::ranges::count_if(config.nodes, [&](const NodeConfig& node) {
    return node.peer_address.host == own_host ||
           (is_loopback && is_loopback_host(node.peer_address.host));
  });
  CHECK(node_count > 0, "node_id={} is not among the nodes of its host", node_id);
  return node_count;
}

// The libraries and the service threads' stacks take a fixed part of the address space. The
// workers' stacks and the allocator's unused mappings take up to half of the rest.
std::uint64_t compute_max_resident_bytes(std::uint64_t address_space_bytes) {
  constexpr std::uint64_t kFixedMappingBytes = std::uint64_t{128} << 20;
  constexpr std::uint64_t kMinAddressSpaceBytes = kFixedMappingBytes + (2 * kMinMemoryLimitBytes);
  if (address_space_bytes < kMinAddressSpaceBytes) {
    throw InputError(fmt::format("ulimit -v or -d allows {} MiB, but a node needs at least {} MiB",
                                 address_space_bytes >> 20, kMinAddressSpaceBytes >> 20));
  }
  return (address_space_bytes - kFixedMappingBytes) / 2;
}

void validate_worker_address(const NetworkAddress& address, const ClusterConfig& config) {
  const bool is_unreachable =
      address.host == "0.0.0.0" || address.host == "::" ||
      (is_loopback_host(address.host) && !is_loopback_host(config.nodes.front().peer_address.host));
  if (is_unreachable) {
    throw InputError(
        fmt::format("peers cannot reach a worker at {}; --bind sets the address to listen on",
                    format_network_address(address)));
  }
  if (std::ranges::count(config.nodes, address, &NodeConfig::peer_address) > 0) {
    throw InputError(fmt::format("{} is the address of a node", format_network_address(address)));
  }
}

}  // namespace

NodeOptions resolve_node_options(NodeOptions options) {
  if (options.worker_address) {
    std::random_device device;
    options.node_id = std::uniform_int_distribution<NodeId>(kMinWorkerId)(device);
    validate_worker_address(*options.worker_address, options.config);
  }
  if (options.data_directory.empty()) throw InputError("the data directory's path is empty");

  const MachineLimits limits = detect_machine_limits();
  const std::size_t colocated_count =
      options.worker_address ? 1 : count_colocated_nodes(options.config, options.node_id);
  if (options.thread_count == 0) {
    // Rounding up leaves no core idle.
    options.thread_count =
        std::min((limits.core_count + colocated_count - 1) / colocated_count, kMaxThreadCount);
  }
  if (options.memory_limit_bytes == 0) {
    options.memory_limit_bytes =
        std::max(limits.memory_bytes / 4 * 3 / colocated_count, kMinMemoryLimitBytes);
  }
  if (const std::optional<std::uint64_t> limit_bytes = get_address_space_limit()) {
    options.memory_limit_bytes =
        std::min(options.memory_limit_bytes, compute_max_resident_bytes(*limit_bytes));
  }
  if (options.thread_count > kMaxThreadCount) {
    throw InputError(fmt::format("thread count {} exceeds the maximum of {}", options.thread_count,
                                 kMaxThreadCount));
  }
  if (options.memory_limit_bytes < kMinMemoryLimitBytes) {
    throw InputError(fmt::format("memory limit of {} bytes is below the minimum of {} MiB",
                                 options.memory_limit_bytes, kMinMemoryLimitBytes >> 20));
  }
  return options;
}

}  // namespace neroli
