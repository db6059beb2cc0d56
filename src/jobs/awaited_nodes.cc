#include "jobs/awaited_nodes.h"

#include <fmt/format.h>

namespace neroli {

std::string format_awaited_nodes(std::span<const NodeId> node_ids) {
  if (node_ids.empty()) return "";
  return fmt::format(
      "; the cluster waits for node {0}, which is absent or cannot use its job store, and may hold "
      "the latest jobs. Start or repair it, "
      "even with an empty disk, or if it will not return, run `neroli cluster recover --dir DIR "
      "--without {0}`",
      fmt::join(node_ids, ","));
}

std::string format_start_advice(std::span<const NodeId> awaited_ids, bool has_empty_majority) {
  if (!has_empty_majority) return format_awaited_nodes(awaited_ids);
  return fmt::format(
      "; a majority of the nodes has started with an empty or incomplete job store. If they have "
      "data, stop them "
      "and correct their data directories. To serve the jobs of the other nodes, start those and "
      "run `neroli cluster recover --dir DIR`. If the cluster is new, or every store is lost, run "
      "`neroli cluster bootstrap --dir DIR`{}",
      awaited_ids.empty() ? "" : fmt::format(". Node {} is absent", fmt::join(awaited_ids, ",")));
}

}  // namespace neroli
