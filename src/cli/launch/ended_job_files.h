#pragma once

#include <filesystem>

#include "node/cluster_config.h"

namespace neroli::cli {

// Frees disk space for a stopped node: removes its position files of the jobs that the other nodes
// report as ended. Returns true if it has removed one. After an error, it keeps the remaining
// files.
bool remove_ended_job_files(const ClusterConfig& config, NodeId node_id,
                            const std::filesystem::path& data_directory);

}  // namespace neroli::cli
