#include "storage/store_metadata.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <cstring>
#include <string_view>

#include "base/crc32c.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

// Part of the store format.
struct EncodedMetadata {
  [[nodiscard]] std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(this), sizeof(*this)};
  }
  [[nodiscard]] std::uint32_t compute_checksum() const {
    return compute_crc32c(get_bytes().substr(0, sizeof(*this) - sizeof(checksum)));
  }

  boost::endian::big_uint64_t inode;
  boost::endian::big_int64_t birth_time_ns;
  JobId id;
  std::uint8_t state;
  boost::endian::big_uint32_t generation;
  boost::endian::big_uint64_t digest;
  boost::endian::big_uint32_t checksum;
};
static_assert(sizeof(EncodedMetadata) == 65);

struct statx read_file_status(const std::filesystem::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME | STATX_MTIME, &status) != 0) {
    throw_storage_error("stat", path, errno);
  }
  return status;
}

FileIdentity get_file_identity(const struct statx& status) {
  return {status.stx_ino, (status.stx_btime.tv_sec * 1'000'000'000) + status.stx_btime.tv_nsec};
}

// Returns whole seconds, which every file system stores, between 2004 and 2021.
std::int64_t compute_origin_time(const FileIdentity& identity) {
  const std::string text = fmt::format("{} {}", identity.inode, identity.birth_time_ns);
  return (std::int64_t{1} << 30) + (compute_crc32c(text) >> 3);
}

}  // namespace

std::filesystem::path get_metadata_path(const std::filesystem::path& path) {
  return path.string() + "-meta";
}

std::filesystem::path get_origin_path(const std::filesystem::path& path) {
  return path.string() + "-origin";
}

FileIdentity read_file_identity(const std::filesystem::path& path) {
  return get_file_identity(read_file_status(path));
}

void renew_store_origin(const std::filesystem::path& path) {
  const std::filesystem::path new_path = get_origin_path(path).string() + ".new";
  // A file that a crash has left may be in a backup.
  remove_existing_file(new_path);
  const FileDescriptor file(new_path, O_WRONLY | O_CREAT, 0644);
  const timespec time{compute_origin_time(read_file_identity(new_path)), 0};
  if (::utimensat(AT_FDCWD, new_path.c_str(), std::array{time, time}.data(), 0) != 0 ||
      ::rename(new_path.c_str(), get_origin_path(path).c_str()) != 0) {
    throw_storage_error("replace", get_origin_path(path), errno);
  }
}

bool has_valid_store_origin(const std::filesystem::path& path) {
  if (!has_file(get_origin_path(path))) return false;
  const struct statx status = read_file_status(get_origin_path(path));
  return status.stx_mtime.tv_sec == compute_origin_time(get_file_identity(status));
}

std::optional<StoreMetadata> read_store_metadata(const std::filesystem::path& path) {
  if (!has_file(get_metadata_path(path))) return std::nullopt;
  const FileDescriptor file(get_metadata_path(path), O_RDONLY);
  EncodedMetadata encoded{};
  if (file.get_size() < sizeof(encoded)) return std::nullopt;
  std::memcpy(static_cast<void*>(&encoded), file.read_bytes(0, sizeof(encoded)).data(),
              sizeof(encoded));
  if (encoded.checksum != encoded.compute_checksum()) return std::nullopt;
  return StoreMetadata{
      {encoded.inode, encoded.birth_time_ns},
      encoded.id,
      {static_cast<RecordState>(encoded.state), encoded.generation, encoded.digest}};
}

void write_store_metadata(const std::filesystem::path& path, const StoreMetadata& metadata,
                          bool syncs_directory) {
  const RecordVersion& version = metadata.last_written_version;
  EncodedMetadata encoded{metadata.database_identity.inode,
                          metadata.database_identity.birth_time_ns,
                          metadata.last_written_id,
                          static_cast<std::uint8_t>(version.state),
                          version.generation,
                          version.digest,
                          0};
  encoded.checksum = encoded.compute_checksum();
  if (syncs_directory || !read_store_metadata(path))
    return write_file_durably(get_metadata_path(path), encoded.get_bytes(), 0644);
  const FileDescriptor file(get_metadata_path(path), O_WRONLY);
  file.write_bytes(0, encoded.get_bytes());
  // After a power loss, earlier contents would not show that the log has lost its last records.
  file.sync_file();
}

void remove_store_metadata(const std::filesystem::path& path) {
  remove_existing_file(get_metadata_path(path));
}

}  // namespace neroli
