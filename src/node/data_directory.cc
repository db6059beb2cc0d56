#include "node/data_directory.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <regex>

#include "base/errors.h"
#include "node/cluster_config.h"

namespace neroli {
namespace {

// Returns no text if the file is absent or damaged.
std::string read_identity(const std::filesystem::path& path) {
  constexpr std::uint64_t kMaxIdentitySize = 256;
  if (!has_file(path)) return "";
  const FileDescriptor file(path, O_RDONLY);
  std::string text = file.read_bytes(0, std::min(file.get_size(), kMaxIdentitySize));
  const bool is_valid =
      std::regex_match(text, std::regex("cluster [0-9a-f]{16} (node [0-9]+|worker)"));
  return is_valid ? text : "";
}

}  // namespace

DataDirectory::DataDirectory(std::filesystem::path path, std::uint64_t cluster_id,
                             std::optional<NodeId> node_id)
    : path_(std::move(path)),
      expected_identity_(fmt::format("cluster {:016x} {}", cluster_id,
                                     node_id ? fmt::format("node {}", *node_id) : "worker")) {
  create_private_directory(path_);
  bind_directory();
}

void DataDirectory::restore_directory() {
  try {
    restore_private_directory(path_);
    bind_directory();
  } catch (const std::runtime_error& error) {
    // The directory's owner must be able to lock it.
    lock_.reset();
    locked_identity_ = {};
    throw StorageError(error.what());
  }
}

void DataDirectory::bind_directory() {
  if (const FileIdentity identity = read_file_identity(path_); identity != locked_identity_) {
    locked_identity_ = {};
    if (!lock_.emplace(path_, O_RDONLY | O_DIRECTORY).try_lock()) {
      throw StorageError(
          fmt::format("data directory {} is in use by another node", path_.string()));
    }
    locked_identity_ = identity;
  }
  // With two copies, damage to one does not make the directory another node's.
  const std::array paths = {path_ / "identity", path_ / "identity.copy"};
  const std::array identities = {read_identity(paths[0]), read_identity(paths[1])};
  const std::string& identity = identities[identities[0].empty() ? 1 : 0];
  if (!identity.empty() && std::ranges::count(identities, expected_identity_) == 0) {
    throw InputError(
        fmt::format("data directory {} belongs to {:?}, not to {:?}; use this node's own or an "
                    "empty directory. "
                    "If nodes were added or removed, {}",
                    path_.string(), identity, expected_identity_, kResizeAdvice));
  }
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (identities[index] != expected_identity_) {
      write_file_durably(paths[index], expected_identity_, 0644);
    }
  }
}

}  // namespace neroli
