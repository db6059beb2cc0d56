#pragma once

#include <filesystem>
#include <vector>

#include "storage/record_salvage.h"
#include "storage/store_file_monitor.h"

namespace neroli {

// Each function takes the path of a job store that is closed, and throws StorageError.

// The database and the log that a salvage has set aside.
struct SetAsideFiles {
  // True if either has bytes that the salvage has not read, as when a restore still had it open.
  [[nodiscard]] bool has_changed() const;

  std::filesystem::path path;
  StoreFileMonitor::FileStamp database_stamp;
  StoreFileMonitor::FileStamp log_stamp;
};

// Replaces a damaged store by one with its intact records, those of `unlinked_files`, and an empty
// replica state. The damaged database and its log are set aside as `*.corrupt` and `*.corrupt-wal`,
// under an unused name. Throws DiskFullError if the records do not fit on the disk. Fails, with
// the files unchanged, if another program writes them meanwhile.
//
// The database and log at each of `previous_paths` are salvaged too, and are left unchanged.
SetAsideFiles salvage_job_store(const std::filesystem::path& path, StoreFiles& unlinked_files,
                                const std::vector<std::filesystem::path>& previous_paths);

// Renames the log beside the symbolic link `link_path`, which SQLite ignores, to `*.corrupt-wal`.
// The store may be open.
void rename_corrupt_link_log(const std::filesystem::path& link_path);

// Writes those of `unlinked_files` that were deleted back to their paths, and truncates them as it
// goes, so it needs almost no free disk. Returns false if a file was moved or replaced, if none was
// deleted, or if the disk is still too full.
bool relink_deleted_files(const std::filesystem::path& path, const StoreFiles& unlinked_files);

// Completes a salvage_job_store that was interrupted after it had copied the records, or removes
// the partial copy of one that was interrupted earlier. Returns the path of a database that it has
// set aside.
std::filesystem::path finish_job_store_salvage(const std::filesystem::path& path);

// Returns true if a store or a log that was set aside is in the directory of `path`.
bool has_corrupt_job_store(const std::filesystem::path& path);

}  // namespace neroli
