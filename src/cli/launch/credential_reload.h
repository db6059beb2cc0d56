#pragma once

#include <span>
#include <vector>

#include "cli/launch/node_launcher.h"

// Applies the credential files of a cluster directory to running nodes. Each function throws
// InputError if a node would reject one of the files.
namespace neroli::cli {

void validate_credentials(const ManagedCluster& cluster);

// Returns those of `node_ids` that may be running, and do not confirm that they have loaded exactly
// the directory's credentials.
std::vector<NodeId> find_unconfirmed_nodes(const ManagedCluster& cluster,
                                           std::span<const NodeId> node_ids);

// Returns no failure only if each of `node_ids` has the directory's credentials or is not running.
std::vector<LaunchFailure> apply_credentials(const ManagedCluster& cluster, NodeLauncher& launcher,
                                             std::span<const NodeId> node_ids);

}  // namespace neroli::cli
