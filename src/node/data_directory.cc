#include "node/data_directory.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/errors.h"
#include "node/cluster_config.h"

namespace neroli {

DataDirectory::DataDirectory(std::filesystem::path path, std::uint64_t cluster_id,
                             std::optional<NodeId> node_id)
    : path_(std::move(path)),
      expected_identity_(fmt::format("cluster {:016x} {}", cluster_id,
                                     node_id ? fmt::format("node {}", *node_id) : "worker")) {
  bind_directory();
}

void DataDirectory::restore_directory() {
  try {
    bind_directory();
  } catch (const std::runtime_error& error) {
    throw StorageError(error.what());
  }
}

void DataDirectory::bind_directory() {
  create_private_directory(path_);
  if (const FileIdentity identity = read_file_identity(path_); identity != locked_identity_) {
    locked_identity_ = {};
    if (!lock_.emplace(path_, O_RDONLY | O_DIRECTORY).try_lock()) {
      throw StorageError(
          fmt::format("data directory {} is in use by another node", path_.string()));
    }
    locked_identity_ = identity;
  }
  const std::filesystem::path identity_file = path_ / "identity";
  if (!has_file(identity_file)) {
    write_file_durably(identity_file, expected_identity_, 0644);
    return;
  }
  constexpr std::size_t kMaxIdentitySize = 256;
  const std::string identity = read_small_file(identity_file, kMaxIdentitySize);
  if (identity != expected_identity_) {
    throw InputError(
        fmt::format("data directory {} belongs to {:?}, not to {:?}; use this node's own or an "
                    "empty directory. "
                    "If nodes were added or removed, {}",
                    path_.string(), identity, expected_identity_, kResizeAdvice));
  }
}

}  // namespace neroli
