#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "node/node_options.h"

namespace neroli::cli {

// The values of --threads, --memory and --disk, per node. 0 selects the default of NodeOptions.
struct NodeResources {
  std::size_t thread_count = 0;
  std::uint64_t memory_limit_bytes = 0;
  std::uint64_t disk_limit_bytes = 0;
};

inline NodeOptions create_node_options(const ClusterConfig& config, NodeId node_id,
                                       const std::filesystem::path& data_directory,
                                       const NodeResources& resources) {
  NodeOptions options;
  options.config = config;
  options.node_id = node_id;
  options.data_directory = data_directory;
  options.thread_count = resources.thread_count;
  options.memory_limit_bytes = resources.memory_limit_bytes;
  options.disk_limit_bytes = resources.disk_limit_bytes;
  return options;
}

inline void append_resource_arguments(const NodeResources& resources,
                                      std::vector<std::string>& arguments) {
  if (resources.thread_count != 0) {
    arguments.push_back("--threads=" + std::to_string(resources.thread_count));
  }
  if (resources.memory_limit_bytes != 0) {
    arguments.push_back("--memory=" + std::to_string(resources.memory_limit_bytes));
  }
  if (resources.disk_limit_bytes != 0) {
    arguments.push_back("--disk=" + std::to_string(resources.disk_limit_bytes));
  }
}

}  // namespace neroli::cli
