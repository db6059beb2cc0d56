#pragma once

#include <cstddef>
#include <cstdint>

#include "cli/process.h"

namespace neroli::cli {

struct LoopbackListener {
  FileDescriptor socket;
  std::uint16_t port = 0;
};

// Listens on 127.0.0.1. With port 0, the kernel selects a free port. Throws std::system_error.
LoopbackListener listen_on_loopback(std::uint16_t port);

// Returns the least port, from `first_port`, that starts `port_count` ports that are free now.
// Throws InputError if there is no such range.
std::uint16_t find_free_port_range(std::uint16_t first_port, std::size_t port_count);

}  // namespace neroli::cli
