#pragma once

#include <cstddef>
#include <cstdint>

#include "cli/process.h"

namespace neroli::cli {

struct LoopbackListener {
  UniqueDescriptor socket;
  std::uint16_t port = 0;
};

// Listens on 127.0.0.1. With port 0, the kernel selects a free port. Throws std::system_error.
LoopbackListener listen_on_loopback(std::uint16_t port);

// Returns the first of `port_count` consecutive ports that are free now. The range is random, so
// that clusters which are not running yet rarely collide. It lies above every port that browsers
// block, and below the ephemeral ports.
// Throws InputError if none is found. Precondition: port_count <= 2 * kMaxNodeCount.
std::uint16_t find_free_port_range(std::size_t port_count);

}  // namespace neroli::cli
