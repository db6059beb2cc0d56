#pragma once

#include <cstddef>
#include <cstdint>

#include "engine/search_tuning.h"

namespace neroli {

inline constexpr std::uint64_t kMinMemoryLimitBytes = std::uint64_t{64} << 20;

// How a node divides its memory limit. The sum leaves slack for the allocator.
struct MemoryPlan {
  std::size_t worker_count = 1;      // Tasks of one search that run at once.
  std::size_t scratch_bytes = 0;     // Per worker.
  std::uint64_t task_key_count = 0;  // Input keys per task, which bounds its output.
  std::uint64_t run_bytes = 0;       // All jobs' runs; the excess spills to disk.
  std::uint64_t max_run_bytes = 0;   // Including the sparse indices of spilled runs.
  std::uint64_t trace_bytes = 0;     // The solution trace of one search.
  std::size_t frame_size = 0;
  std::size_t hedge_bytes = 0;          // Copies of the unacknowledged frames of one link.
  std::uint64_t link_window_bytes = 0;  // Unprocessed bytes that one peer may have sent.
  std::uint64_t queue_bytes = 0;        // Bytes that wait for credit, and bytes that wait to spill.
};

// Precondition: memory_limit_bytes >= kMinMemoryLimitBytes.
MemoryPlan plan_memory(std::uint64_t memory_limit_bytes, std::size_t thread_count,
                       std::size_t node_count, const SearchTuning& tuning);

}  // namespace neroli
