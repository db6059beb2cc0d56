#pragma once

#include <filesystem>

#include "base/errors.h"
#include "storage/sqlite_database.h"

namespace neroli {

// A database belongs to another program or to a later format version.
class UnknownStoreFormatError : public StorageError {
 public:
  using StorageError::StorageError;
};

// Opens or creates the job store's database, locks it, migrates it to the current format and
// empties its log. Closing the connection writes no checkpoint. Leaves the files unchanged and
// throws CorruptDataError if they are damaged, UnknownStoreFormatError, or StorageError if they are
// in use, unreadable or not writable.
sqlite::Database open_job_store_file(const std::filesystem::path& path);

}  // namespace neroli
