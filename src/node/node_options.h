#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "engine/resources/memory_plan.h"
#include "node/cluster_config.h"

namespace neroli {

// A thread has this name while it opens the job store, so that a launcher can watch its progress.
inline constexpr const char* kOpeningThreadName = "neroli-open";

// After SIGTERM, a node hands its part of the running searches over for at most this long.
// One without progress ends after SearchTuning::stop_timeout. The files in packaging/ allow more.
inline constexpr std::chrono::seconds kMaxHandoverDuration{600};

inline constexpr std::size_t kMaxThreadCount = 1024;
inline constexpr std::uint64_t kMinDiskLimitBytes = std::uint64_t{1} << 20;

struct NodeOptions {
  ClusterConfig config;
  std::filesystem::path
      config_file;  // If not empty, SIGHUP reads the paths of the credentials from it.
  NodeId node_id = 0;
  // If set, the process is a worker that its peers reach there, and node_id is drawn at random.
  std::optional<NetworkAddress> worker_address;
  // Where to listen for peers instead; port 0 keeps the port. HTTPS listens on the same host.
  std::optional<NetworkAddress> bind_address;
  std::filesystem::path data_directory;  // Created if it is absent.
  bool is_temporary = false;             // The data directory is deleted when the cluster stops.
  // For both, 0 selects an equal share of the machine or cgroup among the configured nodes that
  // have this node's peer host: of all cores, and of three quarters of the memory.
  std::size_t thread_count = 0;
  std::uint64_t memory_limit_bytes = 0;
  std::uint64_t disk_limit_bytes =
      0;  // Of the position files. With 0, only the volume limits them.
  // Listening TCP sockets that the node takes over instead of binding its configured addresses.
  std::optional<int> peer_listener_descriptor;
  std::optional<int> http_listener_descriptor;
};

// Returns `options` with every default filled in, and memory_limit_bytes lowered to fit the address
// space limit. Throws InputError for a value out of range.
NodeOptions resolve_node_options(NodeOptions options);

}  // namespace neroli
