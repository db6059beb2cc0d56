#include "base/allocation_meter.h"

#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/memory_reserve.h"

namespace neroli {
namespace {

constinit thread_local AllocationMeter* innermost_meter = nullptr;
constinit thread_local std::uint64_t bytes_until_hook = 0;
constinit std::atomic<AllocationHook> allocation_hook = nullptr;

std::int64_t get_allocated_size(void* allocation) {
  return static_cast<std::int64_t>(malloc_usable_size(allocation));
}

}  // namespace

AllocationMeter::AllocationMeter(std::uint64_t max_bytes)
    : outer_meter_(std::exchange(innermost_meter, this)),
      max_bytes_(static_cast<std::int64_t>(std::min<std::uint64_t>(max_bytes, INT64_MAX / 2))) {
  if (outer_meter_ != nullptr)
    max_bytes_ = std::min(max_bytes_, outer_meter_->max_bytes_ - outer_meter_->byte_count_);
}

AllocationMeter::~AllocationMeter() {
  innermost_meter = outer_meter_;
  if (outer_meter_ != nullptr) outer_meter_->byte_count_ += byte_count_;
}

std::uint64_t AllocationMeter::get_byte_count() const {
  return std::max<std::int64_t>(byte_count_, 0);
}

void* allocate_heap_bytes(std::size_t byte_count) {
  AllocationMeter* const meter = innermost_meter;
  if (meter != nullptr && std::cmp_greater(byte_count, meter->max_bytes_ - meter->byte_count_))
    throw std::bad_alloc();
  if (byte_count <= bytes_until_hook) [[likely]] {
    bytes_until_hook -= byte_count;
  } else if (const AllocationHook hook = allocation_hook.load(std::memory_order_relaxed)) {
    bytes_until_hook = hook(byte_count);
  }
  void* const allocation = allocate_or_throw(byte_count);
  if (meter != nullptr) meter->byte_count_ += get_allocated_size(allocation);
  return allocation;
}

void set_allocation_hook(AllocationHook hook) { allocation_hook = hook; }

void free_heap_bytes(void* allocation) noexcept {
  if (AllocationMeter* const meter = innermost_meter)
    meter->byte_count_ -= get_allocated_size(allocation);
  std::free(allocation);
}

}  // namespace neroli
