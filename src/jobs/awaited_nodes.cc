#include "jobs/awaited_nodes.h"

#include <fmt/format.h>

namespace neroli {

std::string format_awaited_nodes(std::span<const NodeId> node_ids) {
  if (node_ids.empty()) return "";
  return fmt::format(
      "; the cluster waits for absent node {0}, whose disk may hold the latest jobs. Start it, "
      "even with an empty disk, or if it will not return, run `neroli cluster recover --dir DIR "
      "--without {0}`",
      fmt::join(node_ids, ","));
}

}  // namespace neroli
