#pragma once

#include <vector>

#include "cli/launch/node_launcher.h"
#include "cli/options.h"

// Turns the options of `neroli cluster` into a cluster directory. Each function throws InputError.
namespace neroli::cli {

// Initializes --dir from --local or --hosts.
ManagedCluster create_managed_cluster(const Options& options);

// Loads --dir. Launch options replace the stored settings. --local and --hosts, if given, must
// describe the stored nodes.
ManagedCluster open_managed_cluster(const Options& options);

// Returns the distinct nodes of --id, or all nodes.
std::vector<NodeId> select_nodes(const ClusterConfig& config, const ClusterOptions& options);

}  // namespace neroli::cli
