#pragma once

#include <cstddef>
#include <cstdint>

namespace neroli {

// Measures the heap memory that its thread allocates and does not free during its lifetime, so that
// a reservation can follow what an object really holds. Meters nest, and are destroyed in reverse
// order. They see only allocate_heap_bytes and free_heap_bytes, to which the `neroli` program, but
// no test or sanitizer build, routes the global operator new.
class AllocationMeter {
 public:
  // An allocation that would take get_byte_count() beyond `max_bytes` fails instead.
  explicit AllocationMeter(std::uint64_t max_bytes = INT64_MAX);
  AllocationMeter(const AllocationMeter&) = delete;
  AllocationMeter& operator=(const AllocationMeter&) = delete;
  ~AllocationMeter();

  [[nodiscard]] std::uint64_t get_byte_count() const;

 private:
  friend void* allocate_heap_bytes(std::size_t byte_count);
  friend void free_heap_bytes(void* allocation) noexcept;

  AllocationMeter* outer_meter_;
  std::int64_t max_bytes_;
  std::int64_t byte_count_ = 0;  // Negative if the thread has freed earlier allocations.
};

// Never returns null: throws std::bad_alloc.
[[nodiscard]] void* allocate_heap_bytes(std::size_t byte_count);
void free_heap_bytes(void* allocation) noexcept;

// Runs on a thread that is about to allocate `byte_count` bytes, and returns how many that thread
// may allocate until its next call. It must not allocate.
using AllocationHook = std::uint64_t (*)(std::size_t byte_count) noexcept;
// Applies to all threads of the process.
void set_allocation_hook(AllocationHook hook);

}  // namespace neroli
