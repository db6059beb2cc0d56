#include "storage/sqlite_record_store.h"

#include <stdexcept>
#include <string>

#include "jobs/job_record.h"
#include "storage/job_store_file.h"

namespace neroli {
namespace {

using sqlite::Database;
using sqlite::execute_sql;
using sqlite::Row;
using sqlite::Statement;

RecordVersion read_version(const Row& row) {
  return {static_cast<RecordState>(row.get_integer(1)),
          static_cast<std::uint32_t>(row.get_integer(2)),
          static_cast<std::uint64_t>(row.get_integer(3))};
}

class SqliteRecordStore final : public RecordStore {
 public:
  explicit SqliteRecordStore(const std::filesystem::path& path)
      : database_(open_job_store_file(path)),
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
  return std::make_unique<SqliteRecordStore>(path);
}

}  // namespace neroli
