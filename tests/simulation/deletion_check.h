#pragma once

#include <vector>

#include "tests/simulation/promise_checker.h"

namespace neroli::simulation {

// Returns the boot ID of each node, or 0 for one that is not running.
std::vector<BootId> list_boot_ids(Cluster& cluster);

// Records that the nodes which `deletion` does not list have confirmed the erasure of `job`.
// `boot_ids` and `request_time` are those at the request.
void record_confirmations(Cluster& cluster, const Deletion& deletion,
                          const std::vector<BootId>& boot_ids, Duration request_time,
                          TrackedJob& job);

// Checks that the node's store and position files have nothing of `job` but its tombstones.
void check_node_erasure(Cluster& cluster, const TrackedJob& job, NodeId node_id);

// Checks that for each node that has confirmed the deletion and has not lost data since, and for
// each healthy one that has started after the deletion.
void check_erasure(Cluster& cluster, const TrackedJob& job);

}  // namespace neroli::simulation
