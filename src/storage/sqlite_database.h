#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

// Ownership and exceptions for SQLite's C interface. Everything here throws like check_result.
namespace neroli::sqlite {

// Returns `code` if it reports success and no read has failed. Otherwise throws CorruptDataError if
// the cause is the file's contents, and DiskFullError or StorageError if it is the environment.
int check_result(sqlite3* database, int code);

// The current row of a statement.
class Row {
 public:
  explicit Row(sqlite3_stmt* statement) : statement_(statement) {}

  [[nodiscard]] std::int64_t get_integer(int column) const {
    return sqlite3_column_int64(statement_, column);
  }
  [[nodiscard]] std::string_view get_bytes(int column) const {
    const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_, column));
    return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
  }

 private:
  sqlite3_stmt* statement_;
};

class Statement {
 public:
  Statement(sqlite3* database, const std::string& sql) : database_(database) {
    sqlite3_stmt* statement = nullptr;
    const int code = sqlite3_prepare_v2(database, sql.c_str(), -1, &statement, nullptr);
    statement_.reset(statement);
    check_result(database, code);
  }

  // Calls `on_row` for each result row. SQLite reads the parameters only during this call.
  template <typename OnRow, typename... Parameters>
  void run_query(OnRow on_row, const Parameters&... parameters) {
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> reset_guard(statement_.get(),
                                                                              sqlite3_reset);
    [[maybe_unused]] int index = 0;
    (check_result(database_, bind_parameter(++index, parameters)), ...);
    while (check_result(database_, sqlite3_step(statement_.get())) == SQLITE_ROW) {
      on_row(Row(statement_.get()));
    }
  }

 private:
  template <typename Value>
  int bind_parameter(int index, const Value& value) {
    if constexpr (std::is_scalar_v<Value>) {
      return sqlite3_bind_int64(statement_.get(), index, static_cast<std::int64_t>(value));
    } else {
      return sqlite3_bind_blob64(statement_.get(), index, value.data(), value.size(),
                                 SQLITE_STATIC);
    }
  }

  sqlite3* database_;
  std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> statement_{nullptr, sqlite3_finalize};
};

using Database = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;

// Opens or creates a database for one thread at a time.
Database open_database(const std::filesystem::path& path);

// Runs any number of statements.
void execute_sql(sqlite3* database, const std::string& sql);

// Returns the first column of all result rows, concatenated.
std::string query_text(sqlite3* database, const std::string& sql);

}  // namespace neroli::sqlite
