#pragma once

#include <cstdint>
#include <optional>

namespace neroli {

// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();
std::uint64_t get_descriptor_limit();

// Returns the lower of RLIMIT_AS and RLIMIT_DATA, or std::nullopt if both are unlimited.
std::optional<std::uint64_t> get_address_space_limit();

// Raises the descriptor limit, ignores SIGPIPE and SIGXFSZ, and configures the allocator.
// Idempotent.
void configure_process();

// While SIGHUP is blocked in the calling thread, it stays pending and does not end the process.
void set_reload_signal_blocked(bool is_blocked);

// Trades speed for resident memory: unused parts of buffers get no huge pages, and freed buffers
// return to the system at once. Call it after configure_process.
void minimize_allocator_overhead();

// Makes all threads allocate from one arena. The tasks of a single worker alternate among a few
// threads, and the arena of each would otherwise grow to hold all runs.
void share_allocator_arena();

// Sets whether the shared arena's heap may get huge pages. While it may, the kernel also makes free
// pages resident again. The call does not cover the heap's later growth, but makes that rare.
void set_huge_heap_pages(bool is_enabled);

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
