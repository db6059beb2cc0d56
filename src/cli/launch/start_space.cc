#include "cli/launch/start_space.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "client/job_client.h"
#include "engine/log/search_log.h"
#include "node/data_directory.h"
#include "storage/posix_file_system.h"

namespace neroli::cli {
namespace {

constexpr std::chrono::seconds kQueryTimeout{2};

using NamesByJobId = std::map<std::string, std::vector<std::string>>;

// After an error, it omits the remaining jobs.
std::vector<std::string> list_ended_jobs(const ClusterConfig& config, const NamesByJobId& names) {
  std::vector<std::string> job_ids;
  if (config.nodes.size() == 1) return job_ids;
  try {
    client::ClusterAccess access = create_cluster_access(config);
    access.retry_timeout = kQueryTimeout;
    client::JobClient client(std::move(access));
    for (const auto& [job_id, job_names] : names) {
      try {
        if (!client::is_pending_job(client.get_job(job_id))) job_ids.push_back(job_id);
      } catch (const client::DeletedJobError&) {
        job_ids.push_back(job_id);
      } catch (const InputError&) {
        continue;  // The cluster lacks the job, or refuses the token.
      }
    }
  } catch (const std::runtime_error&) {
    return job_ids;
  }
  return job_ids;
}

bool is_on_same_volume(const std::filesystem::path& first, const std::filesystem::path& second) {
  struct stat first_status{};
  struct stat second_status{};
  return ::stat(first.c_str(), &first_status) == 0 && ::stat(second.c_str(), &second_status) == 0 &&
         first_status.st_dev == second_status.st_dev;
}

// Removes the unreadable files, and lists the others by the work that their loss repeats: outputs,
// then snapshots, then trace entries, and the earliest step first.
std::vector<std::string> list_files_by_value(FileSystem& file_system) {
  std::map<std::string, std::pair<int, std::uint64_t>> values;
  std::vector<std::string> names;
  for (const LogEntry& entry : read_log_files(file_system)) {
    const wire::EntryKind kind = entry.header.kind();
    const int rank = kind == wire::ENTRY_KIND_TRACE ? 2 : int{kind == wire::ENTRY_KIND_SNAPSHOT};
    const auto [value, is_new] = values.try_emplace(entry.content.file->get_name());
    value->second = std::max(value->second, std::pair(rank, entry.header.step()));
    if (is_new) names.push_back(value->first);
  }
  std::ranges::sort(names, {}, [&](const std::string& name) { return values.at(name); });
  return names;
}

// Only a write shows an exceeded quota.
bool has_start_space(FileSystem& file_system) {
  try {
    file_system.create_temporary_file()->append_bytes(std::string(kMinStartBytes, '0'));
    return true;
  } catch (const DiskFullError&) {
    return false;
  }
}

}  // namespace

bool free_start_space(const ClusterConfig& config, NodeId node_id,
                      const std::filesystem::path& data_directory) {
  bool has_removed_file = false;
  try {
    if (!has_file(data_directory / "positions")) return false;
    const DataDirectory directory(data_directory, config.cluster_id, node_id);
    const auto file_system =
        create_posix_file_system(directory.get_position_directory(), {.min_free_bytes = 0});
    NamesByJobId names;
    for (const std::string& name : list_log_files(*file_system))
      names[get_file_job_id(name)].push_back(name);
    for (const std::string& job_id : list_ended_jobs(config, names)) {
      for (const std::string& name : names.at(job_id)) file_system->remove_file(name);
      has_removed_file = true;
    }
    if (names.empty() || !is_on_same_volume(data_directory, directory.get_position_directory()) ||
        has_start_space(*file_system))
      return has_removed_file;
    has_removed_file = true;
    for (const std::string& name : list_files_by_value(*file_system)) {
      if (has_start_space(*file_system)) break;
      file_system->remove_file(name);
    }
  } catch (const std::runtime_error&) {
    return has_removed_file;  // The caller reports the failure of the start.
  }
  return has_removed_file;
}

}  // namespace neroli::cli
