#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "testing/simulation/random.h"

namespace neroli::simulation {

// The contents of every named file.
using DiskSnapshot = std::map<std::string, std::string>;

// One node's position files in memory. It outlives the node's processes.
class Disk {
 public:
  static constexpr std::uint64_t kUnlimitedCapacity = std::numeric_limits<std::uint64_t>::max();

  Disk() = default;
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;

  // Returns the view of one process. Precondition: the view and its files do not outlive the disk.
  std::unique_ptr<FileSystem> mount_file_system();
  // Makes existing views ignore removals, so that the destructors of a crashed process, which a
  // real crash does not run, leave its files behind.
  void unmount_file_systems() { ++mount_generation_; }

  [[nodiscard]] DiskSnapshot take_snapshot() const;
  // Replaces all named files. An empty `snapshot` is an empty disk.
  void restore_snapshot(const DiskSnapshot& snapshot);

  // Counts temporary files, and removed files that are still open.
  [[nodiscard]] std::uint64_t get_free_bytes() const;
  [[nodiscard]] std::uint64_t get_used_bytes() const { return used_bytes_; }
  // Counts the bytes that were read or written.
  [[nodiscard]] std::int64_t get_transferred_bytes() const {
    return static_cast<std::int64_t>(read_bytes_ + written_bytes_);
  }

  // An append beyond `capacity_bytes` writes what fits and throws DiskFullError.
  void set_capacity(std::uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // Every operation on a faulty disk throws StorageError.
  void set_faulty(bool is_faulty) { is_faulty_ = is_faulty; }
  // Only File::sync_file throws it.
  void set_sync_failing(bool is_sync_failing) { is_sync_failing_ = is_sync_failing; }
  // Only File::read_bytes throws it.
  void set_read_failing(bool is_read_failing) { is_read_failing_ = is_read_failing; }
  // Only the next `read_count` reads fail.
  void fail_next_reads(int read_count) { failing_read_count_ = read_count; }
  // File::read_bytes flips a bit of what it returns.
  void set_read_corrupting(bool is_read_corrupting) { is_read_corrupting_ = is_read_corrupting; }
  // File::read_bytes throws CorruptDataError, as for a truncated file.
  void set_read_truncating(bool is_read_truncating) { is_read_truncating_ = is_read_truncating; }

  // Zeroes all bytes of the file `name`, if it exists.
  void zero_file(const std::string& name);
  // Makes every read of, and append to, an existing temporary file throw CorruptDataError.
  void delete_temporary_files();
  // Flips one bit of, truncates, zeroes a suffix of, or removes one random named file, if any.
  // Does the same, short of removal, to one random temporary file.
  void damage_random_file(Random& random);
  // Damages the unsynced part of each named file with probability 1/2, as a power loss can.
  void lose_unsynced_writes(Random& random);

 private:
  class MemoryFile;
  class Mount;

  void damage_file(const std::string& name, Random& random, std::size_t intact_size = 0);
  void throw_if_faulty() const;

  std::uint64_t capacity_bytes_ = kUnlimitedCapacity;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t mount_generation_ = 0;
  bool is_faulty_ = false;
  bool is_sync_failing_ = false;
  bool is_read_failing_ = false;
  bool is_read_corrupting_ = false;
  bool is_read_truncating_ = false;
  int failing_read_count_ = 0;
  std::map<std::string, std::shared_ptr<MemoryFile>> files_;
  std::vector<std::weak_ptr<MemoryFile>> temporary_files_;
};

}  // namespace neroli::simulation
