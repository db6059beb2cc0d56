#include "cli/launch/start_space.h"

#include <map>
#include <string>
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
    const auto remove_job_files = [&](const std::string& job_id) {
      const auto entry = names.extract(job_id);
      for (const std::string& name : entry.mapped()) file_system->remove_file(name);
      has_removed_file = true;
    };
    for (const std::string& job_id : list_ended_jobs(config, names)) remove_job_files(job_id);
    while (!names.empty() && !has_start_space(*file_system))
      remove_job_files(std::string(names.begin()->first));
  } catch (const std::runtime_error&) {
    return has_removed_file;  // The caller reports the failure of the start.
  }
  return has_removed_file;
}

}  // namespace neroli::cli
