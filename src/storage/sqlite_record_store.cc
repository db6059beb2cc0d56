#include "storage/sqlite_record_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <map>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "storage/job_store_file.h"
#include "storage/job_store_repair.h"
#include "storage/job_table.h"
#include "storage/sqlite_log.h"
#include "storage/store_file_monitor.h"
#include "storage/store_location.h"
#include "storage/store_metadata.h"
#include "storage/store_writers.h"

namespace neroli {
namespace {

// Follows the symbolic links of the last component of `path`, whose target may be absent. SQLite
// keeps the log beside that target. Appends each link to `link_paths`, unless that is null.
std::filesystem::path resolve_database_path(
    std::filesystem::path path, std::vector<std::filesystem::path>* link_paths = nullptr) {
  constexpr int kMaxLinkCount = 40;  // That of Linux.
  for (int link_count = 0; link_count <= kMaxLinkCount; ++link_count) {
    std::error_code error;
    const std::filesystem::path target_path = std::filesystem::read_symlink(path, error);
    if (error == std::errc::invalid_argument || error == std::errc::no_such_file_or_directory ||
        error == std::errc::not_a_directory) {
      return path;
    }
    if (error) throw_storage_error("stat", path, error.value());
    if (link_paths != nullptr) link_paths->push_back(path);
    path = path.parent_path() / target_path;
  }
  throw_storage_error("stat", path, ELOOP);
}

// Returns the symbolic links from `path` to its database that have a nonempty log of their own,
// which SQLite ignores. Moving a database that was not closed leaves such a log.
std::vector<std::filesystem::path> list_links_with_logs(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> link_paths;
  const auto target_log_path = sqlite::get_log_path(resolve_database_path(path, &link_paths));
  std::erase_if(link_paths, [&](const std::filesystem::path& link_path) {
    const std::filesystem::path log_path = sqlite::get_log_path(link_path);
    std::error_code error;
    return StoreFileMonitor::read_stamp(log_path).size == 0 ||
           std::filesystem::equivalent(log_path, target_log_path, error);
  });
  return link_paths;
}

// The logs that moves of a database have left behind.
struct OrphanedLogs {
  // Precondition: the database at `path` is closed.
  void add_log(const std::filesystem::path& path, const std::filesystem::path& previous_path) {
    StoreFiles files = open_store_files(path, previous_path);
    if (!files.log) return;
    find_logged_records(files, [&](const StoredRecord& record) { add_record(record); });
    previous_paths.push_back(previous_path);
  }

  // Adds the database at `previous_path` with its log. It reads all that a salvage would.
  void add_store(const std::filesystem::path& previous_path) {
    StoreFiles files = open_store_files(previous_path);
    find_intact_records(files, [&](const StoredRecord& record) { add_record(record); });
    previous_paths.push_back(previous_path);
  }

  void add_record(const StoredRecord& record) {
    versions[record.id] = std::max(versions[record.id], record.version);
  }

  std::vector<std::filesystem::path> previous_paths;  // Of the database.
  std::map<JobId, RecordVersion> versions;            // The highest of each job in the logs.
  bool has_unreadable_target = false;                 // The link's previous target is omitted.
};

// Records that the current files are the node's own.
void adopt_store_files(const std::filesystem::path& path) {
  renew_store_origin(path);
  write_store_metadata(path, {read_file_identity(path)}, /*syncs_directory=*/true);
}

// The open database. Its constructor throws like open_job_store_file.
struct StoreConnection {
  explicit StoreConnection(const std::filesystem::path& path)
      : database(open_job_store_file(path,
                                     [&path] {
                                       // Only the earlier formats have no metadata.
                                       if (!read_store_metadata(path)) adopt_store_files(path);
                                     })),
        table(database.get()),
        monitor(database.get(), path),
        metadata{read_file_identity(path)} {
    const std::optional<StoreMetadata> stored_metadata = read_store_metadata(path);
    if (stored_metadata && stored_metadata->database_identity == metadata.database_identity &&
        has_valid_store_origin(path)) {
      metadata = *stored_metadata;
      return;
    }
    // A salvaged store has no replica state to lose.
    if (table.read_replica_state() != "") {
      spdlog::warn("job store {} is a copy, so it may lack jobs until it has caught up",
                   path.string());
      monitor.run_transaction([&] { table.write_replica_state(""); });
    }
    adopt_store_files(path);
    is_origin_verifiable = has_valid_store_origin(path);
  }

  sqlite::Database database;
  JobTable table;
  StoreFileMonitor monitor;
  StoreMetadata metadata;
  bool is_origin_verifiable = true;  // False if the file system does not keep a file's identity.
};

class SqliteRecordStore final : public RecordStore {
 public:
  SqliteRecordStore(std::filesystem::path path, std::function<void()> restore_directory,
                    std::function<void()> on_first_record, std::function<void()> on_written)
      : configured_path_(std::move(path)),
        path_(resolve_database_path(configured_path_)),
        restore_directory_(std::move(restore_directory)),
        on_first_record_(std::move(on_first_record)),
        on_written_(std::move(on_written)) {
    open_connection(/*was_opened=*/false);
  }

  ~SqliteRecordStore() override {
    if (!connection_) return;
    try {
      connection_->monitor.prepare_close();
    } catch (const std::runtime_error& error) {
      spdlog::error("job store {} is not closed cleanly: {}", path_.string(), error.what());
    }
  }

  void write_records(const std::vector<StoredRecord>& records) override {
    if (records.empty()) return;
    report_first_record();
    StoreConnection& connection = get_connection();
    run_transaction([&] {
      for (const StoredRecord& record : records) connection.table.write_record(record);
    });
    connection.metadata = {connection.metadata.database_identity, records.back().id,
                           records.back().version};
    write_store_metadata(path_, connection.metadata, /*syncs_directory=*/false);
    if (on_written_) on_written_();
  }

  std::optional<StoredRecord> read_record(const JobId& id) override {
    return get_connection().table.read_record(id);
  }

  std::optional<StoredRecord> find_complete_record(std::uint64_t puzzle_hash) override {
    return get_connection().table.find_complete_record(puzzle_hash);
  }

  void scan_records(const std::function<void(StoredRecord)>& on_record) override {
    get_connection().table.scan_records([&](StoredRecord record) {
      report_first_record();
      on_record(std::move(record));
    });
  }

  void erase_record(const JobId& id) override {
    StoreConnection& connection = get_connection();
    connection.metadata = {connection.metadata.database_identity};
    write_store_metadata(path_, connection.metadata, /*syncs_directory=*/false);
    run_transaction([&] { connection.table.erase_record(id); });
  }

  std::optional<std::string> read_replica_state() override {
    return get_connection().table.read_replica_state();
  }

  void write_replica_state(const std::string& bytes) override {
    StoreConnection& connection = get_connection();
    run_transaction([&] { connection.table.write_replica_state(bytes); });
  }

  void verify_files() override {
    const StoreConnection& connection = get_connection();
    verify_database_path();
    connection.monitor.verify_stamps();
    if (connection.is_origin_verifiable && !has_valid_store_origin(path_) &&
        has_file(get_origin_path(path_))) {
      throw CorruptDataError("another program has modified " + get_origin_path(path_).string());
    }
  }

  void scrub_files() override {
    StoreConnection& connection = get_connection();
    connection.monitor.scrub_files();
    const bool has_origin = has_file(get_origin_path(path_));
    const std::optional<StoreMetadata> metadata = read_store_metadata(path_);
    // It can be the first file of a copy of another store.
    if (metadata && metadata->database_identity != connection.metadata.database_identity) {
      throw CorruptDataError("another program has replaced " + get_metadata_path(path_).string());
    }
    if (!has_recorded_location()) try_record_location();
    if (has_origin && metadata) return;
    // While the database and its log are unchanged, the store is known not to be a copy.
    verify_files();
    spdlog::warn("a metadata file of job store {} was deleted or damaged, and is written again",
                 path_.string());
    if (!has_origin) renew_store_origin(path_);
    write_store_metadata(path_, connection.metadata, /*syncs_directory=*/true);
  }

  void reopen_files() override {
    path_ = resolve_database_path(configured_path_);
    if (connection_) {
      database_identity_ = connection_->metadata.database_identity;
      unlinked_files_ = connection_->monitor.take_unlinked_files(path_);
    }
    connection_.reset();
    restore_directory_();
    open_connection(/*was_opened=*/true);
  }

  void salvage_files() override {
    connection_.reset();
    const std::vector<std::filesystem::path> previous_paths = read_orphaned_logs().previous_paths;
    try {
      salvage_job_store(path_, unlinked_files_, previous_paths);
    } catch (const DiskFullError& error) {
      if (relink_deleted_files(path_, unlinked_files_)) {
        spdlog::error("{}; the deleted files were written back instead", error.what());
      } else {
        if (!has_unlinked_database()) throw;
        // An unlinked file occupies its blocks until it is closed.
        spdlog::error("{}; the deleted files are closed to free their disk space", error.what());
        unlinked_files_ = {};
        salvage_job_store(path_, unlinked_files_, previous_paths);
      }
    }
    unlinked_files_ = {};
    open_database();
  }

  bool has_corrupt_files() override { return has_corrupt_job_store(path_); }

 private:
  void report_first_record() {
    if (on_first_record_) std::exchange(on_first_record_, nullptr)();
  }

  [[nodiscard]] bool has_unlinked_database() const {
    return unlinked_files_.database &&
           (!has_file(path_) || read_file_identity(path_) != database_identity_);
  }

  void verify_database_path() const {
    if (resolve_database_path(configured_path_) != path_) {
      throw CorruptDataError("another program has changed the symbolic link " +
                             configured_path_.string());
    }
  }

  // The new origin invalidates every backup that lacks the transaction.
  void run_transaction(const std::function<void()>& write_rows) {
    get_connection().monitor.run_transaction(write_rows);
    verify_database_path();
    renew_store_origin(path_);
  }

  // Returns std::nullopt unless the store is behind a symbolic link.
  std::optional<StoreLocation> get_location() {
    if (path_ == configured_path_) return std::nullopt;
    // A relative target stays relative, so that the link's directory can be renamed.
    std::vector<std::filesystem::path> link_paths;
    std::filesystem::path path;
    resolve_database_path(configured_path_, &link_paths);
    for (const std::filesystem::path& link_path : link_paths) {
      std::error_code error;
      path = path.parent_path() / read_symlink(link_path, error);
    }
    verify_database_path();
    return StoreLocation{get_connection().metadata.database_identity, path};
  }

  bool has_recorded_location() { return read_store_location(configured_path_) == get_location(); }

  // The link's volume can be full while the target's is not. scrub_files retries a failed write.
  void try_record_location() {
    try {
      write_store_location(configured_path_, get_location());
      has_location_error_ = false;
    } catch (const StorageError& error) {
      // An outdated location would let the previous target keep its mark.
      write_store_location(configured_path_, std::nullopt);
      if (std::exchange(has_location_error_, true)) return;
      spdlog::warn("cannot record the location of job store {}: {}", path_.string(), error.what());
    }
  }

  // Precondition: the database is closed.
  [[nodiscard]] OrphanedLogs read_orphaned_logs() const {
    OrphanedLogs logs;
    for (const std::filesystem::path& link_path : list_links_with_logs(configured_path_)) {
      verify_no_store_writer(link_path, /*min_idle_time=*/{});
      logs.add_log(path_, link_path);
    }
    const std::optional<StoreLocation> location = read_store_location(configured_path_);
    if (!location) return logs;
    const std::filesystem::path previous_path = configured_path_.parent_path() / location->path;
    try {
      std::error_code error;
      if (previous_path != path_ &&
          !equivalent(sqlite::get_log_path(previous_path), sqlite::get_log_path(path_), error) &&
          !has_other_store(previous_path, location->database_identity)) {
        // A location that was copied with another node's store names that node's database.
        if (is_store_locked(previous_path))
          throw StorageError("another node or program has locked " + previous_path.string());
        OrphanedLogs extended_logs = logs;  // A read error leaves `logs` unchanged.
        if (has_file(previous_path)) {
          extended_logs.add_store(previous_path);
        } else {
          extended_logs.add_log(path_, previous_path);
        }
        return extended_logs;
      }
    } catch (const StorageError& error) {
      // The database may have been moved because that disk has failed.
      spdlog::error("job store {} may lack the records of its previous target: {}", path_.string(),
                    error.what());
      logs.has_unreadable_target = true;
    }
    return logs;
  }

  // Opens the connection and records its location before any write is acknowledged. Throws like
  // open_job_store_file, and CorruptDataError if the store lacks a record of `logs`.
  void open_database(const OrphanedLogs& logs = {}) {
    // The earlier formats have neither metadata nor a location.
    const bool had_metadata = has_file(get_metadata_path(path_));
    try {
      JobTable& table = connection_.emplace(path_).table;
      for (const auto& [id, version] : logs.versions) {
        if (table.read_version(id) < version)
          throw CorruptDataError("it lacks a record of the files at its previous path");
      }
      const std::vector<std::filesystem::path> link_paths = list_links_with_logs(configured_path_);
      const bool has_moved = !has_recorded_location();
      // The metadata here can date from an earlier use of this path, and then shows no later write.
      if ((!link_paths.empty() || (has_moved && had_metadata)) &&
          table.read_replica_state() != "") {
        spdlog::warn("job store {} was moved, so it may lack jobs until it has caught up",
                     path_.string());
        write_replica_state("");
      }
      for (const std::filesystem::path& link_path : link_paths) rename_corrupt_link_log(link_path);
      if (has_moved) try_record_location();
    } catch (const std::runtime_error&) {
      connection_.reset();
      throw;
    }
  }

  void open_connection(bool was_opened) {
    const auto format_failure = [&](const std::exception& error) {
      return fmt::format("cannot open job store {}: {}", path_.string(), error.what());
    };
    try {
      // At a start, a recent modification is usually that of the node's previous process.
      verify_no_store_writer(path_, /*min_idle_time=*/std::chrono::seconds(was_opened ? 5 : 0));
      finish_job_store_salvage(path_);
      if (unlinked_files_.database || (was_opened && !has_file(path_)))
        throw CorruptDataError("a file was deleted or replaced");
      const std::vector<std::filesystem::path> link_paths = list_links_with_logs(configured_path_);
      // The target's volume may not be mounted yet.
      if (!link_paths.empty() && !has_file(path_)) {
        throw StorageError(
            fmt::format("the database of the log {} is missing; restore it, or move that log away",
                        sqlite::get_log_path(link_paths.front()).string()));
      }
      if (path_ != configured_path_ && !has_file(absolute(path_).parent_path())) {
        throw StorageError(
            "its directory is missing; mount its volume, or create it if it is lost");
      }
      const OrphanedLogs logs = read_orphaned_logs();
      // The salvage records the loss, so that this node founds no empty cluster.
      if (logs.has_unreadable_target && !has_file(path_))
        throw CorruptDataError("the database is missing");
      return open_database(logs);
    } catch (const CorruptDataError& error) {
      spdlog::error("job store {} is corrupt: {}", path_.string(), error.what());
    } catch (const UnknownStoreFormatError& error) {
      // The format was known when this process first opened the store.
      if (!was_opened) throw StorageError(format_failure(error));
      spdlog::error("job store {} is corrupt: {}", path_.string(), error.what());
    } catch (const StorageError& error) {
      throw StorageError(format_failure(error));
    }
    salvage_files();
  }

  StoreConnection& get_connection() {
    if (!connection_) throw StorageError("cannot reopen job store " + path_.string());
    return *connection_;
  }

  std::filesystem::path configured_path_;
  std::filesystem::path path_;  // The target of configured_path_, if that is a symbolic link.
  std::function<void()> restore_directory_;
  std::function<void()> on_first_record_;
  std::function<void()> on_written_;
  FileIdentity database_identity_;             // Of the last connection.
  StoreFiles unlinked_files_;                  // Of the last connection, until they are salvaged.
  std::optional<StoreConnection> connection_;  // Absent after a failure to reopen the files.
  bool has_location_error_ = false;
};

}  // namespace

std::unique_ptr<RecordStore> open_sqlite_record_store(const std::filesystem::path& path,
                                                      std::function<void()> restore_directory,
                                                      std::function<void()> on_first_record,
                                                      std::function<void()> on_written) {
  return std::make_unique<SqliteRecordStore>(path, std::move(restore_directory),
                                             std::move(on_first_record), std::move(on_written));
}

}  // namespace neroli
