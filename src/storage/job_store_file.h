#pragma once

#include <filesystem>

#include "storage/sqlite_database.h"

namespace neroli {

// Opens or creates the job store's database, locks it and migrates it to the current format. A
// damaged file is set aside and replaced by an empty one. Throws StorageError if the file is in
// use, is not writable, or belongs to another program or to a later format version.
sqlite::Database open_job_store_file(const std::filesystem::path& path);

// Renames the closed database at `path` to `path`.corrupt, with its log. Throws StorageError.
void set_aside_job_store_file(const std::filesystem::path& path);

}  // namespace neroli
