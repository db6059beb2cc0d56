#include "node/bootstrap_permission.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <stdexcept>

#include "jobs/job_record.h"
#include "storage/file_descriptor.h"
#include "storage/store_note.h"

namespace neroli {
namespace {

// The secret distinguishes clusters whose cluster.toml has no nonce.
StoreNote create_use_note(const ClusterConfig& config) {
  return {fmt::format("{:016x}:used:{:016x}", config.cluster_id,
                      compute_record_digest(read_peer_secret(config))),
          "/"};
}

bool is_writable_directory(const std::filesystem::path& directory) {
  return ::access(directory.c_str(), W_OK) == 0;
}

}  // namespace

std::string format_use_marker_name(std::uint64_t cluster_id) {
  return std::string(kUseMarkerPrefix) + format_cluster_id(cluster_id);
}

bool is_cluster_used(const std::filesystem::path& directory, const ClusterConfig& config) {
  return !config.may_bootstrap || config.epoch > 0 ||
         has_file(directory / format_use_marker_name(config.cluster_id)) ||
         !create_use_note(config).read_bytes().empty();
}

bool permits_bootstrap(const std::filesystem::path& directory, const ClusterConfig& config) {
  return is_writable_directory(directory) && !is_cluster_used(directory, config);
}

std::optional<std::string> record_cluster_use(const std::filesystem::path& directory,
                                              const ClusterConfig& config) {
  try {
    // The nodes of one directory can all do this at once, so no temporary file is renamed.
    if (is_writable_directory(directory)) {
      const FileDescriptor marker(directory / format_use_marker_name(config.cluster_id),
                                  O_RDONLY | O_CREAT, 0644);
      if (is_durability_enabled()) FileDescriptor(directory, O_RDONLY | O_DIRECTORY).sync_file();
    }
    create_use_note(config).write_bytes("used");
    return std::nullopt;
  } catch (const std::runtime_error& error) {
    return fmt::format(
        "cannot record that the cluster is used: {}; put `may_bootstrap = false` into {}",
        error.what(), (directory / kClusterConfigFileName).string());
  }
}

}  // namespace neroli
