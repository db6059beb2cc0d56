#pragma once

#include <cstdint>
#include <filesystem>

#include "node/cluster_config.h"

namespace neroli::cli {

// The free space with which a node can open its job store.
inline constexpr std::uint64_t kMinStartBytes = std::uint64_t{4} << 20;

// Frees disk space for a stopped node. It removes the position files of the jobs that the other
// nodes report as ended, and then single files of other jobs, whose searches repeat that work,
// until kMinStartBytes are free. Returns true if it has removed a file.
bool free_start_space(const ClusterConfig& config, NodeId node_id,
                      const std::filesystem::path& data_directory);

}  // namespace neroli::cli
