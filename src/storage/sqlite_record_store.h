#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "jobs/record_store.h"
#include "storage/store_note.h"

namespace neroli {

// Opens or creates the SQLite job store at `path`, whose directory must exist, and salvages it if
// it is damaged. Without `note`, the store keeps none. `restore_directory` runs before
// the files are opened again. Throws StorageError.
std::unique_ptr<RecordStore> open_sqlite_record_store(
    const std::filesystem::path& path, std::function<void()> restore_directory = [] {},
    std::optional<StoreNote> note = std::nullopt);

// Judges the store at `path` without opening it, by its metadata or its size. False after an error.
bool appears_to_have_jobs(const std::filesystem::path& path);

}  // namespace neroli
