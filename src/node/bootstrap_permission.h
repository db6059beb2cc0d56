#pragma once

// The files of a new cluster permit nodes with empty stores to start it. A node ends that
// permission before it stores its first record, so every majority that could form a second cluster
// has a node without it. spec/catch_up.pml is the model.
//
// `directory` is that of cluster.toml.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "node/cluster_config.h"

namespace neroli {

inline constexpr std::string_view kUseMarkerPrefix = "used-";

std::string format_use_marker_name(std::uint64_t cluster_id);

// True if the cluster is known to have been used: by `may_bootstrap` in cluster.toml, by the marker
// `used-CLUSTER_ID` in `directory`, or by a note in this user's kernel keyring, which also reaches
// the host's other copies of the files.
bool is_cluster_used(const std::filesystem::path& directory, const ClusterConfig& config);

// False if the cluster is used, or if this process could not record that, because `directory` is
// read-only. Its nodes then wait for `neroli cluster bootstrap`.
bool permits_bootstrap(const std::filesystem::path& directory, const ClusterConfig& config);

// Writes the note, and the marker if `directory` is writable. Returns the message of a failure,
// which must not keep a cluster from serving.
[[nodiscard]] std::optional<std::string> record_cluster_use(const std::filesystem::path& directory,
                                                            const ClusterConfig& config);

}  // namespace neroli
