#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "jobs/record_store.h"
#include "storage/file_descriptor.h"

namespace neroli {

// The database and the log of a job store, which need not have names any more. Either can be null.
struct StoreFiles {
  std::unique_ptr<FileDescriptor> database;
  std::unique_ptr<FileDescriptor> log;
  int read_error_count = 0;  // In all calls of find_intact_records.
};

// Opens those files of the closed job store at `path` that exist. Throws StorageError.
StoreFiles open_store_files(const std::filesystem::path& path);
// The same, but with the log that a move of the database has left at `previous_path`.
StoreFiles open_store_files(const std::filesystem::path& path,
                            const std::filesystem::path& previous_path);

// Passes every record in `files` that matches its digest. Searches each page by itself, so it
// depends on no header, schema or tree. A job can occur many times, also in outdated versions.
// Throws StorageError at each of the first 3 read errors of `files`. After those, the errors count
// as permanent, and it skips the unreadable parts.
void find_intact_records(StoreFiles& files,
                         const std::function<void(const StoredRecord&)>& on_record);

// The same for the records in the pages of the log.
void find_logged_records(StoreFiles& files,
                         const std::function<void(const StoredRecord&)>& on_record);

// The same for the records in those pages of the database that a checkpoint of the log would
// replace.
void find_overwritten_records(StoreFiles& files,
                              const std::function<void(const StoredRecord&)>& on_record);

}  // namespace neroli
