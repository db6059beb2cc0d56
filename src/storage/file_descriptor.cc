#include "storage/file_descriptor.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/errors.h"

namespace neroli {
namespace {

// The same call can succeed later, without a change of the path or the file.
class TransientFileError : public StorageError {
 public:
  using StorageError::StorageError;
};

bool is_process_durable = true;

[[noreturn]] void throw_truncation_error(const std::filesystem::path& path, std::uint64_t offset,
                                         std::size_t size) {
  throw CorruptDataError(
      fmt::format("{} ends before offset={} + size={}", path.string(), offset, size));
}

void sync_parent_directory(const std::filesystem::path& path) {
  if (!is_process_durable) return;
  FileDescriptor(std::filesystem::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).sync_file();
}

// Returns the absolute path without a trailing separator.
std::filesystem::path normalize_directory(const std::filesystem::path& directory) {
  // Appending an empty name gives the path exactly one trailing separator.
  return (std::filesystem::absolute(directory) / "").parent_path();
}

void create_directory_durably(const std::filesystem::path& directory, mode_t mode,
                              bool creates_parents) {
  std::error_code error;
  if (std::filesystem::is_directory(directory, error)) return;
  if (creates_parents) create_directory_durably(directory.parent_path(), 0777, creates_parents);
  if (::mkdir(directory.c_str(), mode) != 0 && errno != EEXIST) {
    throw_storage_error("create directory", directory, errno);
  }
  sync_parent_directory(directory);
}

}  // namespace

FileDescriptor::FileDescriptor(std::filesystem::path path, int flags, mode_t mode)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, mode)) {
  if (descriptor_.get() < 0) throw_storage_error("open", path_, errno);
}

void FileDescriptor::write_bytes(std::uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t written_size = TEMP_FAILURE_RETRY(
        ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (written_size < 0) throw_storage_error("write", path_, errno);
    bytes.remove_prefix(static_cast<std::size_t>(written_size));
    offset += static_cast<std::uint64_t>(written_size);
  }
}

std::string FileDescriptor::read_bytes(std::uint64_t offset, std::size_t size) const {
  // The range can come from a corrupt file, so it is checked before memory is allocated.
  const std::uint64_t file_size = get_size();
  if (offset > file_size || size > file_size - offset) throw_truncation_error(path_, offset, size);
  std::string bytes(size, '\0');
  read_into_buffer(offset, bytes);
  return bytes;
}

void FileDescriptor::read_into_buffer(std::uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const ssize_t read_size = TEMP_FAILURE_RETRY(
        ::pread(descriptor_.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
    if (read_size < 0) throw_storage_error("read", path_, errno);
    if (read_size == 0) throw_truncation_error(path_, offset, buffer.size());
    buffer = buffer.subspan(static_cast<std::size_t>(read_size));
    offset += static_cast<std::uint64_t>(read_size);
  }
}

bool FileDescriptor::try_read_cached_bytes(std::uint64_t offset, std::span<char> buffer) const {
  const iovec vector{buffer.data(), buffer.size()};
  return ::preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT) ==
         std::ssize(buffer);
}

std::uint64_t FileDescriptor::get_size() const {
  struct stat status{};
  if (::fstat(descriptor_.get(), &status) != 0) throw_storage_error("stat", path_, errno);
  return static_cast<std::uint64_t>(status.st_size);
}

std::filesystem::path FileDescriptor::get_descriptor_path() const {
  return fmt::format("/proc/self/fd/{}", descriptor_.get());
}

void FileDescriptor::sync_file() const {
  if (::fsync(descriptor_.get()) != 0) throw_storage_error("sync", path_, errno);
}

void FileDescriptor::sync_volume() const {
  if (::syncfs(descriptor_.get()) != 0) throw_storage_error("sync the volume of", path_, errno);
}

void FileDescriptor::release_cache() const {
  ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

void FileDescriptor::disable_readahead() const {
  ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
}

void FileDescriptor::prefetch_bytes(std::uint64_t offset, std::size_t size) const {
  ::posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                  POSIX_FADV_WILLNEED);
}

bool FileDescriptor::try_lock() const {
  if (::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0) return true;
  if (errno != EWOULDBLOCK) throw_storage_error("lock", path_, errno);
  return false;
}

void throw_storage_error(std::string_view operation, const std::filesystem::path& path,
                         int error_number) {
  const std::string message = fmt::format("cannot {} {}: {}", operation, path.string(),
                                          std::generic_category().message(error_number));
  if (error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG) {
    throw DiskFullError(message);
  }
  for (const int transient_number : {EIO, ESTALE, ETIMEDOUT, ENOTCONN, ENOMEM, ENFILE, EMFILE}) {
    if (error_number == transient_number) throw TransientFileError(message);
  }
  throw StorageError(message);
}

void disable_durability() { is_process_durable = false; }

bool is_durability_enabled() { return is_process_durable; }

void write_file_durably(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  write_file_durably(
      path, [contents](const ByteSink& write_bytes) { write_bytes(contents); }, mode);
}

void write_file_durably(const std::filesystem::path& path,
                        const std::function<void(const ByteSink&)>& write_contents, mode_t mode) {
  const std::filesystem::path temporary_path = fmt::format("{}.{}.tmp", path.string(), ::getpid());
  // A leftover file could have a wider mode, or be a symbolic link.
  ::unlink(temporary_path.c_str());
  try {
    const FileDescriptor file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode);
    std::uint64_t offset = 0;
    write_contents([&](std::string_view bytes) {
      file.write_bytes(offset, bytes);
      offset += bytes.size();
    });
    if (is_process_durable) file.sync_file();
    rename_file_durably(temporary_path, path);
  } catch (...) {
    ::unlink(temporary_path.c_str());
    throw;
  }
}

bool has_file(const std::filesystem::path& path) {
  if (::access(path.c_str(), F_OK) == 0) return true;
  if (errno != ENOENT) throw_storage_error("access", path, errno);
  return false;
}

void remove_existing_file(const std::filesystem::path& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) throw_storage_error("remove", path, errno);
}

void rename_file_durably(const std::filesystem::path& source,
                         const std::filesystem::path& destination) {
  if (::rename(source.c_str(), destination.c_str()) != 0) {
    throw_storage_error("rename", source, errno);
  }
  sync_parent_directory(destination);
}

std::vector<std::string> list_directory_names(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      names.push_back(entry.path().filename().string());
    }
  } catch (const std::filesystem::filesystem_error& error) {
    const int error_number = error.code().value();
    if (error_number != ENOENT) throw_storage_error("list", directory, error_number);
  }
  return names;
}

void create_private_directory(const std::filesystem::path& directory) {
  create_directory_durably(normalize_directory(directory), 0700, /*creates_parents=*/true);
}

void restore_private_directory(const std::filesystem::path& directory) {
  create_directory_durably(normalize_directory(directory), 0700, /*creates_parents=*/false);
}

std::string read_small_file(const std::filesystem::path& path, std::size_t max_size) {
  const FileDescriptor file(path, O_RDONLY);
  const std::uint64_t size = file.get_size();
  if (size > max_size) {
    throw StorageError(fmt::format("{} has {} bytes, limit={}", path.string(), size, max_size));
  }
  return file.read_bytes(0, size);
}

std::string read_input_file(const std::filesystem::path& path, std::size_t max_size) {
  try {
    return read_small_file(path, max_size);
  } catch (const TransientFileError&) {
    throw;
  } catch (const StorageError& error) {
    throw InputError(error.what());
  }
}

}  // namespace neroli
