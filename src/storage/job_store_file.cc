#include "storage/job_store_file.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <string>
#include <vector>

#include <boost/container_hash/hash.hpp>
#include <tuple>

#include "base/errors.h"
#include "jobs/record_store.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

constexpr std::int64_t kApplicationId = 0x6e726c69;  // "nrli"

// Element v converts format version v to v + 1; version 0 is the empty database. Never edit a
// released element: its text identifies the stores of its version.
constexpr std::array kMigrations = {R"sql(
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
                                    "CREATE TABLE format_version_3 (unused ANY) STRICT;"};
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

// The header and the schema each identify the format, and damage makes them disagree. If neither
// is known, the file is intact but not this program's, and it must stay.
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
    throw StorageError(fmt::format("application_id={} is not that of a job store", application_id));
  }
  if (!is_schema_known && version > kFormatVersion) {
    throw StorageError(fmt::format("format version {} is later than the supported version {}",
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

struct VerifiedStore {
  sqlite::Database database{nullptr, sqlite3_close};
  std::int64_t format_version = 0;
};

VerifiedStore open_verified_store(const std::filesystem::path& path) {
  VerifiedStore store{sqlite::open_database(path)};
  sqlite3* const database = store.database.get();
  // SQLite has not read the header yet, so only the file's mode or its mount can cause this.
  if (sqlite3_db_readonly(database, "main") != 0) throw StorageError("the file is not writable");
  sqlite::execute_sql(database, "PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL");
  store.format_version = identify_format_version(database);
  if (sqlite3_db_readonly(database, "main") != 0) {
    throw CorruptDataError("the header has an unknown write version");
  }
  sqlite::execute_sql(database, "PRAGMA journal_mode = WAL; BEGIN EXCLUSIVE");
  if (store.format_version > 0) verify_structure(database);
  return store;
}

// Commits the transaction that open_verified_store has begun.
void migrate_store(const VerifiedStore& store) {
  sqlite3* const database = store.database.get();
  for (std::int64_t version = store.format_version; version < kFormatVersion; ++version) {
    sqlite::execute_sql(database,
                        fmt::format("{} PRAGMA application_id = {}; PRAGMA user_version = {}",
                                    kMigrations.at(version), kApplicationId, version + 1));
  }
  sqlite::execute_sql(database, "COMMIT");
  // A crash can leave a transaction that is readable but not synced. A checkpoint syncs the log.
  if (store.format_version > 0) sqlite::execute_sql(database, "PRAGMA wal_checkpoint");
}

}  // namespace

sqlite::Database open_job_store_file(const std::filesystem::path& path) {
  try {
    VerifiedStore store;
    try {
      store = open_verified_store(path);
    } catch (const CorruptDataError& error) {
      spdlog::error("job store {} is corrupt and is renamed to *.corrupt: {}", path.string(),
                    error.what());
      set_aside_job_store_file(path);
      store = open_verified_store(path);
    }
    migrate_store(store);
    return std::move(store.database);
  } catch (const std::runtime_error& error) {
    throw StorageError(fmt::format("cannot open job store {}: {}", path.string(), error.what()));
  }
}

void set_aside_job_store_file(const std::filesystem::path& path) {
  for (const char* suffix : {"-wal", ""}) {
    const std::string source = path.string() + suffix;
    const std::string destination = path.string() + ".corrupt" + suffix;
    if (std::rename(source.c_str(), destination.c_str()) != 0 && errno != ENOENT) {
      throw_storage_error("rename", source, errno);
    }
  }
}

}  // namespace neroli
