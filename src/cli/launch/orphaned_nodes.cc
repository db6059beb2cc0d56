#include "cli/launch/orphaned_nodes.h"

#include <fmt/format.h>

#include <cstdlib>
#include <vector>

#include "cli/launch/node_launcher.h"

namespace neroli::cli {

// The port distinguishes clusters without a cluster_nonce, which can have equal IDs.
std::string format_node_environment_entry(const ClusterConfig& config, NodeId node_id) {
  return fmt::format("NEROLI_LAUNCHED_NODE={}/{}/{}", format_cluster_id(config.cluster_id), node_id,
                     config.nodes[node_id].peer_address.port);
}

bool is_launched_node() { return secure_getenv("NEROLI_LAUNCHED_NODE") != nullptr; }

// A node holds its pid file as descriptor 3. The path alone is no proof, because another cluster
// can have used the same directory.
std::string format_orphan_stop_script(const ClusterConfig& config,
                                      std::span<const NodeId> node_ids) {
  std::vector<std::string> entries;
  for (const NodeId node_id : node_ids)
    entries.push_back(format_node_environment_entry(config, node_id));
  return fmt::format(
      R"(list_orphans() {{ find /proc/[0-9]*/fd/3 -maxdepth 0 -lname '*/node-*.pid (deleted)' )"
      R"(2>/dev/null | while IFS=/ read -r root proc pid rest; do )"
      R"(if grep -qszxF -e {0} "/proc/$pid/environ"; then echo "$pid"; fi; done; }}; )"
      R"(pids=$(list_orphans); for signal in TERM KILL; do test -n "$pids" || break; )"
      R"(kill -s $signal $pids 2>/dev/null || :; kill -s CONT $pids 2>/dev/null || :; )"
      R"(deadline=$(($(date +%s) + {1})); )"
      R"(while test -n "$pids" && test $(date +%s) -lt $deadline; do )"
      R"(sleep 0.1; pids=$(list_orphans); done; done; )"
      R"(test -z "$pids" || {{ printf %s "process $(echo $pids) of a node did not stop"; exit 1; }})",
      fmt::join(entries, " -e "), kNodeStopTimeout.count());
}

}  // namespace neroli::cli
