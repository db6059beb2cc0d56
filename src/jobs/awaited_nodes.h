#pragma once

#include <span>
#include <string>

#include "runtime/environment.h"

namespace neroli {

// Returns a clause that starts with "; " and tells the operator how to end the wait for the absent
// `node_ids`, or no text if there are none.
std::string format_awaited_nodes(std::span<const NodeId> node_ids);

// Like format_awaited_nodes, unless the node waits because a majority of the job stores is empty.
std::string format_start_advice(std::span<const NodeId> awaited_ids, bool has_empty_majority);

}  // namespace neroli
