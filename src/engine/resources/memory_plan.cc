#include "engine/resources/memory_plan.h"

#include <algorithm>

#include "base/check.h"

namespace neroli {
namespace {

constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
// Code, stacks and the job store's cache, which the accountant does not grant.
constexpr std::uint64_t kProcessBytes = 24 * kMebibyte;
// The buffers are shares of the memory beyond this.
constexpr std::uint64_t kUnsharedBytes = 40 * kMebibyte;
// Executor::submit_short_work can add one task, whose input is small.
constexpr std::uint64_t kMaxShortTaskBytes = 8 * kMebibyte;
// A move generator's tables, the merges of candidates and the free pages of a thread's arena.
constexpr std::uint64_t kThreadOverheadBytes = 4 * kMebibyte;
// Beyond the first size, a task gets a smaller share, because only a spilled input needs it. One of
// the second size takes a few seconds.
constexpr std::uint64_t kMinLargeTaskBytes = 32 * kMebibyte;
constexpr std::uint64_t kMaxTaskBytes = 128 * kMebibyte;

}  // namespace

MemoryAccountant create_memory_accountant(std::uint64_t memory_limit_bytes,
                                          std::size_t thread_count, std::size_t node_count) {
  const std::uint64_t usable_bytes = memory_limit_bytes - kProcessBytes;
  return MemoryAccountant(
      usable_bytes - plan_memory(memory_limit_bytes, thread_count, node_count, {}).total_bytes,
      std::clamp(usable_bytes / 8, 8 * kMebibyte, 256 * kMebibyte));
}

std::size_t count_task_threads(std::uint64_t memory_limit_bytes, std::size_t thread_count) {
  return std::clamp<std::size_t>(1 + ((memory_limit_bytes - kUnsharedBytes) / (20 * kMebibyte)), 1,
                                 thread_count);
}

MemoryPlan plan_memory(std::uint64_t memory_limit_bytes, std::size_t thread_count,
                       std::size_t node_count, const SearchTuning& tuning) {
  CHECK(memory_limit_bytes >= kMinMemoryLimitBytes, "memory_limit_bytes={} is below {}",
        memory_limit_bytes, kMinMemoryLimitBytes);
  const std::uint64_t available = memory_limit_bytes - kUnsharedBytes;
  // Each further link shrinks the frames and windows of all.
  const std::uint64_t peer_count = std::min<std::uint64_t>(
      node_count, std::clamp<std::uint64_t>(available / (16 * kMebibyte), 64, 192));

  MemoryPlan plan;
  plan.thread_count = count_task_threads(memory_limit_bytes, thread_count);
  // With many threads, their overhead would otherwise leave nothing for runs.
  const std::uint64_t thread_share =
      std::max((available / plan.thread_count) - (2 * kThreadOverheadBytes), 12 * kMebibyte);
  plan.scratch_bytes = std::min(thread_share / 4, 64 * kMebibyte);
  plan.task_bytes =
      std::min({thread_share / 6, std::max(kMinLargeTaskBytes, thread_share / 32), kMaxTaskBytes});
  plan.trace_bytes = tuning.trace_memory_bytes.value_or(std::min(available / 16, 64 * kMebibyte));
  plan.link_count = peer_count - 1;
  plan.frame_size = std::min<std::uint64_t>(available / 64 / peer_count, tuning.max_frame_size);
  plan.link_window_bytes = std::min(available / 16 / peer_count, 16 * tuning.max_frame_size);
  plan.hedge_bytes = 2 * plan.frame_size;
  plan.queue_bytes = std::min(available / 32, 1024 * tuning.max_frame_size);
  plan.log_queue_bytes = std::min(available / 24, tuning.max_log_queue_bytes);

  plan.task_buffer_bytes = std::max<std::uint64_t>(
      std::min(plan.task_bytes / 2, tuning.run_memory_bytes.value_or(plan.task_bytes)), 1);

  const std::uint64_t bytes_per_thread =
      plan.scratch_bytes + plan.task_bytes + kThreadOverheadBytes;
  const std::uint64_t thread_bytes =
      plan.trace_bytes + (plan.thread_count * bytes_per_thread) +
      std::min<std::uint64_t>(plan.scratch_bytes, kMaxShortTaskBytes);
  const std::uint64_t link_bytes =
      node_count == 1
          ? 0
          : ((peer_count - 1) * (plan.link_window_bytes + 2 * plan.frame_size + plan.hedge_bytes)) +
                (2 * plan.queue_bytes) + plan.log_queue_bytes;
  plan.total_bytes = thread_bytes + link_bytes;
  plan.max_run_bytes = memory_limit_bytes - kProcessBytes - thread_bytes;
  return plan;
}

std::uint64_t plan_task_key_count(const MemoryPlan& plan, std::uint64_t round_key_count,
                                  std::uint64_t output_bytes_per_position,
                                  const SearchTuning& tuning) {
  // A task holds its output, and about as much again as loaded input and serialized copies.
  constexpr std::uint64_t kMinBytesPerKey = 16;
  // The planning's memory grows with the tasks. An input that large is mostly duplicates, which
  // have no output.
  const std::uint64_t max_task_count = std::min<std::uint64_t>(plan.task_bytes >> 12, 2048);
  const std::uint64_t key_count = std::max(plan.task_bytes / (2 * output_bytes_per_position + 1),
                                           round_key_count / max_task_count + 2);
  return std::min({key_count, plan.task_bytes / kMinBytesPerKey, tuning.max_task_key_count});
}

}  // namespace neroli
