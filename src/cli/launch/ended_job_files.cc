#include "cli/launch/ended_job_files.h"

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

// Throws UnavailableError.
bool is_job_ended(client::JobClient& client, const std::string& job_id) {
  try {
    return !client::is_pending_job(client.get_job(job_id));
  } catch (const client::DeletedJobError&) {
    return true;
  } catch (const InputError&) {
    return false;  // The cluster lacks the job, or refuses the token.
  }
}

}  // namespace

bool remove_ended_job_files(const ClusterConfig& config, NodeId node_id,
                            const std::filesystem::path& data_directory) {
  bool has_removed_file = false;
  try {
    if (config.nodes.size() == 1 || !has_file(data_directory / "positions")) return false;
    const DataDirectory directory(data_directory, config.cluster_id, node_id);
    const auto file_system = create_posix_file_system(directory.get_position_directory(), {});
    std::map<std::string, std::vector<std::string>> names_by_job_id;
    for (const std::string& name : list_log_files(*file_system))
      names_by_job_id[get_file_job_id(name)].push_back(name);

    client::ClusterAccess access = create_cluster_access(config);
    access.retry_timeout = kQueryTimeout;
    client::JobClient client(std::move(access));
    for (const auto& [job_id, names] : names_by_job_id) {
      if (!is_job_ended(client, job_id)) continue;
      for (const std::string& name : names) file_system->remove_file(name);
      has_removed_file = true;
    }
  } catch (const std::runtime_error&) {
    return has_removed_file;  // The caller reports the failure of the start.
  }
  return has_removed_file;
}

}  // namespace neroli::cli
