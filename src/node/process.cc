#include "node/process.h"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <fstream>
#include <limits>
#include <mutex>
#include <string>

// Only speed depends on the system calls that set limits and priorities, so their errors are
// ignored.

namespace neroli {
namespace {

// The kernel's struct sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t time_slice_nanoseconds = 0;  // Honored since Linux 6.12; 0 is the default slice.
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

void set_thread_scheduling(std::uint32_t policy, int nice_increment,
                           std::uint64_t time_slice_nanoseconds) {
  SchedulingAttributes attributes;
  attributes.policy = policy;
  attributes.nice = getpriority(PRIO_PROCESS, 0) + nice_increment;
  attributes.time_slice_nanoseconds = time_slice_nanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// Returns the end of the main arena's heap, rounded down to a page.
char* get_heap_end() {
  char* const end = static_cast<char*>(sbrk(0));
  return end - (reinterpret_cast<std::uintptr_t>(end) % getpagesize());
}

void configure_allocator() {
  // By default glibc unmaps freed run buffers, and every reuse faults their pages in again.
  mallopt(M_MMAP_THRESHOLD, 2 << 20);  // NOLINT(concurrency-mt-unsafe): glibc locks the arena.
  mallopt(M_TRIM_THRESHOLD, 8 << 20);  // NOLINT(concurrency-mt-unsafe)
  mallopt(M_TOP_PAD, 1 << 20);         // NOLINT(concurrency-mt-unsafe)
  // Each further arena maps at least 64 MiB.
  if (const std::optional<std::uint64_t> limit_bytes = get_address_space_limit()) {
    const auto arena_count =
        static_cast<int>(std::clamp<std::uint64_t>(*limit_bytes >> 30, 1, 1024));
    mallopt(M_ARENA_MAX, arena_count);  // NOLINT(concurrency-mt-unsafe)
  }
}

}  // namespace

std::optional<std::uint64_t> get_address_space_limit() {
  rlimit address_limit{RLIM_INFINITY, RLIM_INFINITY};
  rlimit data_limit = address_limit;
  getrlimit(RLIMIT_AS, &address_limit);
  getrlimit(RLIMIT_DATA, &data_limit);
  const rlim_t limit_bytes = std::min(address_limit.rlim_cur, data_limit.rlim_cur);
  if (limit_bytes == RLIM_INFINITY) return std::nullopt;
  return limit_bytes;
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::uint64_t get_descriptor_limit() { return static_cast<std::uint64_t>(sysconf(_SC_OPEN_MAX)); }

void configure_process() {
  static std::once_flag once_flag;
  std::call_once(once_flag, [] {
    raise_descriptor_limit();
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    std::ignore = std::signal(SIGXFSZ, SIG_IGN);
    configure_allocator();
  });
}

void set_reload_signal_blocked(bool is_blocked) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(is_blocked ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

void minimize_allocator_overhead() {
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  mallopt(M_MMAP_THRESHOLD, 256 << 10);  // NOLINT(concurrency-mt-unsafe)
  mallopt(M_TRIM_THRESHOLD, 1 << 20);    // NOLINT(concurrency-mt-unsafe)
  mallopt(M_TOP_PAD, 256 << 10);         // NOLINT(concurrency-mt-unsafe)
}

void share_allocator_arena() {
  mallopt(M_ARENA_MAX, 1);  // NOLINT(concurrency-mt-unsafe)
}

void set_huge_heap_pages(bool is_enabled) {
  static char* const kBegin = get_heap_end();
  if (is_enabled) {
    mallopt(M_TRIM_THRESHOLD, 64 << 20);  // NOLINT(concurrency-mt-unsafe)
    mallopt(M_TOP_PAD, 32 << 20);         // NOLINT(concurrency-mt-unsafe)
  }
  if (const char* const end = get_heap_end(); end > kBegin)
    madvise(kBegin, end - kBegin, is_enabled ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
}

void release_free_memory() { malloc_trim(0); }

void lower_thread_priority() { set_thread_scheduling(SCHED_BATCH, 5, 0); }

void request_low_thread_latency() { set_thread_scheduling(SCHED_OTHER, 0, 300'000); }

ProcessUsage get_process_usage() {
  ProcessUsage usage;
  usage.cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  // Unlike getrusage, VmHWM does not include the peak of the program that started this one.
  std::ifstream status("/proc/self/status");
  for (std::string key; usage.resident_bytes == 0 && status >> key;) {
    std::uint64_t kibibytes = 0;
    if (key == "VmHWM:" && status >> kibibytes) usage.peak_resident_bytes = kibibytes << 10;
    if (key == "VmRSS:" && status >> kibibytes) usage.resident_bytes = kibibytes << 10;
    status.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return usage;
}

}  // namespace neroli
