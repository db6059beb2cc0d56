#include "node/data_directory.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <random>
#include <regex>
#include <string_view>

#include "base/errors.h"
#include "node/cluster_config.h"
#include "storage/store_metadata.h"

namespace neroli {
namespace {

constexpr std::string_view kStoreSuffixPattern =
    R"((\.salvaged|\.salvaging|(\.\d{1,9})?\.corrupt)?(-(wal|shm|journal|meta|origin|location))?)";

std::array<std::filesystem::path, 2> list_identity_paths(const std::filesystem::path& directory) {
  return {directory / "identity", directory / "identity.copy"};
}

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

constexpr const char* kWorkerDirectoryIdName = "directory-id";

// Returns no text if the file is absent or empty. Any other text is an ID.
std::string read_worker_directory_id(const std::filesystem::path& directory) {
  constexpr std::uint64_t kDirectoryIdSize = 16;
  if (!has_file(directory / kWorkerDirectoryIdName)) return "";
  const FileDescriptor file(directory / kWorkerDirectoryIdName, O_RDONLY);
  return file.read_bytes(0, std::min(file.get_size(), kDirectoryIdSize));
}

// Recognizes a job store by its metadata, because the target of a link can have any path.
bool is_job_store_file(const std::filesystem::path& path) {
  static const std::regex kSuffix(fmt::format("{}$", kStoreSuffixPattern));
  const std::filesystem::path database_path =
      path.parent_path() / std::regex_replace(path.filename().string(), kSuffix, "");
  std::error_code error;
  try {
    return is_regular_file(get_metadata_path(database_path), error) &&
           read_store_metadata(database_path).has_value();
  } catch (const StorageError&) {
    return true;  // A rename can replace a file that is unreadable.
  }
}

// Locks `path`, unless `lock` already holds that file. Returns false if another process does.
bool hold_lock(std::optional<FileDescriptor>& lock, const std::filesystem::path& path, int flags) {
  std::error_code error;
  return (lock && equivalent(lock->get_descriptor_path(), path, error)) ||
         lock.emplace(path, flags).try_lock();
}

}  // namespace

std::string format_directory_identity(std::uint64_t cluster_id, std::optional<NodeId> node_id) {
  return fmt::format("cluster {:016x} {}", cluster_id,
                     node_id ? fmt::format("node {}", *node_id) : "worker");
}

void write_removal_marker(const std::filesystem::path& directory, std::uint64_t cluster_id,
                          NodeId node_id) {
  if (std::ranges::count(list_identity_paths(directory),
                         format_directory_identity(cluster_id, node_id), read_identity) > 0) {
    write_file_durably(directory / kRemovalMarkerName, "", 0644);
  }
}

DataDirectory::DataDirectory(std::filesystem::path path, std::uint64_t cluster_id,
                             std::optional<NodeId> node_id)
    : path_(std::move(path)), expected_identity_(format_directory_identity(cluster_id, node_id)) {
  create_private_directory(path_);
  if (node_id && has_file(path_ / kRemovalMarkerName)) {
    throw InputError(fmt::format(
        "data directory {} belongs to a node that has been removed from its cluster by a resize",
        path_.string()));
  }
  if (!node_id) {
    std::random_device device;
    worker_directory_id_ = read_worker_directory_id(path_);
    if (worker_directory_id_.empty())
      worker_directory_id_ = fmt::format("{:08x}{:08x}", device(), device());
  }
  bind_directory();
}

void DataDirectory::restore_directory() {
  try {
    restore_private_directory(path_);
    bind_directory();
  } catch (const std::runtime_error& error) {
    // The directory's owner must be able to lock it.
    directory_lock_.reset();
    file_lock_.reset();
    throw StorageError(error.what());
  }
}

void DataDirectory::bind_directory() {
  if (!hold_lock(directory_lock_, path_, O_RDONLY | O_DIRECTORY) ||
      !hold_lock(file_lock_, path_ / "lock", O_RDWR | O_CREAT)) {
    throw StorageError(fmt::format("data directory {} is in use by another node", path_.string()));
  }
  // With two copies, damage to one does not make the directory another node's.
  const std::array paths = list_identity_paths(path_);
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
  if (worker_directory_id_.empty() || read_worker_directory_id(path_) == worker_directory_id_)
    return;
  try {
    write_file_durably(path_ / kWorkerDirectoryIdName, worker_directory_id_, 0644);
  } catch (const StorageError&) {
    // A worker must start on a full disk, to remove its files. Its address then identifies it.
    worker_directory_id_.clear();
  }
}

bool is_data_directory_entry(const std::filesystem::path& path) {
  static const std::regex kEntryNames(fmt::format(
      R"(identity(\.copy)?|directory-id|lock|positions|removed|cluster-[0-9a-f]{{16}}|jobs\.db{})",
      kStoreSuffixPattern));
  if (is_job_store_file(path)) return true;
  if (!std::regex_match(path.filename().string(), kEntryNames)) return false;
  return std::ranges::any_of(
      list_identity_paths(path.parent_path()), [](const auto& identity_path) {
        std::error_code error;
        try {
          return is_regular_file(identity_path, error) && !read_identity(identity_path).empty();
        } catch (const StorageError&) {
          return true;  // A rename can replace a file that is unreadable.
        }
      });
}

}  // namespace neroli
