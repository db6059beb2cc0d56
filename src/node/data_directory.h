#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "runtime/environment.h"
#include "storage/file_descriptor.h"

namespace neroli {

// An empty file in the data directory of a node that a resize has removed. Its store need not know
// of that, and beside empty nodes with a stale cluster.toml would look like a restored one.
inline constexpr const char* kRemovalMarkerName = "removed";

// Returns the content of the files `identity` and `identity.copy`. A worker has no `node_id`.
std::string format_directory_identity(std::uint64_t cluster_id, std::optional<NodeId> node_id);

// Does nothing unless `directory` has the identity of that node. Throws StorageError.
void write_removal_marker(const std::filesystem::path& directory, std::uint64_t cluster_id,
                          NodeId node_id);

// Holds the lock on a node's data directory, which is bound to one cluster and node ID at its first
// use. Otherwise one disk could count as two members of a majority.
class DataDirectory {
 public:
  // Throws InputError if the directory is bound to another node or has the removal marker, and
  // StorageError if it is locked or not accessible. A worker has no `node_id`.
  DataDirectory(std::filesystem::path path, std::uint64_t cluster_id,
                std::optional<NodeId> node_id);

  // Creates, locks and binds the directory again if another program has deleted it or its contents,
  // but not its parent. Throws StorageError. Only one thread may call it.
  void restore_directory();

  [[nodiscard]] std::filesystem::path get_record_store_path() const { return path_ / "jobs.db"; }
  [[nodiscard]] std::filesystem::path get_position_directory() const { return path_ / "positions"; }

  // Returns the random text by which deletions recognize a worker's directory, or none on a node.
  [[nodiscard]] const std::string& get_worker_directory_id() const { return worker_directory_id_; }

 private:
  void bind_directory();

  std::filesystem::path path_;
  std::string expected_identity_;
  std::string worker_directory_id_;
  std::optional<FileDescriptor> directory_lock_;  // It outlasts a deletion of the contents.
  std::optional<FileDescriptor> file_lock_;       // Only a lock on a file spans NFS hosts.
};

// True if the parent of `path` is a data directory, and a node uses that name, even if it is
// absent. Also true for the files of a job store that a data directory links to.
bool is_data_directory_entry(const std::filesystem::path& path);

}  // namespace neroli
