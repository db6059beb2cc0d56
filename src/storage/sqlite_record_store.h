#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "jobs/record_store.h"

namespace neroli {

// Opens or creates the SQLite job store at `path`, whose directory must exist, and salvages it if
// it is damaged. A store that is a copy loses its replica state. `restore_directory` runs before
// the files are opened again. `on_first_record`, if set, runs once, before the first record is
// written or scanned. `on_written`, if set, runs after each transaction of write_records. Throws
// StorageError.
std::unique_ptr<RecordStore> open_sqlite_record_store(
    const std::filesystem::path& path, std::function<void()> restore_directory = [] {},
    std::function<void()> on_first_record = nullptr, std::function<void()> on_written = nullptr);

}  // namespace neroli
