#pragma once

// An epoch marker is an empty file beside cluster.toml, whose name has the cluster's ID and the
// joint epoch of a resize. It outlasts earlier files that are copied over the directory, and a node
// that reads it at its start becomes ready in no earlier epoch. spec/epoch_marker.pml is the model.

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace neroli {

std::string format_epoch_marker_name(std::uint64_t cluster_id, std::uint32_t epoch);

// Returns 0 unless `name` is that of a marker of the cluster.
std::uint32_t parse_marker_epoch(std::string_view name, std::uint64_t cluster_id);

// Returns the highest epoch of the cluster's markers in `directory`. Returns 0 if there is none, or
// `directory` cannot be listed.
std::uint32_t read_marker_epoch(const std::filesystem::path& directory, std::uint64_t cluster_id);

}  // namespace neroli
