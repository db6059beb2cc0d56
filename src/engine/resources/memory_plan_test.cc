#include "engine/resources/memory_plan.h"

#include <gtest/gtest.h>

namespace neroli {
namespace {

TEST(MemoryPlanTest, TaskOutputFitsItsShareForAnyOutputPerPosition) {
  const SearchTuning tuning;
  const MemoryPlan plan = plan_memory(2 * kMinMemoryLimitBytes, 2, 1, tuning);
  for (const std::uint64_t output_bytes : {0, 3, 350, 1200}) {
    const std::uint64_t key_count = plan_task_key_count(plan, 1'000'000, output_bytes, tuning);
    EXPECT_LE(2 * key_count * output_bytes, plan.task_bytes) << "output_bytes=" << output_bytes;
    EXPECT_GT(key_count, 1000) << "output_bytes=" << output_bytes;
  }
}

TEST(MemoryPlanTest, LeavesMemoryForRunsWithAnyThreadAndNodeCount) {
  for (std::uint64_t limit = kMinMemoryLimitBytes; limit < std::uint64_t{1} << 40;
       limit += limit / 50) {
    for (const std::size_t thread_count : {1, 2, 5, 32, 1024}) {
      for (const std::size_t node_count : {1, 3, 1000}) {
        EXPECT_GE(create_memory_accountant(limit, thread_count, node_count)
                      .get_available_bytes(MemoryClass::kEvictable),
                  limit / 16)
            << "limit=" << limit << " thread_count=" << thread_count
            << " node_count=" << node_count;
      }
    }
  }
}

TEST(MemoryPlanTest, LargeInputDoesNotBecomeCountlessTasks) {
  const SearchTuning tuning;
  const MemoryPlan plan = plan_memory(2 * kMinMemoryLimitBytes, 2, 1, tuning);
  constexpr std::uint64_t kKeyCount = 500'000'000;
  EXPECT_LE(kKeyCount / plan_task_key_count(plan, kKeyCount, 1200, tuning), 2048);
}

}  // namespace
}  // namespace neroli
