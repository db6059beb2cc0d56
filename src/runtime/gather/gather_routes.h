#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "runtime/roster.h"

namespace neroli {

// One message of a gather: `receiver` delivers the request to `targets`, which may include itself.
struct GatherRoute {
  NodeId receiver = 0;
  std::vector<NodeId> targets;
};

struct RoutingContext {
  NodeId node_id = 0;
  std::function<bool(NodeId)> can_relay;
  std::uint64_t rotation = 0;  // Varies the choice among candidates that may all be unreachable.
  // Set after a timeout: uses more and smaller subtrees, which bounds the number of timeouts that
  // follow one another when many nodes are down.
  bool is_urgent = false;
};

// Splits `targets` into subtrees, first along this node's row and then along each column. It leaves
// the grid links only where the node that joins the row to a column cannot relay. Workers
// have subtrees of their own, and never relay for a node.
// Precondition: `targets` is ascending and does not contain context.node_id.
std::vector<GatherRoute> plan_routes(const RoutingContext& context,
                                     const Configuration& configuration,
                                     const std::vector<NodeId>& targets);

// Returns a node that can relay and has grid links to both this node and `target`.
std::optional<NodeId> choose_detour(const RoutingContext& context, const Roster& roster,
                                    NodeId target);

}  // namespace neroli
