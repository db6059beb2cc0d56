#pragma once

#include <cstdint>

namespace neroli {

// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();

// Raises the descriptor limit, ignores SIGPIPE and SIGXFSZ, and configures the allocator.
// Idempotent.
void configure_process();

// Returns the allocator's free pages to the system. It can take long.
void release_free_memory();

// Makes the calling thread yield the core to the event thread whenever that wakes up.
void lower_thread_priority();

// Asks the scheduler to run the calling thread soon after each wake-up.
void request_low_thread_latency();

struct ProcessUsage {
  double cpu_seconds = 0;
  std::uint64_t resident_bytes = 0;
  std::uint64_t peak_resident_bytes = 0;
};

ProcessUsage get_process_usage();

}  // namespace neroli
