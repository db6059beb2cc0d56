#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <functional>
#include "base/unique_descriptor.h"

namespace neroli {

// Owns one open file. Every method throws StorageError or DiskFullError, with the file's path.
class FileDescriptor {
 public:
  // `flags` and `mode` are those of open(2); O_CLOEXEC is added.
  FileDescriptor(std::filesystem::path path, int flags, mode_t mode = 0600);

  void write_bytes(std::uint64_t offset, std::string_view bytes) const;
  // Throws CorruptDataError if the file ends before offset + size.
  [[nodiscard]] std::string read_bytes(std::uint64_t offset, std::size_t size) const;
  // The same for the size of `buffer`.
  void read_into_buffer(std::uint64_t offset, std::span<char> buffer) const;
  // Fills `buffer` without waiting for the disk, or returns false.
  [[nodiscard]] bool try_read_cached_bytes(std::uint64_t offset, std::span<char> buffer) const;
  [[nodiscard]] std::uint64_t get_size() const;
  // Returns a path in /proc that reaches the file even after its deletion.
  [[nodiscard]] std::filesystem::path get_descriptor_path() const;
  void sync_file() const;
  // Commits the whole file system that holds the file.
  void sync_volume() const;
  // Only speed depends on these, so they ignore errors.
  void release_cache() const;
  void disable_readahead() const;
  void prefetch_bytes(std::uint64_t offset, std::size_t size) const;
  // Takes an exclusive lock that ends with this object or the process. Returns false if it is held.
  [[nodiscard]] bool try_lock() const;

 private:
  std::filesystem::path path_;
  UniqueDescriptor descriptor_;
};

// Throws DiskFullError or StorageError for the errno value `error_number`.
[[noreturn]] void throw_storage_error(std::string_view operation, const std::filesystem::path& path,
                                      int error_number);

// For a process whose files nobody reads after a power loss: the job store and the durable
// functions below stop syncing. Child processes inherit this.
// Precondition: the process has one thread.
void disable_durability();
bool is_durability_enabled();

// Replaces `path`. After a power loss the file has its old or its new contents.
void write_file_durably(const std::filesystem::path& path, std::string_view contents, mode_t mode);
// The same, with the contents that `write_contents` passes to its argument in parts. If it throws,
// the file keeps its old contents.
using ByteSink = std::function<void(std::string_view)>;
void write_file_durably(const std::filesystem::path& path,
                        const std::function<void(const ByteSink&)>& write_contents, mode_t mode);

// Creates `directory` with mode 0700 if it is absent, and its parents with the default mode, and
// syncs the new directory entries.
void create_private_directory(const std::filesystem::path& directory);

// The same, but throws StorageError if the parent is absent: then more than this directory was
// deleted or moved.
void restore_private_directory(const std::filesystem::path& directory);

// Returns false if `path` is absent. Throws StorageError if that cannot be determined.
bool has_file(const std::filesystem::path& path);
// Does nothing if `path` is absent.
void remove_existing_file(const std::filesystem::path& path);
// Both paths are in one directory, which is synced.
void rename_file_durably(const std::filesystem::path& source,
                         const std::filesystem::path& destination);
// Returns no name if `directory` is absent.
std::vector<std::string> list_directory_names(const std::filesystem::path& directory);

// Throws StorageError if the file cannot be read or has more than `max_size` bytes.
std::string read_small_file(const std::filesystem::path& path, std::size_t max_size);
// The same for a configured path. Throws StorageError only for a transient error, and otherwise
// InputError.
std::string read_input_file(const std::filesystem::path& path, std::size_t max_size);

}  // namespace neroli
