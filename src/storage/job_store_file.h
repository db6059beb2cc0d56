#pragma once

#include <cstdint>
#include <filesystem>

#include "base/errors.h"
#include "storage/sqlite_database.h"

namespace neroli {

// A database belongs to another program or to a later format version.
class UnknownStoreFormatError : public StorageError {
 public:
  using StorageError::StorageError;
};

// Returns the format version in the header of a database that is closed, without its log, or 0.
// Throws StorageError.
std::uint32_t read_header_version(const std::filesystem::path& path);

// Opens or creates the job store's database, locks it, migrates it to the current format and
// empties its log. Closing the connection writes no checkpoint. Leaves the files unchanged and
// throws CorruptDataError if they are damaged, UnknownStoreFormatError, or StorageError if they are
// in use, unreadable or not writable.
sqlite::Database open_job_store_file(const std::filesystem::path& path);

}  // namespace neroli
