#include "base/memory_reserve.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <new>
#include <span>

namespace neroli {
namespace {

constexpr std::size_t kMinFreeBytes = std::size_t{1} << 20;

constinit std::mutex reserve_mutex;
constinit std::span<char> reserve_mapping;
constinit std::atomic<bool> is_reserve_spent = false;

void release_memory_reserve() {
  const std::scoped_lock lock(reserve_mutex);
  if (reserve_mapping.empty()) return;
  is_reserve_spent = true;
  munmap(reserve_mapping.data(), reserve_mapping.size());
  reserve_mapping = {};
}

}  // namespace

void restore_memory_reserve(std::size_t byte_count) {
  const std::scoped_lock lock(reserve_mutex);
  if (!reserve_mapping.empty()) return;
  // The excess shows that the reserve does not take the last free memory.
  void* const address = mmap(nullptr, byte_count + kMinFreeBytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return;
  reserve_mapping = {static_cast<char*>(address), byte_count};
  munmap(reserve_mapping.data() + byte_count, kMinFreeBytes);
  is_reserve_spent = false;
}

bool is_memory_exhausted() { return is_reserve_spent.load(std::memory_order_relaxed); }

void* allocate_or_throw(std::size_t byte_count, std::size_t alignment) {
  const auto allocate_bytes = [&] {
    return alignment == 0 ? std::malloc(std::max<std::size_t>(byte_count, 1))
                          : std::aligned_alloc(alignment, byte_count);
  };
  if (void* const allocation = allocate_bytes()) return allocation;
  release_memory_reserve();
  if (void* const allocation = allocate_bytes()) return allocation;
  throw std::bad_alloc();
}

}  // namespace neroli
