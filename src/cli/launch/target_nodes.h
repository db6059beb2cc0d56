#pragma once

#include <string>
#include <vector>

#include "cli/options.h"
#include "node/cluster_config.h"

namespace neroli::cli {

// Returns the nodes that a resize of `config` should end with, by ID. `hosts` has one element per
// node, or none with --local.
//
// Each host keeps its nodes with the lowest IDs, and before those the new nodes of an unfinished
// resize, so a repeated command has the same result. With --base-port, only a node at exactly the
// addresses of a new cluster is kept. Throws InputError.
std::vector<NodeConfig> select_target_nodes(const ClusterConfig& config,
                                            const std::vector<std::string>& hosts,
                                            const ClusterOptions& options);

// Returns the `data_dir` of a node that is added to `config`: PATH/ID for --data-dir, or if that of
// every other node has this form, and otherwise none.
std::filesystem::path choose_data_directory(const ClusterConfig& config, NodeId node_id,
                                            const ClusterOptions& options);

}  // namespace neroli::cli
