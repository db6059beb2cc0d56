#pragma once

#include <filesystem>
#include <memory>

#include "jobs/record_store.h"

namespace neroli {

// Opens the SQLite job store at `path`, whose directory must exist, with open_job_store_file.
std::unique_ptr<RecordStore> open_sqlite_record_store(const std::filesystem::path& path);

}  // namespace neroli
