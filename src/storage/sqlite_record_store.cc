#include "storage/sqlite_record_store.h"

#include <sys/stat.h>

#include <functional>
#include <stdexcept>
#include <string>
#include <tuple>

#include "base/errors.h"
#include "jobs/job_record.h"
#include "storage/job_store_file.h"

namespace neroli {
namespace {

using sqlite::Database;
using sqlite::execute_sql;
using sqlite::Row;
using sqlite::Statement;

StoredRecord read_row(const Row& row) {
  return {.id = decode_job_id(row.get_bytes(0)),
          .version = {static_cast<RecordState>(row.get_integer(1)),
                      static_cast<std::uint32_t>(row.get_integer(2)),
                      static_cast<std::uint64_t>(row.get_integer(3))},
          .submitted_at_us = row.get_integer(4),
          .puzzle_hash = static_cast<std::uint64_t>(row.get_integer(5)),
          .bytes = std::string(row.get_bytes(6))};
}

// The inode, size and modification time of the database and its log; zeros for a missing file.
using FileStamps = std::vector<std::tuple<ino_t, off_t, time_t, std::int64_t>>;

FileStamps read_file_stamps(const std::filesystem::path& path) {
  FileStamps stamps;
  for (const char* suffix : {"", "-wal"}) {
    struct stat status{};
    if (stat((path.string() + suffix).c_str(), &status) != 0) status = {};
    stamps.emplace_back(status.st_ino, status.st_size, status.st_mtim.tv_sec,
                        status.st_mtim.tv_nsec);
  }
  return stamps;
}

// The open database and its prepared statements.
struct StoreConnection {
  explicit StoreConnection(const std::filesystem::path& path)
      : database(open_job_store_file(path)),
        // An update keeps the rowid, and so leaves the pages of the ID index unchanged.
        write(database.get(),
              "INSERT INTO jobs VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT (id) DO UPDATE SET "
              "state = ?2, generation = ?3, digest = ?4, submitted_at_us = ?5, puzzle_hash = ?6, "
              "record = ?7"),
        read(database.get(), "SELECT * FROM jobs WHERE id = ?"),
        find(database.get(), "SELECT * FROM jobs WHERE puzzle_hash = ? AND state = 4 LIMIT 1") {}

  Database database;
  Statement write;
  Statement read;
  Statement find;
};

class SqliteRecordStore final : public RecordStore {
 public:
  explicit SqliteRecordStore(std::filesystem::path path) : path_(std::move(path)) {
    open_connection();
  }

  void write_records(const std::vector<StoredRecord>& records) override {
    run_transaction([&] {
      for (const StoredRecord& record : records) {
        get_connection().write.run_query([](const Row&) {}, record.id, record.version.state,
                                         record.version.generation, record.version.digest,
                                         record.submitted_at_us, record.puzzle_hash, record.bytes);
      }
    });
  }

  std::optional<StoredRecord> read_record(const JobId& id) override {
    return query_record(get_connection().read, id);
  }

  std::optional<StoredRecord> find_complete_record(std::uint64_t puzzle_hash) override {
    return query_record(get_connection().find, puzzle_hash);
  }

  void scan_records(const std::function<void(StoredRecord)>& on_record) override {
    Statement(get_database(), "SELECT * FROM jobs").run_query([&](const Row& row) {
      on_record(read_row(row));
    });
  }

  void erase_record(const JobId& id) override {
    run_transaction([&] {
      Statement(get_database(), "DELETE FROM jobs WHERE id = ?").run_query([](const Row&) {}, id);
    });
  }

  std::optional<std::string> read_replica_state() override {
    std::optional<std::string> bytes;
    Statement(get_database(), "SELECT state FROM replica_state").run_query([&](const Row& row) {
      bytes = row.get_bytes(0);
    });
    return bytes;
  }

  void write_replica_state(const std::string& bytes) override {
    run_transaction([&] {
      Statement(get_database(), "REPLACE INTO replica_state VALUES (1, ?)")
          .run_query([](const Row&) {}, bytes);
    });
  }

  void verify_files() override {
    if (read_file_stamps(path_) != file_stamps_) {
      throw CorruptDataError("another program has modified or deleted " + path_.string());
    }
  }

  void reopen_files() override {
    close_connection();
    open_connection();
  }

  void discard_files() override {
    close_connection();
    set_aside_job_store_file(path_);
    open_connection();
  }

 private:
  void open_connection() {
    connection_.emplace(path_);
    file_stamps_ = read_file_stamps(path_);
  }

  // The log's index in memory may not match the files, so closing must not write a checkpoint.
  void close_connection() {
    if (connection_)
      sqlite3_db_config(get_database(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    connection_.reset();
  }

  StoreConnection& get_connection() {
    if (!connection_) throw StorageError("cannot reopen job store " + path_.string());
    return *connection_;
  }

  sqlite3* get_database() { return get_connection().database.get(); }

  void run_transaction(const std::function<void()>& write_rows) {
    try {
      execute_sql(get_database(), "BEGIN");
      write_rows();
      execute_sql(get_database(), "COMMIT");
    } catch (const std::runtime_error&) {
      // Fails harmlessly if SQLite has rolled the transaction back by itself.
      sqlite3_exec(get_database(), "ROLLBACK", nullptr, nullptr, nullptr);
      file_stamps_ = read_file_stamps(path_);
      throw;
    }
    file_stamps_ = read_file_stamps(path_);
  }

  template <typename Parameter>
  static std::optional<StoredRecord> query_record(Statement& statement,
                                                  const Parameter& parameter) {
    std::optional<StoredRecord> record;
    statement.run_query([&](const Row& row) { record = read_row(row); }, parameter);
    return record;
  }

  std::filesystem::path path_;
  std::optional<StoreConnection> connection_;  // Absent after a failure to reopen the files.
  FileStamps file_stamps_;                     // After this object's last write.
};

}  // namespace

std::unique_ptr<RecordStore> open_sqlite_record_store(const std::filesystem::path& path) {
  return std::make_unique<SqliteRecordStore>(path);
}

}  // namespace neroli
