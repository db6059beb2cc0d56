#include "node/memory_monitor.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <fstream>
#include <future>
#include <string>
#include <utility>
#include <vector>

#include "node/asio_clock.h"
#include "node/process.h"
#include "tests/support/loopback.h"

namespace neroli {
namespace {

// Returns true if a part of the heap has the advice MADV_HUGEPAGE.
bool has_huge_heap_pages() {
  std::ifstream mappings("/proc/self/smaps");
  bool is_heap = false;
  for (std::string line; std::getline(mappings, line);) {
    is_heap = is_heap || line.ends_with("[heap]");
    if (line.starts_with("VmFlags:") && std::exchange(is_heap, false) &&
        line.find(" hg") != std::string::npos)
      return true;
  }
  return false;
}

TEST(MemoryMonitorTest, GivesTheHeapHugePagesOnlyWhileTheComputeThreadIsBusy) {
  constexpr std::size_t kBlockBytes = std::size_t{16} << 10;
  set_huge_heap_pages(false);
  const std::vector<std::string> blocks((mallinfo2().fordblks / kBlockBytes) + 256,
                                        std::string(kBlockBytes, 'x'));
  set_huge_heap_pages(true);
  if (!has_huge_heap_pages()) GTEST_SKIP() << "this allocator or system has no huge pages";
  set_huge_heap_pages(false);

  boost::asio::io_context io_context;
  const auto work_guard = make_work_guard(io_context);
  const auto clock = create_asio_clock(io_context);
  ThreadPool executor(io_context, 1, ThreadPriority::kNormal, "compute");
  Environment environment;
  environment.clock = clock.get();
  environment.file_executor = &executor;
  environment.memory_limit_bytes = std::uint64_t{8} << 30;
  const MemoryMonitor monitor(environment, executor);
  EXPECT_FALSE(has_huge_heap_pages());
  const auto run_step = [&] { run_handlers(io_context); };

  std::promise<void> task_end;
  executor.submit_work([future = task_end.get_future().share()] { future.wait(); }, nullptr);
  EXPECT_TRUE(run_until(run_step, has_huge_heap_pages));
  task_end.set_value();
  EXPECT_TRUE(run_until(run_step, [] { return !has_huge_heap_pages(); }));
  executor.stop_threads();
}

TEST(MemoryMonitorTest, DropsItsChargeForFreedMemoryBelowThePressureThreshold) {
  constexpr std::size_t kMebibyte = std::size_t{1} << 20;
  constexpr std::size_t kBlockBytes = std::size_t{16} << 10;
  release_free_memory();
  const std::uint64_t fixed_bytes = get_process_usage().resident_bytes + (64 * kMebibyte);
  std::vector<std::string> blocks(160 * kMebibyte / kBlockBytes, std::string(kBlockBytes, 'x'));
  if (mallinfo2().uordblks < 160 * kMebibyte) GTEST_SKIP() << "a sanitizer has replaced malloc";
  // The usage is 67% without `mapped_buffer`, which glibc unmaps at its release, and 89% with it.
  const std::uint64_t resident_bytes = get_process_usage().resident_bytes;
  std::string mapped_buffer(resident_bytes / 3, 'x');

  boost::asio::io_context io_context;
  const auto work_guard = make_work_guard(io_context);
  const auto clock = create_asio_clock(io_context);
  ThreadPool executor(io_context, 1, ThreadPriority::kNormal, "file");
  const ThreadPool compute_executor(io_context, 1, ThreadPriority::kNormal, "compute");
  Environment environment;
  environment.clock = clock.get();
  environment.file_executor = &executor;
  environment.memory_limit_bytes = resident_bytes * 3 / 2;
  environment.memory_accountant = MemoryAccountant(environment.memory_limit_bytes - fixed_bytes);
  const MemoryMonitor monitor(environment, compute_executor);
  const auto wait_for_charge = [&](bool is_charge_expected) {
    return run_until([&] { run_handlers(io_context); },
                     [&] {
                       return (environment.memory_accountant.get_reserved_bytes() > 0) ==
                              is_charge_expected;
                     });
  };
  EXPECT_TRUE(wait_for_charge(true));

  std::string().swap(mapped_buffer);
  // The remaining blocks keep the heap from shrinking, so the free pages stay resident.
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (index % 32 != 0) std::string().swap(blocks[index]);
  }
  EXPECT_TRUE(wait_for_charge(false));
  executor.stop_threads();
}

}  // namespace
}  // namespace neroli
