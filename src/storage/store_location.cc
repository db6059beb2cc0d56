#include "storage/store_location.h"

#include <fcntl.h>

#include <algorithm>
#include <iomanip>
#include <sstream>

#include "storage/file_descriptor.h"

namespace neroli {
namespace {

constexpr std::uint64_t kMaxLocationSize = std::uint64_t{16} << 10;

std::filesystem::path get_location_path(const std::filesystem::path& link_path) {
  return link_path.string() + "-location";
}

}  // namespace

std::optional<StoreLocation> read_store_location(const std::filesystem::path& link_path) {
  if (!has_file(get_location_path(link_path))) return std::nullopt;
  const FileDescriptor file(get_location_path(link_path), O_RDONLY);
  std::istringstream text(file.read_bytes(0, std::min(file.get_size(), kMaxLocationSize)));
  FileIdentity identity;
  std::string path;
  if (!(text >> identity.inode >> identity.birth_time_ns >> std::quoted(path))) return std::nullopt;
  return StoreLocation{identity, path};
}

void write_store_location(const std::filesystem::path& link_path,
                          const std::optional<StoreLocation>& location) {
  if (!location) return remove_existing_file(get_location_path(link_path));
  std::ostringstream text;
  text << location->database_identity.inode << ' ' << location->database_identity.birth_time_ns
       << ' ' << std::quoted(location->path.native()) << '\n';
  write_file_durably(get_location_path(link_path), text.str(), 0644);
}

bool has_other_store(const std::filesystem::path& path, const FileIdentity& database_identity) {
  if (has_file(path)) return read_file_identity(path) != database_identity;
  const std::optional<StoreMetadata> metadata = read_store_metadata(path);
  return metadata && metadata->database_identity != database_identity;
}

}  // namespace neroli
