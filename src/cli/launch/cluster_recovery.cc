#include "cli/launch/cluster_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/cluster_access.h"
#include "cli/process.h"

namespace neroli::cli {
namespace {

// Returns the nodes outside `absent_ids`. Throws unless those run and are a majority, and each
// other node is absent or has no working store.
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
    const auto awaits_node = [&](const NodeStatus& other) {
      return std::ranges::count(other.awaited_ids, status.id) > 0;
    };
    if (absent_ids.contains(status.id) && status.state != NodeState::kUnreachable &&
        std::ranges::none_of(statuses, awaits_node))
      throw InputError(fmt::format("--without {0}: node {0} is running, not absent", status.id));
  }
  for (const NodeStatus& status : statuses) {
    if (absent_ids.contains(status.id) || status.state != NodeState::kUnreachable) continue;
    throw client::UnavailableError(fmt::format(
        "node {} is absent too ({}): start it, or add it to --without", status.id, status.detail));
  }
  return remaining_ids;
}

void require_no_records(const std::vector<NodeStatus>& statuses) {
  const auto stored = std::ranges::find_if(statuses, &NodeStatus::has_records);
  if (stored == statuses.end()) return;
  throw InputError(fmt::format(
      "node {} has job records, so this cluster is not new: see `cluster status`", stored->id));
}

}  // namespace

bool end_operator_wait(const ClusterConfig& config, const std::set<NodeId>& absent_ids,
                       RecoveryKind kind) {
  const std::vector<NodeStatus> statuses = probe_all_nodes(config);
  const std::vector<NodeId> node_ids = list_remaining_nodes(config, statuses, absent_ids);
  if (std::ranges::count(statuses, NodeState::kHealthy, &NodeStatus::state) == std::ssize(node_ids))
    return false;
  client::Json body{{"without", absent_ids}};
  if (kind == RecoveryKind::kBootstrap) {
    require_no_records(statuses);
    body["bootstrap"] = true;
  }
  const client::ClusterAccess access = create_cluster_access(config);
  const client::Request request{client::Method::kPost, "/v1/cluster/recover", body.dump()};
  run_indexed_tasks(node_ids.size(), [&](std::size_t index) {
    client::FailoverClient({{create_endpoint(config, node_ids[index])}, access.read_token})
        .send_request(request, [](const client::Json& reply) { return reply.contains("without"); });
  });
  wait_until_healthy(config, node_ids);
  return true;
}

}  // namespace neroli::cli
