#include <fmt/format.h>

#include <set>

#include "cli/commands/commands.h"
#include "cli/launch/cluster_recovery.h"
#include "cli/launch/cluster_setup.h"
#include "cli/launch/cluster_start.h"
#include "cli/terminal.h"
#include "node/bootstrap_permission.h"

namespace neroli::cli {
namespace {

// Prints a line and returns false if the nodes do not wait.
bool run_recovery(const Options& options, RecoveryKind kind) {
  const ManagedCluster cluster = open_managed_cluster(options);
  const std::vector<NodeId>& absent_ids = options.cluster.node_ids;
  const bool has_changed =
      end_operator_wait(cluster.config, {absent_ids.begin(), absent_ids.end()}, kind);
  if (!has_changed) fmt::print("No node waits, so nothing has changed.\n");
  // A pod has the files of a new cluster forever, but cannot write them.
  if (cluster.settings.is_new && permits_bootstrap(cluster.directory, cluster.config)) {
    const UniqueDescriptor lock = lock_cluster_directory(cluster.directory);
    forbid_bootstrap(cluster);
  }
  return has_changed;
}

}  // namespace

ExitStatus run_cluster_bootstrap(const Options& options) {
  if (run_recovery(options, RecoveryKind::kBootstrap))
    fmt::print("The cluster is ready, and has no jobs.\n");
  return ExitStatus::kSuccess;
}

ExitStatus run_cluster_recover(const Options& options) {
  if (!run_recovery(options, RecoveryKind::kRecover)) return ExitStatus::kSuccess;
  print_warning(
      "if a running node has an old or empty disk, the changes that no running node has stored "
      "are lost: such jobs get 404 or run again, and such cancellations and deletions are undone");
  if (options.cluster.node_ids.empty()) {
    fmt::print("The cluster is ready.\n");
  } else {
    fmt::print("The cluster is ready without node {}. If it returns, its jobs are merged.\n",
               fmt::join(options.cluster.node_ids, ", "));
  }
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
