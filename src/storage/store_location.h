#pragma once

#include <filesystem>
#include <optional>

namespace neroli {

// Release 0.4.1 left acknowledged records in the log beside the target of a symbolic link, and
// named that target in the file `-location` beside the link. These functions migrate such a store
// if its link has changed since. Each takes the configured path, and throws StorageError.

// Returns the target that the file `-location` names. Returns std::nullopt if that file is absent
// or malformed, or if the target is `database_path`, holds another store or is in use.
// Precondition: this process has closed the database.
std::optional<std::filesystem::path> find_previous_target(
    const std::filesystem::path& link_path, const std::filesystem::path& database_path);

void remove_store_location(const std::filesystem::path& link_path);

}  // namespace neroli
