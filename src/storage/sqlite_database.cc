#include "storage/sqlite_database.h"

#include <fmt/core.h>

#include <new>
#include <utility>

#include "base/errors.h"

namespace neroli::sqlite {
namespace {

// SQLite reports a failed read as corruption, as a row of PRAGMA quick_check, or not at all. So the
// databases use a VFS that sets this flag, and check_result clears it.
thread_local bool has_failed_read = false;

// Follows the default VFS's part of an open file.
struct MonitoredMethods {
  sqlite3_io_methods methods;
  decltype(sqlite3_io_methods::xRead) read_bytes;  // That of the default VFS.
};

int read_monitored_file(sqlite3_file* file, void* buffer, int size, sqlite3_int64 offset) {
  const int code = reinterpret_cast<const MonitoredMethods*>(file->pMethods)
                       ->read_bytes(file, buffer, size, offset);
  if (code == SQLITE_OK || code == SQLITE_IOERR_SHORT_READ) return code;
  has_failed_read = true;
  return SQLITE_IOERR_READ;
}

int open_monitored_file(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags,
                        int* output_flags) {
  sqlite3_vfs* const default_vfs = sqlite3_vfs_find(nullptr);
  const int code = default_vfs->xOpen(default_vfs, name, file, flags, output_flags);
  if (file->pMethods == nullptr) return code;
  auto* monitored = new (reinterpret_cast<char*>(file) + default_vfs->szOsFile)
      MonitoredMethods{*file->pMethods, file->pMethods->xRead};
  monitored->methods.xRead = read_monitored_file;
  file->pMethods = &monitored->methods;
  return code;
}

// Registers the VFS once, and returns its name.
const char* register_monitored_vfs() {
  static sqlite3_vfs vfs = *sqlite3_vfs_find(nullptr);
  [[maybe_unused]] static const int kResultCode = [] {
    vfs.zName = "neroli";
    vfs.szOsFile += sizeof(MonitoredMethods);
    vfs.xOpen = open_monitored_file;
    return sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
  }();
  return vfs.zName;
}

}  // namespace

int check_result(sqlite3* database, int code) {
  if (std::exchange(has_failed_read, false)) throw StorageError("SQLite: read error");
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return code;
  const std::string message = fmt::format("SQLite: {}", sqlite3_errmsg(database));
  // This program's statements are valid, so SQLITE_ERROR means a damaged header or schema.
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR ||
      code == SQLITE_TOOBIG) {
    throw CorruptDataError(message);
  }
  if (code == SQLITE_FULL) throw DiskFullError(message);
  throw StorageError(message);
}

Database open_database(const std::filesystem::path& path) {
  sqlite3* handle = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &handle,
                                   SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX,
                                   register_monitored_vfs());
  Database database(handle, sqlite3_close);
  check_result(handle, code);
  return database;
}

void execute_sql(sqlite3* database, const std::string& sql) {
  check_result(database, sqlite3_exec(database, sql.c_str(), nullptr, nullptr, nullptr));
}

std::string query_text(sqlite3* database, const std::string& sql) {
  std::string text;
  Statement(database, sql).run_query([&](const Row& row) { text += row.get_bytes(0); });
  return text;
}

}  // namespace neroli::sqlite
