#include "base/allocation_meter.h"

#include <gtest/gtest.h>

#include <memory>
#include <new>
#include <thread>

namespace neroli {
namespace {

auto allocate_block(std::size_t byte_count) {
  return std::unique_ptr<void, decltype(&free_heap_bytes)>(allocate_heap_bytes(byte_count),
                                                           free_heap_bytes);
}

TEST(AllocationMeterTest, CountsWhatItsThreadKeeps) {
  const AllocationMeter meter;
  const auto kept_block = allocate_block(10'000);
  allocate_block(50'000).reset();
  auto other_block = allocate_block(0);
  std::thread([&] { other_block = allocate_block(70'000); }).join();
  EXPECT_NEAR(meter.get_byte_count(), 10'000, 100);
}

TEST(AllocationMeterTest, RefusesAnAllocationBeyondTheLimitOfAnyMeter) {
  const AllocationMeter outer_meter(30'000);
  auto block = allocate_block(0);
  {
    const AllocationMeter inner_meter;
    block = allocate_block(20'000);
    EXPECT_THROW(allocate_block(20'000), std::bad_alloc);
  }
  EXPECT_NEAR(outer_meter.get_byte_count(), 20'000, 100);
  block = nullptr;
  EXPECT_NE(allocate_block(20'000), nullptr);
}

}  // namespace
}  // namespace neroli
