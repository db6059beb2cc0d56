#pragma once

#include <cstddef>
#include <vector>

#include "runtime/environment.h"

namespace neroli {

// Returns the machines that can store copies of this machine's log entries, the best first: those
// on another host, then with `prefers_nodes` the nodes, because rented workers vanish together.
// The first receivers of all machines are spread evenly. They are grid neighbors, whose links are
// open, but have distant IDs, because machines with adjacent IDs share a rack and fail together.
std::vector<NodeId> list_copy_receivers(const Environment& environment, bool prefers_nodes);

// Returns how many machines can send their parts of one checkpoint to `receiver`, at least 1.
std::size_t count_copy_senders(const Environment& environment, NodeId receiver);

}  // namespace neroli
