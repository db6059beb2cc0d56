#include "engine/memory_plan.h"

#include <algorithm>

#include "base/check.h"

namespace neroli {
namespace {

constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
// Code, connections, the job store and the HTTP server.
constexpr std::uint64_t kProcessBytes = 40 * kMebibyte;
// The part of that which a node can do without, to avoid failing a job.
constexpr std::uint64_t kProcessSlackBytes = 8 * kMebibyte;
// A task's loaded input, its output and the serialized copy, for a parking puzzle.
constexpr std::uint64_t kTaskBytesPerKey = 16;

}  // namespace

MemoryPlan plan_memory(std::uint64_t memory_limit_bytes, std::size_t thread_count,
                       std::size_t node_count, const SearchTuning& tuning) {
  CHECK(memory_limit_bytes >= kMinMemoryLimitBytes, "memory_limit_bytes={} is below {}",
        memory_limit_bytes, kMinMemoryLimitBytes);
  const std::uint64_t available = memory_limit_bytes - kProcessBytes;
  const std::uint64_t peer_count = std::min<std::uint64_t>(node_count, 64);

  MemoryPlan plan;
  plan.worker_count = std::clamp<std::size_t>(available / (12 * kMebibyte), 1, thread_count);
  plan.scratch_bytes = std::clamp(available / 4 / plan.worker_count, 2 * kMebibyte, 64 * kMebibyte);
  plan.task_key_count =
      std::min(available / 6 / plan.worker_count / kTaskBytesPerKey, tuning.max_task_key_count);
  plan.trace_bytes = tuning.trace_memory_bytes.value_or(std::min(available / 16, 64 * kMebibyte));
  plan.frame_size = std::min<std::uint64_t>(available / 64 / peer_count, tuning.max_frame_size);
  plan.link_window_bytes = std::min(available / 16 / peer_count, 16 * tuning.max_frame_size);
  plan.hedge_bytes = 2 * plan.frame_size;
  plan.queue_bytes = std::min(available / 32, 128 * tuning.max_frame_size);

  const std::uint64_t buffer_bytes =
      plan.trace_bytes +
      plan.worker_count * (plan.scratch_bytes + plan.task_key_count * kTaskBytesPerKey) +
      peer_count * (plan.link_window_bytes + 2 * plan.frame_size + plan.hedge_bytes) +
      2 * plan.queue_bytes;
  plan.run_bytes = tuning.run_memory_bytes.value_or((available - buffer_bytes) * 2 / 3);
  plan.max_run_bytes = available - buffer_bytes + kProcessSlackBytes;
  return plan;
}

}  // namespace neroli
