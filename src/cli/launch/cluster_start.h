#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/launch/node_launcher.h"

// Starts the nodes of a directory, and keeps a used one from permitting a bootstrap.
namespace neroli::cli {

// Starts those of `node_ids` that are not running. Throws like require_one_data_directory.
// Precondition: the caller holds the lock on the cluster directory.
std::vector<LaunchFailure> start_stopped_nodes(const ManagedCluster& cluster,
                                               NodeLauncher& launcher,
                                               std::span<const NodeId> node_ids);

// Records that the directory is used if a node serves, also one that systemd has started.
void record_running_nodes(const ManagedCluster& cluster);

// Throws InputError if the change from `previous_directory` to the remote directory of `cluster`
// would abandon job stores or running nodes.
void check_remote_directory_change(const ManagedCluster& cluster,
                                   const std::string& previous_directory);

// Writes `may_bootstrap = false` to the directory's cluster.toml, so that neither it nor a later
// copy lets nodes without data start a second cluster. It only warns of a failure. Precondition:
// the caller holds the directory's lock.
void forbid_bootstrap(const ManagedCluster& cluster);

}  // namespace neroli::cli
