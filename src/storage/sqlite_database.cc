#include "storage/sqlite_database.h"

#include <fmt/core.h>

#include <cerrno>

#include "base/errors.h"

namespace neroli::sqlite {
namespace {

bool has_failed_read(sqlite3* database) {
  int error_number = 0;
  sqlite3_file_control(database, "main", SQLITE_FCNTL_LAST_ERRNO, &error_number);
  return error_number == EIO;
}

}  // namespace

int check_result(sqlite3* database, int code) {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return code;
  const std::string message = fmt::format("SQLite: {}", sqlite3_errmsg(database));
  // SQLite reports a read that fails with EIO as corruption, although the file can be intact.
  if (code == SQLITE_CORRUPT && has_failed_read(database)) throw StorageError("SQLite: read error");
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
  const int code =
      sqlite3_open_v2(path.c_str(), &handle,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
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
