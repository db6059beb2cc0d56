#include "storage/sqlite_record_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include <string>
#include <string_view>
#include <system_error>

#include "base/errors.h"
#include "jobs/job_record.h"

namespace neroli {
namespace {

constexpr std::int64_t kApplicationId = 0x6e726c69;  // "nrli"
constexpr std::int64_t kFormatVersion = 1;

constexpr const char* kSchema = R"sql(
  CREATE TABLE jobs (
    id BLOB NOT NULL UNIQUE,
    state INTEGER NOT NULL,
    generation INTEGER NOT NULL,
    digest INTEGER NOT NULL,
    submitted_at_us INTEGER NOT NULL,
    puzzle_hash INTEGER NOT NULL,
    record BLOB NOT NULL
  ) STRICT;
  CREATE INDEX jobs_by_time ON jobs (submitted_at_us, id, state, generation, digest);
  CREATE INDEX complete_jobs_by_puzzle ON jobs (puzzle_hash) WHERE state = 4;
)sql";
static_assert(static_cast<int>(RecordState::kComplete) == 4);

// Throws the exception that matches `code` unless it reports success.
int check_result(sqlite3* database, int code) {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return code;
  const std::string message = fmt::format("SQLite: {}", sqlite3_errmsg(database));
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB) throw CorruptDataError(message);
  if (code == SQLITE_FULL) throw DiskFullError(message);
  throw StorageError(message);
}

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
    check_result(database, sqlite3_prepare_v2(database, sql.c_str(), -1, &statement, nullptr));
    statement_.reset(statement);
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

void execute_sql(sqlite3* database, const std::string& sql) {
  check_result(database, sqlite3_exec(database, sql.c_str(), nullptr, nullptr, nullptr));
}

std::string query_value(sqlite3* database, const std::string& sql) {
  std::string value;
  Statement(database, sql).run_query([&](const Row& row) { value = row.get_bytes(0); });
  return value;
}

Database open_database(const std::filesystem::path& path) {
  sqlite3* handle = nullptr;
  const int code =
      sqlite3_open_v2(path.c_str(), &handle, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, nullptr);
  Database database(handle, sqlite3_close);
  check_result(handle, code);
  execute_sql(handle,
              "PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL;"
              "PRAGMA journal_mode = WAL; BEGIN EXCLUSIVE");
  const std::string application_id = query_value(handle, "PRAGMA application_id");
  const std::string version = query_value(handle, "PRAGMA user_version");
  if (query_value(handle, "SELECT count(*) FROM sqlite_schema") == "0") {
    execute_sql(handle,
                fmt::format("{} PRAGMA application_id = {}; PRAGMA user_version = {}; COMMIT",
                            kSchema, kApplicationId, kFormatVersion));
    return database;
  }
  if (application_id != std::to_string(kApplicationId)) {
    throw StorageError(fmt::format("application_id={} is not that of a job store", application_id));
  }
  if (version != std::to_string(kFormatVersion)) {
    throw StorageError(
        fmt::format("format version {} is not the supported version {}", version, kFormatVersion));
  }
  if (const std::string report = query_value(handle, "PRAGMA integrity_check(1)"); report != "ok") {
    throw CorruptDataError(report);
  }
  // A crash can leave a transaction that is readable but not synced. A checkpoint syncs the log.
  execute_sql(handle, "COMMIT; PRAGMA wal_checkpoint");
  return database;
}

RecordVersion read_version(const Row& row) {
  return {static_cast<RecordState>(row.get_integer(1)),
          static_cast<std::uint32_t>(row.get_integer(2)),
          static_cast<std::uint64_t>(row.get_integer(3))};
}

class SqliteRecordStore final : public RecordStore {
 public:
  explicit SqliteRecordStore(const std::filesystem::path& path)
      : database_(open_database(path)),
        // An update keeps the rowid, and so leaves the pages of the ID index unchanged.
        write_(
            database_.get(),
            "INSERT INTO jobs VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT (id) DO UPDATE SET "
            "state = ?2, generation = ?3, digest = ?4, submitted_at_us = ?5, puzzle_hash = ?6, "
            "record = ?7"),
        read_(database_.get(), "SELECT * FROM jobs WHERE id = ?"),
        find_(database_.get(), "SELECT * FROM jobs WHERE puzzle_hash = ? AND state = 4 LIMIT 1"),
        list_keys_(database_.get(),
                   "SELECT submitted_at_us, id FROM jobs WHERE (submitted_at_us, id) < (?, ?) "
                   "ORDER BY submitted_at_us DESC, id DESC LIMIT ?") {}

  void write_records(const std::vector<StoredRecord>& records) override {
    try {
      execute_sql(database_.get(), "BEGIN");
      for (const StoredRecord& record : records) {
        write_.run_query([](const Row&) {}, record.id, record.version.state,
                         record.version.generation, record.version.digest, record.submitted_at_us,
                         record.puzzle_hash, record.bytes);
      }
      execute_sql(database_.get(), "COMMIT");
    } catch (const std::runtime_error&) {
      // Fails harmlessly if SQLite has rolled the transaction back by itself.
      sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
      throw;
    }
  }

  std::optional<StoredRecord> read_record(const JobId& id) override {
    return query_record(read_, id);
  }

  std::optional<StoredRecord> find_complete_record(std::uint64_t puzzle_hash) override {
    return query_record(find_, puzzle_hash);
  }

  std::vector<std::pair<JobId, RecordVersion>> list_versions() override {
    std::vector<std::pair<JobId, RecordVersion>> versions;
    Statement(database_.get(), "SELECT id, state, generation, digest FROM jobs")
        .run_query([&](const Row& row) {
          versions.emplace_back(decode_job_id(row.get_bytes(0)), read_version(row));
        });
    return versions;
  }

  std::vector<ListKey> list_keys_before(const ListKey& bound, std::size_t max_count) override {
    std::vector<ListKey> keys;
    list_keys_.run_query(
        [&](const Row& row) {
          keys.push_back({row.get_integer(0), decode_job_id(row.get_bytes(1))});
        },
        bound.submitted_at_us, bound.id, max_count);
    return keys;
  }

 private:
  template <typename Parameter>
  static std::optional<StoredRecord> query_record(Statement& statement,
                                                  const Parameter& parameter) {
    std::optional<StoredRecord> record;
    statement.run_query(
        [&](const Row& row) {
          record = {decode_job_id(row.get_bytes(0)), read_version(row), row.get_integer(4),
                    static_cast<std::uint64_t>(row.get_integer(5)), std::string(row.get_bytes(6))};
        },
        parameter);
    return record;
  }

  Database database_;
  Statement write_;
  Statement read_;
  Statement find_;
  Statement list_keys_;
};

}  // namespace

std::unique_ptr<RecordStore> open_sqlite_record_store(const std::filesystem::path& path) {
  try {
    try {
      return std::make_unique<SqliteRecordStore>(path);
    } catch (const CorruptDataError& error) {
      spdlog::error("job store {} is corrupt and is renamed to *.corrupt: {}", path.string(),
                    error.what());
      const std::string log_path = path.string() + "-wal";
      if (std::filesystem::exists(log_path)) {
        std::filesystem::rename(log_path, path.string() + ".corrupt-wal");
      }
      std::filesystem::rename(path, path.string() + ".corrupt");
      return std::make_unique<SqliteRecordStore>(path);
    }
  } catch (const std::runtime_error& error) {
    throw StorageError(fmt::format("cannot open job store {}: {}", path.string(), error.what()));
  }
}

}  // namespace neroli
