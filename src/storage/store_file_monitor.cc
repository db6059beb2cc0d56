#include "storage/store_file_monitor.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <string>
#include <utility>

#include "base/crc32c.h"
#include "base/errors.h"
#include "storage/sqlite_database.h"
#include "storage/sqlite_page.h"

namespace neroli {
namespace {

constexpr std::size_t kCheckpointFrameCount = 1000;  // SQLite's default.
constexpr std::size_t kScrubPageCount = 1024;
// Bounds the time of erase_free_space.
constexpr std::size_t kMaxResiduePageCount = 4096;
// Both count calls of scrub_files. At 4 calls per second, they are 1 s and 10 min.
constexpr std::size_t kMinPassInterval = 4;
constexpr std::size_t kCacheReleaseInterval = 2400;

[[noreturn]] void throw_external_change(const std::filesystem::path& path) {
  throw CorruptDataError("another program has modified or deleted " + path.string());
}

// The part of a page that is beyond the end of `file` counts as zeros, like a hole in it.
std::string read_database_page(const FileDescriptor& file, std::uint64_t file_size,
                               std::size_t page_index) {
  const std::uint64_t offset = std::min(page_index * sqlite::kPageSize, file_size);
  std::string page = file.read_bytes(offset, std::min(sqlite::kPageSize, file_size - offset));
  page.resize(sqlite::kPageSize);
  return page;
}

}  // namespace

StoreFileMonitor::StoreFileMonitor(sqlite3* database, std::filesystem::path path)
    : database_(database),
      path_(std::move(path)),
      log_path_(sqlite::get_log_path(path_)),
      database_stamp_(read_stamp(path_)),
      log_stamp_(read_stamp(log_path_)),
      database_file_(path_, O_RDONLY),
      log_file_(log_path_, O_RDONLY) {
  int has_moved = 0;
  sqlite3_file_control(database_, "main", SQLITE_FCNTL_HAS_MOVED, &has_moved);
  if (has_moved != 0) throw StorageError("the file was replaced while it was opened");
  const std::uint64_t size = database_stamp_.size;
  for (std::size_t index = 0; index * sqlite::kPageSize < size; ++index) {
    std::string page = read_database_page(database_file_, size, index);
    page_checksums_.push_back(compute_crc32c(page));
    record_residue(index, std::move(page));
  }
  // The hook replaces SQLite's automatic checkpoints.
  sqlite3_wal_hook(
      database_,
      [](void* monitor, sqlite3*, const char*, int frame_count) {
        static_cast<StoreFileMonitor*>(monitor)->frame_count_ = frame_count;
        return SQLITE_OK;
      },
      this);
}

StoreFileMonitor::FileStamp StoreFileMonitor::read_stamp(const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return {};
    throw_storage_error("stat", path, errno);
  }
  return {status.st_ino, status.st_size,
          (status.st_mtim.tv_sec * 1'000'000'000) + status.st_mtim.tv_nsec};
}

void StoreFileMonitor::renew_stamp(const std::filesystem::path& path, FileStamp& stamp) {
  const FileStamp new_stamp = read_stamp(path);
  if (new_stamp.inode != stamp.inode) throw_external_change(path);
  stamp = new_stamp;
}

void StoreFileMonitor::verify_stamps() const {
  if (read_stamp(path_) != database_stamp_) throw_external_change(path_);
  if (read_stamp(log_path_) != log_stamp_) throw_external_change(log_path_);
}

void StoreFileMonitor::run_transaction(const std::function<void()>& write_rows) {
  if (frame_count_ >= kCheckpointFrameCount) run_checkpoint();
  if (frame_count_ == 0 && residue_page_indexes_.size() > kMaxResiduePageCount) erase_residue();
  has_unverified_frames_ = true;
  try {
    sqlite::execute_sql(database_, "BEGIN");
    write_rows();
    sqlite::execute_sql(database_, "COMMIT");
  } catch (const std::runtime_error&) {
    // Fails harmlessly if SQLite has rolled the transaction back by itself.
    sqlite3_exec(database_, "ROLLBACK", nullptr, nullptr, nullptr);
    renew_stamp(log_path_, log_stamp_);
    throw;
  }
  renew_stamp(log_path_, log_stamp_);
  if (read_stamp(path_) != database_stamp_) throw_external_change(path_);
  if (frame_count_ > 0 && std::cmp_less(log_stamp_.size, sqlite::get_frame_offset(frame_count_))) {
    throw_external_change(log_path_);
  }
}

StoreFiles StoreFileMonitor::take_unlinked_files(const std::filesystem::path& path) {
  if (read_stamp(path).inode == database_stamp_.inode &&
      read_stamp(sqlite::get_log_path(path)).inode == log_stamp_.inode) {
    return {};
  }
  return {std::make_unique<FileDescriptor>(std::move(database_file_)),
          std::make_unique<FileDescriptor>(std::move(log_file_))};
}

void StoreFileMonitor::prepare_close() {
  verify_stamps();
  run_checkpoint();
  sqlite3_db_config(database_, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0, nullptr);
}

void StoreFileMonitor::run_checkpoint() {
  if (frame_count_ == 0) return;
  std::map<std::size_t, std::uint32_t> logged_checksums;  // Of the last version of each page.
  verify_log([&](const sqlite::LogFrame& frame) {
    logged_checksums[frame.page_number - 1] = compute_crc32c(frame.page);
    record_residue(frame.page_number - 1, std::string(frame.page));
  });
  // The log's version of a page derives from the database's, so it would hide damage to that one.
  for (const auto& [index, checksum] : logged_checksums) verify_page(index);
  page_checksums_.resize(std::max(page_checksums_.size(), logged_checksums.rbegin()->first + 1),
                         compute_crc32c(std::string(sqlite::kPageSize, '\0')));
  for (const auto& [index, checksum] : logged_checksums) {
    page_checksums_[index] = checksum;
    undefined_page_indexes_.insert(index);
  }
  const int code =
      sqlite3_wal_checkpoint_v2(database_, "main", SQLITE_CHECKPOINT_PASSIVE, nullptr, nullptr);
  renew_stamp(path_, database_stamp_);
  sqlite::check_result(database_, code);
  undefined_page_indexes_.clear();
  // The transaction that follows starts the log again.
  frame_count_ = 0;
}

void StoreFileMonitor::record_residue(std::size_t page_index, std::string page) {
  if (sqlite::clear_unallocated_space(page, page_checksums_.size()))
    residue_page_indexes_.insert(page_index);
}

void StoreFileMonitor::erase_free_space() {
  run_checkpoint();
  erase_residue();
  if (log_stamp_.size == 0) return;
  const int code =
      sqlite3_wal_checkpoint_v2(database_, "main", SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
  renew_stamp(log_path_, log_stamp_);
  sqlite::check_result(database_, code);
  if (is_durability_enabled()) log_file_.sync_file();
}

// Only bytes that SQLite never reads change, so a torn write leaves a valid page.
void StoreFileMonitor::erase_residue() {
  if (residue_page_indexes_.empty()) return;
  // SQLite would write the residue of a cached page again.
  sqlite3_db_release_memory(database_);
  sqlite3_file* file = nullptr;
  sqlite3_file_control(database_, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  for (const std::size_t index : residue_page_indexes_) {
    std::string page = verify_page(index);
    if (page.empty() || !sqlite::clear_unallocated_space(page, page_checksums_.size())) continue;
    const std::uint64_t offset = index * sqlite::kPageSize;
    const int code = file->pMethods->xWrite(file, page.data(), sqlite::kPageSize,
                                            static_cast<sqlite3_int64>(offset));
    renew_stamp(path_, database_stamp_);
    if (code != SQLITE_OK)
      throw StorageError(fmt::format("cannot write {}: {}", path_.string(), sqlite3_errstr(code)));
    page_checksums_[index] = compute_crc32c(page);
  }
  if (is_durability_enabled()) database_file_.sync_file();
  residue_page_indexes_.clear();
}

void StoreFileMonitor::verify_log(
    const std::function<void(const sqlite::LogFrame&)>& on_frame) const {
  const auto read_log = std::bind_front(&FileDescriptor::read_bytes, &log_file_);
  sqlite::read_log_frames(read_log, frame_count_, [&](const sqlite::LogFrame& frame) {
    if (!frame.is_valid) throw CorruptDataError(log_path_.string() + " fails its checksum");
    on_frame(frame);
  });
}

std::string StoreFileMonitor::verify_page(std::size_t page_index) const {
  if (page_index >= page_checksums_.size() || undefined_page_indexes_.contains(page_index))
    return {};
  std::string page = read_database_page(database_file_, database_stamp_.size, page_index);
  if (compute_crc32c(page) != page_checksums_[page_index]) {
    throw CorruptDataError(
        fmt::format("page {} of {} fails its checksum", page_index + 1, path_.string()));
  }
  return page;
}

void StoreFileMonitor::scrub_files() {
  ++scrub_count_;
  const bool is_log_due = scrub_count_ % kMinPassInterval == 0;
  if (next_page_index_ >= page_checksums_.size() &&
      scrub_count_ - pass_start_count_ >= kMinPassInterval) {
    next_page_index_ = 0;
    pass_start_count_ = scrub_count_;
    if (scrub_count_ - cache_release_count_ >= kCacheReleaseInterval) {
      cache_release_count_ = scrub_count_;
      database_file_.release_cache();
      log_file_.release_cache();
    }
  }
  if (std::exchange(has_unverified_frames_, false) || is_log_due)
    verify_log([](const sqlite::LogFrame& /*frame*/) {});
  const std::size_t end = std::min(next_page_index_ + kScrubPageCount, page_checksums_.size());
  while (next_page_index_ < end) verify_page(next_page_index_++);
}

}  // namespace neroli
