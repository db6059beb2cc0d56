#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/file_system.h"

namespace neroli {

// Bytes in a spill file. They are stored in pages that each end with a checksum, so a reader needs
// no memory for the checksums. Thread-safe.
class SpillExtent {
 public:
  SpillExtent(std::shared_ptr<File> file, std::uint64_t offset, std::size_t size,
              std::uint32_t seed)
      : file_(std::move(file)), offset_(offset), size_(size), seed_(seed) {}

  [[nodiscard]] std::size_t get_size() const { return size_; }
  // Returns the bytes from `first` to before `last`. Blocks, and throws the errors of read_error.h.
  [[nodiscard]] std::string read_bytes(std::size_t first, std::size_t last) const;
  // Starts to read the whole extent into the system's cache.
  void prefetch_bytes() const;

 private:
  std::shared_ptr<File> file_;
  std::uint64_t offset_;
  std::size_t size_;
  std::uint32_t seed_;  // It keeps the pages of another extent from passing the check.
};

// Appends extents of about equal lifetime to temporary files, each of which is freed with its last
// extent. Concurrent writers use different files. Thread-safe.
class SpillFiles {
 public:
  explicit SpillFiles(FileSystem& file_system) : file_system_(file_system) {}

  // The bytes of one extent are the concatenation of these.
  using Parts = std::array<std::string_view, 2>;

  // Stores all `contents` with one append. Blocks, and throws StorageError, CorruptDataError or
  // TaskStoppedError.
  std::vector<SpillExtent> write_extents(std::span<const Parts> contents);

 private:
  std::shared_ptr<File> take_file();

  FileSystem& file_system_;
  std::atomic<std::uint32_t> extent_count_ = 0;
  std::mutex mutex_;
  std::vector<std::weak_ptr<File>> idle_files_;
};

}  // namespace neroli
