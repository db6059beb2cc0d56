#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "jobs/record_store.h"

namespace neroli {

// Distinguishes a file from its copies.
struct FileIdentity {
  std::uint64_t inode = 0;
  std::int64_t birth_time_ns = 0;  // 0 if the file system has none.
  bool operator==(const FileIdentity&) const = default;
};

// The contents of the file `-meta` beside a job store. It shows what the database cannot show about
// itself: that it is a copy, or that it has lost its last transactions.
struct StoreMetadata {
  FileIdentity database_identity;
  JobId last_written_id{};
  RecordVersion last_written_version{};  // The store has at least this version of that job.
};

// Each function takes the path of the database, and throws StorageError.

std::filesystem::path get_metadata_path(const std::filesystem::path& path);
std::filesystem::path get_origin_path(const std::filesystem::path& path);
FileIdentity read_file_identity(const std::filesystem::path& path);
// Replaces the empty file `-origin` by a new one, whose modification time is a checksum of its own
// FileIdentity. A restore of an earlier one breaks that relation, even in place; chmod does not.
void renew_store_origin(const std::filesystem::path& path);
// Returns false if the file `-origin` is absent, or is not the one of the last renewal.
bool has_valid_store_origin(const std::filesystem::path& path);
// Returns std::nullopt if the file is absent, as in releases up to 0.4.0, or fails its checksum.
std::optional<StoreMetadata> read_store_metadata(const std::filesystem::path& path);
// Syncs the file. With `syncs_directory`, or if the file has no valid contents, it replaces the
// file and syncs the directory too.
void write_store_metadata(const std::filesystem::path& path, const StoreMetadata& metadata,
                          bool syncs_directory);
void remove_store_metadata(const std::filesystem::path& path);

}  // namespace neroli
