#pragma once

#include <cstddef>

#include "node/node_options.h"

namespace neroli {

// Divides the limit on open files, so that neither clients nor workers can exhaust it. It also
// leaves one descriptor per node, and a reserve for files.
struct DescriptorBudget {
  std::size_t http_connection_count = 0;
  // For workers and for handshakes.
  std::size_t additional_socket_count = 0;
  // The same if a coordinator with a higher limit lists more workers. They take from the other
  // parts.
  std::size_t max_additional_socket_count = 0;
  // The workers that fit into additional_socket_count beside the handshakes.
  std::size_t worker_count = 0;
};

// Precondition: `options` is a result of resolve_node_options.
DescriptorBudget compute_descriptor_budget(const NodeOptions& options);

}  // namespace neroli
