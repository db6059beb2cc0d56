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

std::filesystem::path get_use_marker_path(const std::filesystem::path& directory,
                                          const ClusterConfig& config) {
  return directory / ("used-" + format_cluster_id(config.cluster_id));
}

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

bool is_cluster_used(const std::filesystem::path& directory, const ClusterConfig& config) {
  return !config.may_bootstrap || config.epoch > 0 ||
         has_file(get_use_marker_path(directory, config)) ||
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
      const FileDescriptor marker(get_use_marker_path(directory, config), O_RDONLY | O_CREAT, 0644);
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
