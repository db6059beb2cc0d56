#include "node/data_directory.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/errors.h"
#include "node/cluster_config.h"

namespace neroli {

DataDirectory::DataDirectory(std::filesystem::path path, std::uint64_t cluster_id,
                             std::optional<NodeId> node_id)
    : path_(std::move(path)) {
  create_private_directory(path_);
  if (!lock_.emplace(path_, O_RDONLY | O_DIRECTORY).try_lock()) {
    throw StorageError(fmt::format("data directory {} is in use by another node", path_.string()));
  }
  const std::filesystem::path identity_file = path_ / "identity";
  const std::string expected_identity = fmt::format(
      "cluster {:016x} {}", cluster_id, node_id ? fmt::format("node {}", *node_id) : "worker");
  if (!std::filesystem::exists(identity_file)) {
    write_file_durably(identity_file, expected_identity, 0644);
    return;
  }
  constexpr std::size_t kMaxIdentitySize = 256;
  const std::string identity = read_small_file(identity_file, kMaxIdentitySize);
  if (identity != expected_identity) {
    throw InputError(
        fmt::format("data directory {} belongs to {:?}, not to {:?}; use this node's own or an "
                    "empty directory. "
                    "If nodes were added or removed, {}",
                    path_.string(), identity, expected_identity, kResizeAdvice));
  }
}

}  // namespace neroli
