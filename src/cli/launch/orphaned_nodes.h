#pragma once

#include <span>
#include <string>

#include "node/cluster_config.h"

// An orphaned node is a process of `cluster up` whose pid file has been deleted.
namespace neroli::cli {

// Returns the NAME=VALUE in the environment of a node's process that identifies it without the pid
// file.
std::string format_node_environment_entry(const ClusterConfig& config, NodeId node_id);

// Returns true if this process has such an entry.
bool is_launched_node();

// Returns a shell script that sends SIGTERM to the orphaned nodes of `node_ids`, and SIGKILL after
// kNodeStopTimeout. It fails with a message if one still runs after another kNodeStopTimeout.
std::string format_orphan_stop_script(const ClusterConfig& config,
                                      std::span<const NodeId> node_ids);

}  // namespace neroli::cli
