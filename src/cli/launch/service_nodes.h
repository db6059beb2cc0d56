#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cli/launch/node_launcher.h"

namespace neroli::cli {

// The parent of the data directories of packaging/neroli@.service.
inline constexpr std::string_view kServiceStateDirectory = "/var/lib/neroli";

// Of the file node-ID.has-jobs, which record_unmanaged_node writes in the cluster directory.
inline constexpr std::string_view kJobMarkerSuffix = ".has-jobs";

// Returns a shell script that lists those of `node_ids` that have run as a service on its machine.
// A data directory that its user may not search counts as one of `cluster`. A node with a job store
// in get_data_directory(ID) is listed only if that service directory or its job marker is newer.
std::string format_service_listing_script(
    const ManagedCluster& cluster, std::span<const NodeId> node_ids,
    const std::function<std::string(NodeId)>& get_data_directory);

// Ignores other lines, such as those of a login script.
std::vector<NodeId> parse_service_listing(std::string_view listing);

}  // namespace neroli::cli
