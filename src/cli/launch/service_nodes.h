#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/environment.h"

namespace neroli::cli {

// The parent of the data directories of packaging/neroli@.service.
inline constexpr std::string_view kServiceStateDirectory = "/var/lib/neroli";

// Returns a shell script that lists those of `node_ids` that have run as a service on its machine.
// A data directory that its user may not search counts as one of `cluster_id`.
std::string format_service_listing_script(std::uint64_t cluster_id,
                                          std::span<const NodeId> node_ids);

// Ignores other lines, such as those of a login script.
std::vector<NodeId> parse_service_listing(std::string_view listing);

}  // namespace neroli::cli
