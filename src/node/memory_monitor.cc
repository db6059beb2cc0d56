#include "node/memory_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <utility>

#include "base/allocation_meter.h"
#include "base/memory_reserve.h"
#include "node/process.h"

namespace neroli {
namespace {

constexpr Duration kIdleCheckInterval = std::chrono::seconds(2);
constexpr Duration kChargedReleaseInterval = std::chrono::seconds(1);
constexpr Duration kLowUsageCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kHighUsageCheckInterval = std::chrono::milliseconds(50);
constexpr std::uint64_t kMinHugePageLimitBytes = std::uint64_t{1} << 30;

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

// Does not allocate. Returns 0 if the process has no free descriptor.
std::uint64_t read_resident_bytes() {
  std::array<char, 64> text{};
  const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  std::ignore = read(descriptor, text.data(), text.size() - 1);
  close(descriptor);
  std::uint64_t page_count = 0;
  if (const char* const space = std::ranges::find(text, ' '); space != text.end())
    std::from_chars(space + 1, text.end(), page_count);
  return page_count * static_cast<std::uint64_t>(getpagesize());
}

constinit std::atomic<std::uint64_t> process_limit_bytes = 0;
// The least resident memory since the last release by release_before_allocation.
constinit std::atomic<std::uint64_t> released_resident_bytes = 0;

// Allocations wander through the heap's free pages, and make megabytes of them resident between two
// timers. So near the limit, the thread that allocates first releases those pages.
std::uint64_t release_before_allocation(std::size_t byte_count) noexcept {
  constexpr std::uint64_t kMinCheckBytes = 512 << 10;
  constexpr std::uint64_t kChecksPerFreeMemory = 64;
  const std::uint64_t limit_bytes = process_limit_bytes;
  const std::uint64_t resident_bytes = read_resident_bytes();
  if (resident_bytes > 0 && resident_bytes < released_resident_bytes)
    released_resident_bytes = resident_bytes;
  // Without growth, a release would find little.
  const std::uint64_t release_bytes =
      std::max(limit_bytes / 16 * 13, released_resident_bytes + (limit_bytes / 32));
  if (resident_bytes + byte_count > release_bytes) {
    released_resident_bytes = resident_bytes;
    release_free_memory();
    released_resident_bytes = read_resident_bytes();
  }
  return std::max(kMinCheckBytes,
                  subtract_saturating(release_bytes, resident_bytes) / kChecksPerFreeMemory);
}

}  // namespace

MemoryMonitor::MemoryMonitor(Environment& environment, const ThreadPool& compute_executor)
    : environment_(environment),
      compute_executor_(compute_executor),
      unreserved_memory_(environment.memory_accountant.charge_bytes(0)) {
  process_limit_bytes = environment.memory_limit_bytes;
  set_allocation_hook(release_before_allocation);
  release_memory_when_idle(0, /*was_busy=*/false);
  check_pressure();
}

std::uint64_t MemoryMonitor::measure_unreserved_bytes(std::uint64_t resident_bytes) const {
  const MemoryAccountant& accountant = environment_.memory_accountant;
  const std::uint64_t explained_bytes =
      environment_.memory_limit_bytes - accountant.get_capacity_bytes() +
      accountant.get_reserved_bytes() - unreserved_memory_.get_byte_count();
  // The margin is for the growth of unreserved memory until the next check.
  const std::uint64_t peak_bytes = resident_bytes + accountant.get_headroom_bytes();
  return subtract_saturating(peak_bytes, explained_bytes);
}

void MemoryMonitor::check_pressure() {
  // It holds what the running tasks allocate until they next check is_memory_exhausted.
  const std::uint64_t reserve_mebibytes = environment_.memory_accountant.get_headroom_bytes() >> 20;
  restore_memory_reserve(reserve_mebibytes << 20);
  // The process has grown since the first reserve was mapped, so only a part may still fit.
  restore_memory_reserve(reserve_mebibytes << 18);
  const std::uint64_t resident_bytes = read_resident_bytes();
  const std::uint64_t percent = 100 * resident_bytes / environment_.memory_limit_bytes;
  update_huge_pages(percent);
  const auto schedule_check = [this, interval = percent < 50 ? kLowUsageCheckInterval
                                                             : kHighUsageCheckInterval] {
    pressure_timer_ = environment_.clock->start_timer(interval, [this] { check_pressure(); });
  };
  if (percent >= 75) {
    environment_.file_executor->submit_work([this] { relieve_pressure(); }, schedule_check);
    return;
  }
  // Free pages are still resident here, so the charge may only fall.
  unreserved_memory_.set_byte_count(
      std::min(unreserved_memory_.get_byte_count(), measure_unreserved_bytes(resident_bytes)));
  // They must not keep the charge after the memory that it was for has been freed.
  const TimePoint now = environment_.clock->get_time();
  if (unreserved_memory_.get_byte_count() > 0 && now >= next_release_time_) {
    next_release_time_ = now + kChargedReleaseInterval;
    environment_.file_executor->submit_work(release_free_memory, schedule_check);
    return;
  }
  schedule_check();
}

void MemoryMonitor::update_huge_pages(std::uint64_t resident_percent) {
  if (compute_executor_.get_thread_count() > 1 ||
      environment_.memory_limit_bytes < kMinHugePageLimitBytes || get_address_space_limit())
    return;
  const bool is_busy = std::exchange(checked_task_count_, compute_executor_.get_completed_count()) <
                       compute_executor_.get_submitted_count();
  const bool is_enabled = is_busy && resident_percent < 50;
  if (std::exchange(has_huge_pages_, is_enabled) || is_enabled) set_huge_heap_pages(is_enabled);
}

void MemoryMonitor::relieve_pressure() {
  const MemoryAccountant& accountant = environment_.memory_accountant;
  release_free_memory();
  const std::uint64_t old_bytes = unreserved_memory_.get_byte_count();
  const std::uint64_t new_bytes = measure_unreserved_bytes(get_process_usage().resident_bytes);
  accountant.restore_headroom(subtract_saturating(new_bytes, old_bytes));
  // What no eviction makes up for must not shut out requests, such as a cancellation.
  const std::uint64_t spare_bytes = subtract_saturating(
      accountant.get_available_bytes(MemoryClass::kTransient), accountant.get_headroom_bytes() / 2);
  unreserved_memory_.set_byte_count(std::min(new_bytes, old_bytes + spare_bytes));
}

void MemoryMonitor::release_memory_when_idle(std::uint64_t previous_task_count, bool was_busy) {
  const std::uint64_t task_count = compute_executor_.get_submitted_count();
  const bool is_busy = task_count != previous_task_count;
  if (was_busy && !is_busy) environment_.file_executor->submit_work(release_free_memory, nullptr);
  idle_timer_ = environment_.clock->start_timer(kIdleCheckInterval, [this, task_count, is_busy] {
    release_memory_when_idle(task_count, is_busy);
  });
}

}  // namespace neroli
