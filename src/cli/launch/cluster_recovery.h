#pragma once

#include <cstdint>
#include <set>

#include "cli/launch/node_launcher.h"

namespace neroli::cli {

enum class RecoveryKind : std::uint8_t {
  kRecover,    // The running nodes serve the records that they have.
  kBootstrap,  // They have none, and start an empty cluster.
};

// Ends the wait of the running nodes, and returns true once they are healthy. Returns false if they
// are healthy already. Throws InputError or client::UnavailableError unless the nodes
// outside `absent_ids` run, are a majority and, for kBootstrap, have no records. A node of
// `absent_ids` may run only if its store does not work.
bool end_operator_wait(const ClusterConfig& config, const std::set<NodeId>& absent_ids,
                       RecoveryKind kind);

}  // namespace neroli::cli
