#include "storage/job_store_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include <boost/container_hash/hash.hpp>
#include <boost/endian/conversion.hpp>
#include <tuple>

#include "base/errors.h"
#include "jobs/record_store.h"
#include "storage/file_descriptor.h"
#include "storage/job_table.h"
#include "storage/record_salvage.h"
#include "storage/sqlite_log.h"
#include "storage/store_metadata.h"

namespace neroli {
namespace {

constexpr std::int64_t kApplicationId = 0x6e726c69;  // "nrli"

// Element v converts format version v to v + 1; version 0 is the empty database. Never edit a
// released element: its text identifies the stores of its version, so each must change the schema.
constexpr std::array kMigrations = {
    R"sql(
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
)sql",
    R"sql(
  CREATE TABLE replica_state (id INTEGER PRIMARY KEY CHECK (id = 1), state BLOB NOT NULL) STRICT;
  DROP INDEX jobs_by_time;
)sql",
    // Version 2 would take the puzzle_hash of a reusable result for
    // corrupt. It refuses a store only if the schema is unknown.
    "CREATE TABLE format_version_3 (unused ANY) STRICT;",
    // Version 3 would take a claim record for corrupt.
    "CREATE TABLE format_version_4 (unused ANY) STRICT;",
    // Version 4 would take a tombstone, or the puzzle_hash of a record with an owner, for corrupt.
    "CREATE TABLE format_version_5 (unused ANY) STRICT;",
    // Version 5 would ignore the claim_version of a record.
    "CREATE TABLE format_version_6 (unused ANY) STRICT;"};
static_assert(static_cast<int>(RecordState::kComplete) == 4);
constexpr std::int64_t kFormatVersion = std::ssize(kMigrations);

std::string read_schema(sqlite3* database) {
  return sqlite::query_text(
      database,
      "SELECT type || name || tbl_name || ifnull(sql, '') FROM sqlite_schema ORDER BY name");
}

// Indexed by format version.
std::vector<std::string> list_known_schemas() {
  const sqlite::Database database = sqlite::open_database(":memory:");
  std::vector<std::string> schemas{read_schema(database.get())};
  for (const char* migration : kMigrations) {
    sqlite::execute_sql(database.get(), migration);
    schemas.push_back(read_schema(database.get()));
  }
  return schemas;
}

// The header and the schema each identify the format, and damage makes them disagree. A later
// version has an unknown schema; the next one is refused even without that.
std::int64_t identify_format_version(sqlite3* database) {
  const std::int64_t application_id =
      std::stoll(sqlite::query_text(database, "PRAGMA application_id"));
  const std::int64_t version = std::stoll(sqlite::query_text(database, "PRAGMA user_version"));
  const std::string schema = read_schema(database);
  if (application_id == 0 && version == 0 && schema.empty()) return 0;

  static const std::vector<std::string> kSchemas = list_known_schemas();
  const std::int64_t schema_version = std::ranges::find(kSchemas, schema) - kSchemas.begin();
  const bool is_schema_known = schema_version <= kFormatVersion;
  if (is_schema_known && application_id == kApplicationId && version == schema_version) {
    return version;
  }
  if (!is_schema_known && application_id != kApplicationId) {
    throw UnknownStoreFormatError(
        fmt::format("application_id={} is not that of a job store", application_id));
  }
  if (application_id == kApplicationId && version > kFormatVersion &&
      (!is_schema_known || version == kFormatVersion + 1)) {
    throw UnknownStoreFormatError(fmt::format(
        "format version {} is later than the supported version {}; run a later release or, if "
        "none has written this store, move it away so that the node fetches the jobs from the "
        "others",
        version, kFormatVersion));
  }
  throw CorruptDataError(fmt::format(
      "application_id={} and user_version={} do not match the schema", application_id, version));
}

// Returns a checksum of the (row ID, value) rows of `sql` that does not depend on their order.
std::size_t compute_row_checksum(sqlite3* database, const std::string& sql) {
  std::size_t checksum = 0;
  sqlite::Statement(database, sql).run_query([&](const sqlite::Row& row) {
    std::size_t hash = std::hash<std::string_view>()(row.get_bytes(1));
    boost::hash_combine(hash, row.get_integer(0));
    checksum += hash;
  });
  return checksum;
}

// Checks what PRAGMA integrity_check does, without its random index lookup for every row.
void verify_structure(sqlite3* database) {
  const std::string report = sqlite::query_text(database, "PRAGMA quick_check(1)");
  if (report != "ok") throw CorruptDataError(report);
  for (const auto& [index, column, condition] :
       {std::tuple("sqlite_autoindex_jobs_1", "id", "id >= x''"),
        std::tuple("complete_jobs_by_puzzle", "puzzle_hash", "state = 4")}) {
    const std::string selection = fmt::format("SELECT rowid, {} FROM jobs", column);
    if (compute_row_checksum(
            database, fmt::format("{} INDEXED BY {} WHERE {}", selection, index, condition)) !=
        compute_row_checksum(database,
                             fmt::format("{} NOT INDEXED WHERE {}", selection, condition))) {
      throw CorruptDataError(fmt::format("index {} does not match its table", index));
    }
  }
}

// A store that has lost a suffix of its log, or the whole log, is still a valid database.
void verify_last_write(sqlite3* database, const StoreMetadata& metadata) {
  if (JobTable(database).read_version(metadata.last_written_id) < metadata.last_written_version) {
    throw CorruptDataError("the last record that was written is missing");
  }
}

// Returns 0 if `path` is absent.
std::uintmax_t read_file_size(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (!error) return size;
  if (error != std::errc::no_such_file_or_directory) {
    throw_storage_error("stat", path, error.value());
  }
  return 0;
}

// A store never shrinks, so a log with a lower page count belongs to another database. Its
// checkpoint would truncate this one.
void verify_log_page_count(sqlite3* database, const std::filesystem::path& path) {
  const std::uintmax_t page_count = std::stoull(sqlite::query_text(database, "PRAGMA page_count"));
  if (read_file_size(sqlite::get_log_path(path)) > 0 &&
      read_file_size(path) > page_count * sqlite::kPageSize) {
    throw CorruptDataError(
        fmt::format("the database exceeds page_count={} of its log", page_count));
  }
}

using JobVersions = std::vector<std::pair<JobId, RecordVersion>>;

// Precondition: the database is closed, because closing a descriptor releases SQLite's lock.
JobVersions list_overwritten_versions(const std::filesystem::path& path) {
  StoreFiles files = open_store_files(path);
  JobVersions versions;
  find_overwritten_records(
      files, [&](const StoredRecord& record) { versions.emplace_back(record.id, record.version); });
  return versions;
}

// The log of another database can replace every page, and the result is then a valid store.
void verify_overwritten_versions(sqlite3* database, const JobVersions& versions) {
  if (versions.empty()) return;
  JobTable table(database);
  for (const auto& [id, version] : versions) {
    if (table.read_version(id) < version)
      throw CorruptDataError("the log would discard a record of the database");
  }
}

// SQLite would take such a database for a new one, and delete its log.
void verify_absent_database(const std::filesystem::path& path, bool had_records) {
  if (read_file_size(path) == 0 &&
      (had_records || read_file_size(sqlite::get_log_path(path)) > 0)) {
    throw CorruptDataError("the database is empty or missing");
  }
}

}  // namespace

std::uint32_t read_header_version(const std::filesystem::path& path) {
  constexpr std::uint64_t kUserVersionOffset = 60;
  if (read_file_size(path) < sqlite::kPageSize) return 0;
  const std::string bytes = FileDescriptor(path, O_RDONLY).read_bytes(kUserVersionOffset, 4);
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
}

sqlite::Database open_job_store_file(const std::filesystem::path& path) {
  const StoreMetadata metadata = read_store_metadata(path).value_or(StoreMetadata{});
  const bool had_records = metadata.last_written_version != RecordVersion{};
  verify_absent_database(path, had_records);
  const JobVersions overwritten_versions = list_overwritten_versions(path);
  sqlite::Database connection = sqlite::open_database(path);
  sqlite3* const database = connection.get();
  // A checkpoint would destroy the evidence in damaged files.
  sqlite3_db_config(database, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  // SQLite has not read the header yet, so only the file's mode or its mount can cause this.
  if (sqlite3_db_readonly(database, "main") != 0) throw StorageError("the file is not writable");
  sqlite::execute_sql(database,
                      fmt::format("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = {}",
                                  is_durability_enabled() ? "FULL" : "OFF"));
  sqlite::execute_sql(database, "PRAGMA secure_delete = ON");
  const std::int64_t format_version = identify_format_version(database);
  if (sqlite3_db_readonly(database, "main") != 0) {
    throw CorruptDataError("the header has an unknown write version");
  }
  if (format_version == 0 && had_records) throw CorruptDataError("the database has no table");
  sqlite::execute_sql(
      database, fmt::format("PRAGMA page_size = {}; PRAGMA journal_mode = WAL; BEGIN EXCLUSIVE",
                            sqlite::kPageSize));
  if (sqlite::query_text(database, "PRAGMA page_size") != std::to_string(sqlite::kPageSize)) {
    throw UnknownStoreFormatError(fmt::format("page_size is not {}", sqlite::kPageSize));
  }
  if (format_version > 0) verify_structure(database);
  verify_log_page_count(database, path);
  verify_overwritten_versions(database, overwritten_versions);
  if (had_records) verify_last_write(database, metadata);
  for (std::int64_t version = format_version; version < kFormatVersion; ++version) {
    sqlite::execute_sql(database,
                        fmt::format("{} PRAGMA application_id = {}; PRAGMA user_version = {}",
                                    kMigrations.at(version), kApplicationId, version + 1));
  }
  // A crash can leave a transaction that is readable but not synced. A checkpoint syncs it.
  sqlite::execute_sql(database, "COMMIT; PRAGMA wal_checkpoint(TRUNCATE)");
  return connection;
}

}  // namespace neroli
