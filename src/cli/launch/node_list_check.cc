#include "cli/launch/node_list_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"

namespace neroli::cli {
namespace {

[[noreturn]] void throw_outdated_directory(const std::string& omitted_nodes) {
  throw InputError(fmt::format(
      "this cluster.toml predates a resize, so the command would omit {}: copy the files of the "
      "directory that ran `cluster resize`, or repeat that command if it was interrupted here",
      omitted_nodes));
}

}  // namespace

void require_listed_nodes(const ClusterConfig& config, std::span<const NodeStatus> statuses) {
  const NodeStatus& newest = *std::ranges::max_element(statuses, {}, &NodeStatus::epoch);
  if (newest.epoch <= config.epoch) return;
  std::vector<NodeId> omitted_ids = newest.configured_ids;
  std::erase_if(omitted_ids, [&](NodeId id) { return config.find_node(id) != nullptr; });
  if (!omitted_ids.empty())
    throw_outdated_directory(fmt::format("node {}", fmt::join(omitted_ids, ", ")));
}

void require_current_node_list(const ManagedCluster& cluster, NodeLauncher& launcher,
                               std::span<const NodeStatus> statuses) {
  const ClusterConfig& config = cluster.config;
  require_listed_nodes(config, statuses);
  if (std::ranges::count(statuses, NodeState::kHealthy, &NodeStatus::state) > 0) return;
  // The joint epoch has the nodes of the joining epoch before it.
  const std::uint32_t last_epoch = config.epoch + (config.phase == ResizePhase::kJoining ? 1 : 0);
  if (launcher.find_marker_epoch() > last_epoch)
    throw_outdated_directory("any nodes that it has added");
}

}  // namespace neroli::cli
