#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "cli/launch/node_launcher.h"

// Keeps each node on one data directory, the `data_dir` of cluster.toml, whoever starts it.
namespace neroli::cli {

// The parent of the data directories of packaging/neroli@.service.
inline constexpr std::string_view kServiceStateDirectory = "/var/lib/neroli";

// Returns the directory of `neroli node`: `option`, which is its --data-dir, or else the node's
// `data_dir`. Throws InputError if both are empty, or `option` cannot replace another `data_dir`.
std::filesystem::path select_data_directory(const std::filesystem::path& config_file,
                                            const NodeConfig& node,
                                            const std::filesystem::path& option);

// Records the result of select_data_directory where `cluster up` finds it. Precondition: this
// process has the node's ports and the lock on that directory, and has not yet served a request.
void record_foreground_node(const NodeOptions& options);

// Gives each of `node_ids` that has no `data_dir` its default. It only warns if cluster.toml
// cannot be written. Precondition: the caller holds the lock on the cluster directory.
void record_default_data_directories(const ManagedCluster& cluster,
                                     std::span<const NodeId> node_ids);

// Returns true if the file `names` of a node's directory under kServiceStateDirectory show a job
// store of the cluster. A service of a release before 0.5.0 has no label, so the caller adds the
// first two words of a readable `identity` file, joined by a hyphen.
bool has_service_store(std::span<const std::string> names, std::uint64_t cluster_id);

// Throws InputError if a node of `inventory` has a job store outside its data directory.
void require_one_data_directory(const ManagedCluster& cluster, const StoreInventory& inventory);

}  // namespace neroli::cli
