#pragma once

#include <chrono>
#include <filesystem>

namespace neroli {

// Throws StorageError if a process, such as a restore of a backup, has the database at `path` or
// its log open for writing. The kernel does not report that for another user's file or on a network
// file system. Such a file counts as open if it was modified within `min_idle_time`.
// A program that has not changed the database, such as an idle sqlite3, does not count.
// Precondition: this process has closed the database.
void verify_no_store_writer(const std::filesystem::path& path, std::chrono::seconds min_idle_time);

}  // namespace neroli
