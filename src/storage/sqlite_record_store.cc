#include "storage/sqlite_record_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "jobs/job_record.h"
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

// True if the file was deleted, or its file system has failed.
bool is_file_lost(const FileDescriptor& file) {
  struct stat status{};
  return ::stat(file.get_descriptor_path().c_str(), &status) != 0 || status.st_nlink == 0;
}

// The files that moves of a database have left behind, and the records in them.
struct PreviousFiles {
  std::vector<std::filesystem::path> paths;  // Of the database.
  std::vector<std::pair<JobId, RecordVersion>> versions;
  bool has_unreadable_target = false;  // The link's previous target is omitted.
};

// Precondition: the database at `database_path`, to which `configured_path` leads, is closed.
PreviousFiles read_previous_files(const std::filesystem::path& configured_path,
                                  const std::filesystem::path& database_path) {
  PreviousFiles previous{.paths = list_links_with_logs(configured_path), .versions = {}};
  const auto add_version = [&](const StoredRecord& record) {
    previous.versions.emplace_back(record.id, record.version);
  };
  for (const std::filesystem::path& link_path : previous.paths) {
    verify_no_store_writer(link_path, /*min_idle_time=*/{});
    StoreFiles files = open_store_files(database_path, link_path);
    find_logged_records(files, add_version);
  }
  const std::size_t version_count = previous.versions.size();
  try {
    if (const auto target_path = find_previous_target(configured_path, database_path)) {
      StoreFiles files =
          open_store_files(has_file(*target_path) ? *target_path : database_path, *target_path);
      find_intact_records(files, add_version);
      previous.paths.push_back(*target_path);
    }
  } catch (const StorageError& error) {
    // The database may have been moved because that disk has failed.
    spdlog::error("job store {} may lack the records of its previous target: {}",
                  database_path.string(), error.what());
    previous.versions.resize(version_count);
    previous.has_unreadable_target = true;
  }
  return previous;
}

// What a store that has no log must contain, as its files show before it is opened.
class LoglessStoreCheck {
 public:
  LoglessStoreCheck(const std::filesystem::path& configured_path,
                    const std::filesystem::path& path) {
    // Every store of this version has metadata.
    constexpr std::uint32_t kMinVersionWithMetadata = 5;
    std::error_code error;  // Opening the store reports it.
    if (!is_regular_file(path, error) || has_file(sqlite::get_log_path(path))) return;
    metadata_ = read_store_metadata(path);
    if (!metadata_) metadata_ = read_store_metadata(configured_path);
    is_alone_ = !metadata_ && list_links_with_logs(configured_path).empty() &&
                read_header_version(path) >= kMinVersionWithMetadata;
  }

  // A database without its other files does not show whether it was closed.
  bool has_lost_log(JobTable& table) const {
    return is_alone_ || (metadata_ && table.read_version(metadata_->last_written_id) <
                                          metadata_->last_written_version);
  }

 private:
  std::optional<StoreMetadata> metadata_;
  bool is_alone_ = false;
};

// The open database. Its constructor throws like open_job_store_file.
struct StoreConnection {
  explicit StoreConnection(const std::filesystem::path& path)
      : database(open_job_store_file(path)),
        table(database.get()),
        monitor(database.get(), path),
        metadata(read_store_metadata(path).value_or(StoreMetadata{})) {}

  sqlite::Database database;
  JobTable table;
  StoreFileMonitor monitor;
  StoreMetadata metadata;
};

class SqliteRecordStore final : public RecordStore {
 public:
  SqliteRecordStore(std::filesystem::path path, std::function<void()> restore_directory,
                    std::optional<StoreNote> note)
      : configured_path_(std::move(path)),
        path_(resolve_database_path(configured_path_)),
        restore_directory_(std::move(restore_directory)),
        note_(std::move(note)) {
    const LoglessStoreCheck check(configured_path_, path_);
    open_connection(/*was_opened=*/false);
    provenance_.has_lost_log = check.has_lost_log(get_connection().table);
    if (const auto other_note = note_ ? note_->read_other_note() : std::nullopt) {
      std::error_code error;
      provenance_.other_note = other_note->bytes;
      provenance_.has_other_store =
          !other_note->directory.empty() &&
          exists(other_note->directory / configured_path_.filename(), error);
      if (provenance_.has_other_store)
        spdlog::warn("this node's last job store is in {}", other_note->directory.string());
    }
  }

  ~SqliteRecordStore() override {
    if (!connection_) return;
    try {
      connection_->monitor.prepare_close();
      update_database_stamp();
    } catch (const std::runtime_error& error) {
      spdlog::error("job store {} is not closed cleanly: {}", path_.string(), error.what());
    }
  }

  void write_records(const std::vector<StoredRecord>& records) override {
    if (records.empty()) return;
    StoreConnection& connection = get_connection();
    run_transaction([&] {
      for (const StoredRecord& record : records) connection.table.write_record(record);
    });
    // The metadata detects a loss of jobs. The catch-up alone restores a lost claim.
    if (std::ranges::all_of(records, is_claim_record)) return;
    connection.metadata = {records.back().id, records.back().version, read_database_stamp()};
    write_store_metadata(path_, connection.metadata);
  }

  std::optional<StoredRecord> read_record(const JobId& id) override {
    return get_connection().table.read_record(id);
  }

  std::optional<StoredRecord> find_complete_record(std::uint64_t puzzle_hash) override {
    return get_connection().table.find_complete_record(puzzle_hash);
  }

  void scan_records(const std::function<void(StoredRecord)>& on_record) override {
    get_connection().table.scan_records(on_record);
  }

  void erase_record(const JobId& id) override {
    StoreConnection& connection = get_connection();
    connection.metadata = {};
    write_store_metadata(path_, connection.metadata);
    run_transaction([&] { connection.table.erase_record(id); });
  }

  void erase_free_space() override { get_connection().monitor.erase_free_space(); }

  std::optional<std::string> read_replica_state() override {
    return get_connection().table.read_replica_state();
  }

  void write_replica_state(const std::string& bytes) override {
    StoreConnection& connection = get_connection();
    run_transaction([&] { connection.table.write_replica_state(bytes); });
  }

  std::string read_note() override { return note_ ? note_->read_bytes() : ""; }

  void write_note(const std::string& bytes) override {
    if (note_) note_->write_bytes(bytes);
  }

  StoreProvenance take_provenance() override { return std::exchange(provenance_, {}); }

  void verify_files() override {
    const StoreConnection& connection = get_connection();
    verify_database_path();
    connection.monitor.verify_stamps();
  }

  void scrub_files() override {
    StoreConnection& connection = get_connection();
    connection.monitor.scrub_files();
    verify_set_aside_files();
    if (note_) note_->refresh_bytes();
    if (read_store_metadata(path_) == connection.metadata) return update_database_stamp();
    verify_files();
    spdlog::warn("{} was deleted or changed, and is written again",
                 get_metadata_path(path_).string());
    write_store_metadata(path_, connection.metadata);
  }

  void reopen_files() override {
    path_ = resolve_database_path(configured_path_);
    if (connection_) unlinked_files_ = connection_->monitor.take_unlinked_files(path_);
    connection_.reset();
    restore_directory_();
    // The directory of a link's target returns if it was only moved or unmounted.
    if (unlinked_files_.database && is_file_lost(*unlinked_files_.database))
      create_private_directory(absolute(path_).parent_path());
    open_connection(/*was_opened=*/true);
  }

  void salvage_files() override {
    connection_.reset();
    std::vector<std::filesystem::path> previous_paths =
        read_previous_files(configured_path_, path_).paths;
    if (set_aside_files_ && set_aside_files_->has_changed())
      previous_paths.push_back(set_aside_files_->path);
    try {
      set_aside_files_ = salvage_job_store(path_, unlinked_files_, previous_paths);
    } catch (const DiskFullError& error) {
      if (relink_deleted_files(path_, unlinked_files_)) {
        spdlog::error("{}; the deleted files were written back instead", error.what());
      } else {
        if (!has_unlinked_database()) throw;
        // An unlinked file occupies its blocks until it is closed.
        spdlog::error("{}; the deleted files are closed to free their disk space", error.what());
        unlinked_files_ = {};
        set_aside_files_ = salvage_job_store(path_, unlinked_files_, previous_paths);
      }
    }
    unlinked_files_ = {};
    open_database();
  }

  bool has_corrupt_files() override {
    std::vector<std::filesystem::path> paths = {path_};
    resolve_database_path(configured_path_, &paths);
    return std::ranges::any_of(paths, has_corrupt_job_store);
  }

 private:
  [[nodiscard]] bool has_unlinked_database() const {
    std::error_code error;
    return unlinked_files_.database &&
           !equivalent(unlinked_files_.database->get_descriptor_path(), path_, error);
  }

  ChangeStamp read_database_stamp() {
    const ChangeStamp stamp = read_change_stamp(path_);
    get_connection().monitor.verify_stamps();  // No other program's write has preceded it.
    return stamp;
  }

  void update_database_stamp() {
    StoreMetadata metadata = get_connection().metadata;
    metadata.database_stamp = read_database_stamp();
    if (metadata == get_connection().metadata) return;
    try {
      write_store_metadata(path_, metadata);
      get_connection().metadata = metadata;
    } catch (const StorageError& error) {
      // An outdated stamp only makes the next open wait for any writer.
      spdlog::debug("cannot update the stamp of {}: {}", path_.string(), error.what());
    }
  }

  void verify_set_aside_files() const {
    if (set_aside_files_ && set_aside_files_->has_changed()) {
      throw CorruptDataError(fmt::format("another program has written {} after its salvage",
                                         set_aside_files_->path.string()));
    }
  }

  void verify_database_path() const {
    if (resolve_database_path(configured_path_) != path_) {
      throw CorruptDataError("another program has changed the symbolic link " +
                             configured_path_.string());
    }
  }

  void run_transaction(const std::function<void()>& write_rows) {
    StoreFileMonitor& monitor = get_connection().monitor;
    monitor.run_transaction(write_rows);
    verify_database_path();
    // Nothing would lead to the log of a link's target after a move of that target alone.
    if (path_ != configured_path_) monitor.run_checkpoint();
  }

  // Opens the connection, and sets the logs beside symbolic links aside. Throws like
  // open_job_store_file, and CorruptDataError if the store lacks a record of its previous files.
  void open_database() {
    const PreviousFiles previous = read_previous_files(configured_path_, path_);
    // The salvage records the loss, so that this node starts no empty cluster.
    if (previous.has_unreadable_target && !has_file(path_))
      throw CorruptDataError("the database is missing");
    try {
      StoreConnection& connection = connection_.emplace(path_);
      for (const auto& [id, version] : previous.versions) {
        if (connection.table.read_version(id) < version)
          throw CorruptDataError("it lacks a record of the files at its previous path");
      }
      for (const std::filesystem::path& link_path : list_links_with_logs(configured_path_))
        rename_corrupt_link_log(link_path);
      if (!previous.has_unreadable_target) remove_store_location(configured_path_);
      if (!read_store_metadata(path_)) write_store_metadata(path_, connection.metadata);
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
      const std::filesystem::path unread_path = finish_job_store_salvage(path_);
      // A restore may have replaced the files since the salvage read them.
      if (was_opened && !unread_path.empty()) set_aside_files_ = {unread_path, {}, {}};
      if (unlinked_files_.database || (was_opened && !has_file(path_)))
        throw CorruptDataError("a file was deleted or replaced");
      verify_set_aside_files();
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
      return open_database();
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
  std::optional<StoreNote> note_;
  StoreProvenance provenance_;
  std::optional<SetAsideFiles> set_aside_files_;  // By this process's last salvage.
  StoreFiles unlinked_files_;                  // Of the last connection, until they are salvaged.
  std::optional<StoreConnection> connection_;  // Absent after a failure to reopen the files.
};

}  // namespace

bool appears_to_have_jobs(const std::filesystem::path& path) try {
  // Far above a store that has only boot records. A restored jobs.db can lack its metadata.
  constexpr off_t kMaxEmptyStoreSize = off_t{256} << 10;
  const std::filesystem::path database_path = resolve_database_path(path);
  return read_store_metadata(database_path).value_or(StoreMetadata{}).last_written_version !=
             RecordVersion{} ||
         StoreFileMonitor::read_stamp(database_path).size > kMaxEmptyStoreSize;
} catch (const std::runtime_error&) {
  return false;  // Opening the store reports it.
}

std::unique_ptr<RecordStore> open_sqlite_record_store(const std::filesystem::path& path,
                                                      std::function<void()> restore_directory,
                                                      std::optional<StoreNote> note) {
  return std::make_unique<SqliteRecordStore>(path, std::move(restore_directory), std::move(note));
}

}  // namespace neroli
