#pragma once

#include <filesystem>
#include <optional>

#include "storage/store_metadata.h"

namespace neroli {

// The contents of the file `-location` beside a symbolic link to a job store: the database that the
// node last opened through it. If that database is moved alone, its log remains at `path`.
struct StoreLocation {
  FileIdentity database_identity;
  std::filesystem::path path;  // Absolute, or relative to the directory of the link.
  bool operator==(const StoreLocation&) const = default;
};

// Each function throws StorageError.

// Returns std::nullopt if the file is absent or malformed.
std::optional<StoreLocation> read_store_location(const std::filesystem::path& link_path);
// Replaces the file durably, or removes it if `location` is std::nullopt.
void write_store_location(const std::filesystem::path& link_path,
                          const std::optional<StoreLocation>& location);
// Returns true if the database or, without one, the metadata at `path` has another identity.
bool has_other_store(const std::filesystem::path& path, const FileIdentity& database_identity);

}  // namespace neroli
