#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace neroli {

// An open file. It stays readable after it is removed or renamed. Thread-safe.
class File {
 public:
  virtual ~File() = default;
  // Returns the offset of the appended bytes.
  virtual std::uint64_t append_bytes(std::string_view bytes) = 0;
  // The same for the concatenation of `buffers`. It can save a copy.
  virtual std::uint64_t append_buffers(std::vector<std::string> buffers) {
    std::string bytes;
    for (std::string& buffer : buffers) bytes += std::exchange(buffer, {});
    return append_bytes(bytes);
  }
  // Starts to read the bytes into the system's cache. It does not block, and ignores errors.
  virtual void prefetch_bytes(std::uint64_t /*offset*/, std::size_t /*size*/) const {}
  // Throws CorruptDataError if the file ends before offset + size.
  [[nodiscard]] virtual std::string read_bytes(std::uint64_t offset, std::size_t size) const = 0;
  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  // Makes the appended bytes survive a power loss.
  virtual void sync_file() = 0;
  // Starts to write the appended bytes to the disk, and frees the memory of those that are written.
  virtual void release_cache() = 0;
};

// What one node's position files take, and may take.
struct DiskUsage {
  // Of a volume that reports no size. The capacities of 65,535 machines add up without overflow.
  static constexpr std::uint64_t kMaxCapacityBytes = std::uint64_t{1} << 48;

  std::uint64_t used_bytes = 0;
  // `used_bytes` plus the free bytes, at the last call of get_free_bytes or append.
  std::uint64_t capacity_bytes = kMaxCapacityBytes;
  // Totals since the start of the process.
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
};

// One flat directory of position files. After a power loss, the part of a file that was not
// synced can be absent, truncated or corrupt. Thread-safe and blocking. Every method of both
// classes can throw StorageError or DiskFullError.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  // Replaces any file of that name.
  virtual std::shared_ptr<File> create_file(const std::string& name) = 0;
  // Returns a file that list_files omits, and whose space is freed with its last reference.
  virtual std::shared_ptr<File> create_temporary_file() = 0;
  virtual std::shared_ptr<File> open_file(const std::string& name) = 0;
  // Does nothing if the file is absent.
  virtual void remove_file(const std::string& name) = 0;
  virtual std::vector<std::string> list_files() = 0;
  // Returns the names of the removed files whose bytes stay until their last reference is gone.
  virtual std::vector<std::string> list_removed_files() { return {}; }
  // Returns how much the files may still grow.
  virtual std::uint64_t get_free_bytes() = 0;
  // It does not block.
  [[nodiscard]] virtual DiskUsage get_usage() const { return {}; }
  // Returns a number that identifies the oldest file operation in progress on any thread, or 0 if
  // there is none. It does not block.
  [[nodiscard]] virtual std::uint64_t get_oldest_operation_id() const { return 0; }
};

}  // namespace neroli
