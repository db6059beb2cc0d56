#pragma once

#include <vector>

#include "base/unique_descriptor.h"
#include "cli/launch/node_launcher.h"
#include "cli/options.h"

// Turns the options of `neroli cluster` into a cluster directory. Each function throws InputError.
namespace neroli::cli {

// Initializes --dir from --local or --hosts.
ManagedCluster create_managed_cluster(const Options& options);

// Loads --dir. Launch options replace the stored settings. --local and --hosts, if given, must
// describe the stored nodes.
ManagedCluster open_managed_cluster(const Options& options);

// Like open_managed_cluster, for a command that only signals nodes. With --this-host, that needs no
// settings, so launch.json is not read.
ManagedCluster open_running_cluster(const Options& options);

// Waits until no other command holds the lock on `directory`, and returns it. A command that
// changes or copies credentials holds it from reading them until the nodes have them.
UniqueDescriptor lock_cluster_directory(const std::filesystem::path& directory,
                                        bool reports_wait = true);

// Reads lines of the form [USER@]HOST, and adds the users to `settings`. Throws InputError.
std::vector<std::string> read_hosts_file(const std::string& path, LaunchSettings& settings);

// Replaces a cluster.toml atomically, and keeps its owner and mode. Throws InputError.
void replace_config_file(const std::filesystem::path& config_file, std::string_view text);

// Returns the distinct nodes of --id, or all nodes.
std::vector<NodeId> select_nodes(const ClusterConfig& config, const ClusterOptions& options);

}  // namespace neroli::cli
