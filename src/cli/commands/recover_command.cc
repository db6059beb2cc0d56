#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/commands/commands.h"
#include "cli/process.h"
#include "cli/terminal.h"

namespace neroli::cli {
namespace {

// Returns the nodes outside `absent_ids`. Throws unless exactly those run, and are a majority.
std::vector<NodeId> list_remaining_nodes(const ClusterConfig& config,
                                         const std::vector<NodeStatus>& statuses,
                                         const std::set<NodeId>& absent_ids) {
  for (const NodeId id : absent_ids) std::ignore = config.get_node(id);
  std::vector<NodeId> remaining_ids = config.list_ids();
  std::erase_if(remaining_ids, [&](NodeId id) { return absent_ids.contains(id); });
  if (!create_configuration(config)->is_quorum(remaining_ids)) {
    throw InputError(fmt::format(
        "--without names {} of {} nodes, but a majority must remain: start the others of them "
        "with empty data directories first",
        absent_ids.size(), statuses.size()));
  }
  for (const NodeStatus& status : statuses) {
    if (absent_ids.contains(status.id) && status.state != NodeState::kUnreachable)
      throw InputError(fmt::format("--without {0}: node {0} is running, not absent", status.id));
  }
  for (const NodeStatus& status : statuses) {
    if (absent_ids.contains(status.id) || status.state != NodeState::kUnreachable) continue;
    throw client::UnavailableError(fmt::format(
        "node {} is absent too ({}): start it, or add it to --without", status.id, status.detail));
  }
  return remaining_ids;
}

}  // namespace

ExitStatus run_cluster_recover(const Options& options) {
  const ClusterConfig config = load_cluster_config(
      std::filesystem::path(options.cluster.directory) / kClusterConfigFileName);
  const std::set<NodeId> absent_ids(options.cluster.node_ids.begin(),
                                    options.cluster.node_ids.end());
  const std::vector<NodeStatus> statuses = probe_all_nodes(config);
  const std::vector<NodeId> node_ids = list_remaining_nodes(config, statuses, absent_ids);
  if (std::ranges::count(statuses, NodeState::kHealthy, &NodeStatus::state) ==
      std::ssize(node_ids)) {
    fmt::print("No node waits for an absent one, so nothing has changed.\n");
    return ExitStatus::kSuccess;
  }
  const std::string absent_text = fmt::format("{}", fmt::join(absent_ids, ", "));
  print_warning(fmt::format(
      "if a running node has an old or empty disk, the changes that only node {} has stored are "
      "lost: such jobs get 404 or run again, and such cancellations and deletions are undone",
      absent_text));
  const client::ClusterAccess access = create_cluster_access(config);
  const client::Request request{client::Method::kPost, "/v1/cluster/recover",
                                client::Json{{"without", absent_ids}}.dump()};
  run_indexed_tasks(node_ids.size(), [&](std::size_t index) {
    client::FailoverClient({{create_endpoint(config, node_ids[index])}, access.read_token})
        .send_request(request, [](const client::Json& body) { return body.contains("without"); });
  });
  wait_until_healthy(config, node_ids);
  fmt::print("The cluster is ready without node {}. If it returns, its jobs are merged.\n",
             absent_text);
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
