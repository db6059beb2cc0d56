#pragma once

#include <span>

#include "cli/cluster_access.h"
#include "cli/launch/node_launcher.h"

// Keeps a directory that predates a resize from acting on a part of the nodes as if it were all.
namespace neroli::cli {

// Throws InputError if a node of `statuses` is in a later epoch, with nodes that `config` lacks.
void require_listed_nodes(const ClusterConfig& config, std::span<const NodeStatus> statuses);

// The same for the `statuses` of all nodes of the directory. If none is healthy, it also throws if
// the epoch markers on their hosts show a later resize.
void require_current_node_list(const ManagedCluster& cluster, NodeLauncher& launcher,
                               std::span<const NodeStatus> statuses);

}  // namespace neroli::cli
