#pragma once

#include <cstddef>
#include <cstdint>

#include "base/memory_accountant.h"
#include "engine/protocol/search_tuning.h"

namespace neroli {

inline constexpr std::uint64_t kMinMemoryLimitBytes = std::uint64_t{64} << 20;
// Of a thread's memory, for what a new stepper holds. The accountant grants the rest.
inline constexpr std::uint64_t kPlannedGeneratorBytes = std::uint64_t{1} << 20;

// The sizes of the buffers that task planning and flow control bound. A node sets their sum aside,
// so that a search can always advance. Its accountant grants the rest of the memory.
struct MemoryPlan {
  std::size_t thread_count = 1;         // Tasks of one search that run at once.
  std::size_t scratch_bytes = 0;        // Per thread.
  std::uint64_t task_bytes = 0;         // The input and the output of one task.
  std::uint64_t task_buffer_bytes = 0;  // Either of the two.
  std::uint64_t trace_bytes = 0;        // The solution trace of one search.
  std::size_t link_count = 0;           // The links that have the next three buffers.
  std::size_t frame_size = 0;
  std::size_t hedge_bytes = 0;          // Copies of the unacknowledged frames of one link.
  std::uint64_t link_window_bytes = 0;  // Unprocessed bytes that one peer may have sent.
  std::uint64_t queue_bytes = 0;        // Bytes that wait for credit, and bytes that wait to spill.
  std::uint64_t log_queue_bytes = 0;    // Sent bytes that wait to be logged.
  std::uint64_t total_bytes = 0;        // Of all buffers above.
  std::uint64_t max_run_bytes =
      0;  // What the threads leave of the capacity. Received frames become runs.
};

// Returns how many of `thread_count` threads have memory for a task.
std::size_t count_task_threads(std::uint64_t memory_limit_bytes, std::size_t thread_count);

// Precondition of both: memory_limit_bytes >= kMinMemoryLimitBytes.
MemoryAccountant create_memory_accountant(std::uint64_t memory_limit_bytes,
                                          std::size_t thread_count, std::size_t node_count);
MemoryPlan plan_memory(std::uint64_t memory_limit_bytes, std::size_t thread_count,
                       std::size_t node_count, const SearchTuning& tuning);

// Returns the input keys of a task that fits plan.task_bytes, if expanding one position writes
// `output_bytes_per_position` and the member reads `round_key_count` keys in the round.
std::uint64_t plan_task_key_count(const MemoryPlan& plan, std::uint64_t round_key_count,
                                  std::uint64_t output_bytes_per_position,
                                  const SearchTuning& tuning);

}  // namespace neroli
