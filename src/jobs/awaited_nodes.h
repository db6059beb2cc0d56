#pragma once

#include <span>
#include <string>

#include "runtime/environment.h"

namespace neroli {

// Returns a clause that starts with "; " and tells the operator how to end the wait for the absent
// `node_ids`, or no text if there are none.
std::string format_awaited_nodes(std::span<const NodeId> node_ids);

}  // namespace neroli
