#include "storage/store_metadata.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <boost/endian/arithmetic.hpp>
#include <cerrno>
#include <cstddef>
#include <cstring>
#include <string_view>

#include "base/crc32c.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

constexpr int kStateBitCount = 4;

// Part of the store format.
struct EncodedMetadata {
  [[nodiscard]] std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(this), sizeof(*this)};
  }
  [[nodiscard]] std::uint32_t compute_checksum() const {
    return compute_crc32c(get_bytes().substr(0, sizeof(*this) - sizeof(checksum)));
  }

  boost::endian::big_uint64_t inode;
  boost::endian::big_int64_t
      change_time_ns;  // Release 0.4.1 wrote the birth time, and 0.5.0 zeros.
  JobId id;
  std::uint8_t state;  // With the claim_version above kStateBitCount.
  boost::endian::big_uint32_t generation;
  boost::endian::big_uint64_t digest;
  boost::endian::big_uint32_t checksum;
};
static_assert(sizeof(EncodedMetadata) == 65);

}  // namespace

std::filesystem::path get_metadata_path(const std::filesystem::path& path) {
  return path.string() + "-meta";
}

ChangeStamp read_change_stamp(const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 && errno != ENOENT && errno != ENOTDIR)
    throw_storage_error("stat", path, errno);
  return {status.st_ino, (status.st_ctim.tv_sec * 1'000'000'000) + status.st_ctim.tv_nsec};
}

std::optional<StoreMetadata> read_store_metadata(const std::filesystem::path& path) {
  if (!has_file(get_metadata_path(path))) return std::nullopt;
  const FileDescriptor file(get_metadata_path(path), O_RDONLY);
  EncodedMetadata encoded{};
  if (file.get_size() < sizeof(encoded)) return std::nullopt;
  std::memcpy(static_cast<void*>(&encoded), file.read_bytes(0, sizeof(encoded)).data(),
              sizeof(encoded));
  if (encoded.checksum != encoded.compute_checksum()) return std::nullopt;
  return StoreMetadata{encoded.id,
                       {static_cast<std::uint8_t>(encoded.state >> kStateBitCount),
                        static_cast<RecordState>(encoded.state % (1 << kStateBitCount)),
                        encoded.generation, encoded.digest},
                       {encoded.inode, encoded.change_time_ns}};
}

void write_store_metadata(const std::filesystem::path& path, const StoreMetadata& metadata) {
  const RecordVersion& version = metadata.last_written_version;
  EncodedMetadata encoded{metadata.database_stamp.inode,
                          metadata.database_stamp.change_time_ns,
                          metadata.last_written_id,
                          static_cast<std::uint8_t>(version.claim_version << kStateBitCount |
                                                    static_cast<int>(version.state)),
                          version.generation,
                          version.digest,
                          0};
  encoded.checksum = encoded.compute_checksum();
  if (!read_store_metadata(path))
    return write_file_durably(get_metadata_path(path), encoded.get_bytes(), 0644);
  const FileDescriptor file(get_metadata_path(path), O_WRONLY);
  file.write_bytes(0, encoded.get_bytes());
  // After a power loss, earlier contents would not show that the log has lost its last records.
  if (is_durability_enabled()) file.sync_file();
}

void remove_store_metadata(const std::filesystem::path& path) {
  remove_existing_file(get_metadata_path(path));
}

}  // namespace neroli
