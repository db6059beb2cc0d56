#pragma once

#include <cstdint>
#include <memory>

#include "node/thread_pool.h"
#include "runtime/environment.h"

namespace neroli {

// Reconciles a node's accountant with its resident memory. Under pressure it returns the
// allocator's free pages to the system, also before an allocation of any thread. It charges what no
// reservation explains, and evicts runs and caches to make up for it. Use it on the event thread,
// and destroy it after the executors stop.
class MemoryMonitor {
 public:
  MemoryMonitor(Environment& environment, const ThreadPool& compute_executor);

 private:
  void check_pressure();
  // Gives a sole compute thread a heap of huge pages, while it is busy and has ample memory.
  void update_huge_pages(std::uint64_t resident_percent);
  // Runs on the file thread.
  void relieve_pressure();
  [[nodiscard]] std::uint64_t measure_unreserved_bytes(std::uint64_t resident_bytes) const;
  // Releases free memory once after each period of searching, and schedules its next call.
  // `previous_task_count` is the compute executor's submitted count at the previous call.
  void release_memory_when_idle(std::uint64_t previous_task_count, bool was_busy);

  Environment& environment_;
  const ThreadPool& compute_executor_;
  MemoryReservation unreserved_memory_;
  std::unique_ptr<Timer> idle_timer_;
  TimePoint next_release_time_;  // Of free pages, while unreserved_memory_ is not empty.
  std::unique_ptr<Timer> pressure_timer_;
  std::uint64_t checked_task_count_ = 0;  // The completed compute tasks at the last check.
  bool has_huge_pages_ = false;
};

}  // namespace neroli
