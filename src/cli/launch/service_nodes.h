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

// The copy of that marker in the data directory of the process that wrote it.
inline constexpr std::string_view kJobMarkerCopyName = "has-jobs";

// Returns a shell script that lists those of `node_ids` that have run as a service on its machine.
// A data directory that its user may not search counts as one of `cluster`. A node with a job store
// in get_data_directory(ID), which must end in /node-ID, is listed only if that directory lacks the
// copy of its job marker or a later record of the marker's directory, or if the service's store
// differs from it and has no matching stamp there. Over ssh, so is a node with only a job marker.
std::string format_service_listing_script(
    const ManagedCluster& cluster, std::span<const NodeId> node_ids,
    const std::function<std::string(NodeId)>& get_data_directory);

// Returns a shell command, which never fails, that stamps the state of the service directory of
// node $id, a shell variable, into `directory`/node-$id. The listing ignores that service until it
// runs again. Precondition: the node runs on that directory, so its service cannot have its port.
std::string format_service_stamp_script(const std::string& directory);

// Writes that stamp into `data_directory` if this process may not search the service's directory.
// Ignores errors. Precondition: `cluster up` has started this process as node `node_id`.
void renew_service_stamp(NodeId node_id, const std::filesystem::path& data_directory);

// Ignores other lines, such as those of a login script.
std::vector<NodeId> parse_service_listing(std::string_view listing);

}  // namespace neroli::cli
