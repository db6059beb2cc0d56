#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "jobs/record_store.h"

namespace neroli {

// Every write to a file changes it, and no copy or restore can set it.
struct ChangeStamp {
  std::uint64_t inode = 0;
  std::int64_t change_time_ns = 0;
  bool operator==(const ChangeStamp&) const = default;
};

// The contents of the file `-meta` beside a job store. It shows that the store has lost its last
// transactions, which a salvage may still find in a damaged log.
struct StoreMetadata {
  JobId last_written_id{};
  RecordVersion last_written_version{};  // The store has at least this version of that job.
  ChangeStamp database_stamp{};          // After a write of the node. It can be outdated.
  bool operator==(const StoreMetadata&) const = default;
};

// Each function takes the path of the database, and throws StorageError.

std::filesystem::path get_metadata_path(const std::filesystem::path& path);
// Returns zeros if the database is absent.
ChangeStamp read_change_stamp(const std::filesystem::path& path);
// Returns std::nullopt if the file is absent, as in releases up to 0.4.0, or fails its checksum.
std::optional<StoreMetadata> read_store_metadata(const std::filesystem::path& path);
// Syncs the file, and the directory too if the file had no valid contents.
void write_store_metadata(const std::filesystem::path& path, const StoreMetadata& metadata);
void remove_store_metadata(const std::filesystem::path& path);

}  // namespace neroli
