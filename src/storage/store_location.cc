#include "storage/store_location.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cerrno>
#include <iomanip>
#include <sstream>

#include "storage/file_descriptor.h"
#include "storage/sqlite_log.h"
#include "storage/store_metadata.h"

namespace neroli {
namespace {

constexpr std::uint64_t kMaxLocationSize = std::uint64_t{16} << 10;

struct FileIdentity {
  std::uint64_t inode = 0;
  std::int64_t birth_time_ns = 0;
  bool operator==(const FileIdentity&) const = default;
};

std::filesystem::path get_location_path(const std::filesystem::path& link_path) {
  return link_path.string() + "-location";
}

// Returns the identity of the database at `path` or, if that was moved, the one in its metadata.
std::optional<FileIdentity> read_database_identity(const std::filesystem::path& path) {
  if (has_file(path)) {
    struct statx status{};
    if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
      throw_storage_error("stat", path, errno);
    return FileIdentity{status.stx_ino,
                        (status.stx_btime.tv_sec * 1'000'000'000) + status.stx_btime.tv_nsec};
  }
  if (!read_store_metadata(path)) return std::nullopt;
  const std::string bytes = FileDescriptor(get_metadata_path(path), O_RDONLY).read_bytes(0, 16);
  const auto* const data = reinterpret_cast<const unsigned char*>(bytes.data());
  return FileIdentity{boost::endian::load_big_u64(data), boost::endian::load_big_s64(data + 8)};
}

// Returns true if the database has a write lock, as it does while a node has it open.
bool is_database_locked(const std::filesystem::path& path) {
  const UniqueDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct flock lock{};  // Covers the whole file.
  lock.l_type = F_RDLCK;
  return file.get() >= 0 && ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace

std::optional<std::filesystem::path> find_previous_target(
    const std::filesystem::path& link_path, const std::filesystem::path& database_path) {
  if (!has_file(get_location_path(link_path))) return std::nullopt;
  const FileDescriptor file(get_location_path(link_path), O_RDONLY);
  std::istringstream text(file.read_bytes(0, std::min(file.get_size(), kMaxLocationSize)));
  FileIdentity identity;
  std::string target;  // Absolute, or relative to the directory of the link.
  if (!(text >> identity.inode >> identity.birth_time_ns >> std::quoted(target)))
    return std::nullopt;
  std::filesystem::path path = link_path.parent_path() / target;
  std::error_code error;
  if (path == database_path ||
      std::filesystem::equivalent(sqlite::get_log_path(path), sqlite::get_log_path(database_path),
                                  error) ||
      read_database_identity(path).value_or(identity) != identity || is_database_locked(path)) {
    return std::nullopt;
  }
  return path;
}

void remove_store_location(const std::filesystem::path& link_path) {
  remove_existing_file(get_location_path(link_path));
}

}  // namespace neroli
