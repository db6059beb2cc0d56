#pragma once

#include <sqlite3.h>
#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "storage/file_descriptor.h"
#include "storage/record_salvage.h"
#include "storage/sqlite_log.h"

namespace neroli {

// Verifies that the files which a restart would open hold exactly what one connection has
// committed. A method throws CorruptDataError if they do not, and StorageError if a call fails.
//
// It keeps a checksum of every page of the database file. That file changes only in a checkpoint,
// so the monitor runs the checkpoints in place of SQLite.
class StoreFileMonitor {
 public:
  // Precondition: `database` has locked `path`, and its log is empty. Closing any descriptor of a
  // file releases SQLite's lock, so the monitor must live as long as the connection is used.
  StoreFileMonitor(sqlite3* database, std::filesystem::path path);
  StoreFileMonitor(const StoreFileMonitor&) = delete;
  StoreFileMonitor& operator=(const StoreFileMonitor&) = delete;

  // Runs the statements of `write_rows` as one synced transaction.
  void run_transaction(const std::function<void()>& write_rows);
  // Compares the inode, size and modification time of both files. Reads no data.
  void verify_stamps() const;
  // Verifies the log if it has changed, and the next 4 MiB of the database.
  void scrub_files();
  // Returns both open files unless they are the database at `path` and its log, and otherwise none.
  // Ends the use of the monitor.
  StoreFiles take_unlinked_files(const std::filesystem::path& path);
  // Moves the log, if it has any transaction, into the database.
  void run_checkpoint();
  // Empties the log, and zeroes the copies of moved rows in the database. Both files then hold only
  // the current rows. Precondition: the connection has secure_delete.
  void erase_free_space();
  // Moves the log into the database, and lets the connection delete it when it closes.
  void prepare_close();

  struct FileStamp {
    ino_t inode = 0;  // All are 0 for a missing file.
    off_t size = 0;
    std::int64_t modification_time_ns = 0;
    bool operator==(const FileStamp&) const = default;
  };

  static FileStamp read_stamp(const std::filesystem::path& path);

 private:
  // Takes the stamp of a file that this connection has written. Its inode must be unchanged.
  static void renew_stamp(const std::filesystem::path& path, FileStamp& stamp);
  // Passes the log's frames in order.
  void verify_log(const std::function<void(const sqlite::LogFrame&)>& on_frame) const;
  // Returns the page, or no bytes if it has no checksum.
  std::string verify_page(std::size_t page_index) const;
  void record_residue(std::size_t page_index, std::string page);
  // Precondition: the log has no transaction since the last checkpoint.
  void erase_residue();

  sqlite3* database_;
  std::filesystem::path path_;
  std::filesystem::path log_path_;
  FileStamp database_stamp_;
  FileStamp log_stamp_;
  FileDescriptor database_file_;
  FileDescriptor log_file_;

  std::size_t frame_count_ = 0;  // Committed to the log since the last checkpoint.
  bool has_unverified_frames_ = false;
  std::vector<std::uint32_t> page_checksums_;
  std::set<std::size_t> undefined_page_indexes_;  // A failed checkpoint may have written them.
  std::set<std::size_t> residue_page_indexes_;    // Their unallocated space may not be zero.
  std::size_t next_page_index_ = 0;
  std::size_t scrub_count_ = 0;
  std::size_t pass_start_count_ = 0;     // The value of scrub_count_ when the last pass began.
  std::size_t cache_release_count_ = 0;  // And when the files last left the kernel's cache.
};

}  // namespace neroli
