#pragma once

#include <filesystem>
#include <memory>

#include "jobs/record_store.h"

namespace neroli {

// Opens or creates the SQLite job store at `path`, whose directory must exist, and locks it. A
// corrupt database is renamed to `path`.corrupt and replaced by an empty one, which the node fills
// from its peers. Throws StorageError if the store is in use or has another format version.
std::unique_ptr<RecordStore> open_sqlite_record_store(const std::filesystem::path& path);

}  // namespace neroli
