#pragma once

#include <filesystem>
#include <functional>

#include "jobs/record_store.h"

namespace neroli {

// Passes every record in the closed job store at `path` and in its log that matches its digest.
// Searches each page by itself, so it depends on no header, schema or tree. A job can occur many
// times, also in outdated versions. Either file may be absent. Throws StorageError.
void find_intact_records(const std::filesystem::path& path,
                         const std::function<void(const StoredRecord&)>& on_record);

}  // namespace neroli
