#include "search/bounds/shared_work.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <stdexcept>
#include <thread>
#include <vector>

namespace neroli {
namespace {

constexpr std::size_t kCallerCount = 4;

// Returns the number of callers for which run_once has thrown.
std::size_t run_on_callers(const std::function<void(const ParallelContext&)>& work,
                           const std::stop_token& stop_token = {}) {
  SharedWork shared_work;
  std::atomic<std::size_t> error_count = 0;
  std::vector<std::jthread> callers(kCallerCount);
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      try {
        shared_work.run_once(work, kCallerCount, stop_token);
      } catch (const std::runtime_error&) {
        ++error_count;
      }
      EXPECT_TRUE(shared_work.has_ended());
    });
  }
  callers.clear();
  return error_count;
}

TEST(SharedWorkTest, RunsEachPartOnceOnAllCallers) {
  constexpr int kStageCount = 200;
  std::vector<int> call_counts(37);
  const std::size_t error_count = run_on_callers([&](const ParallelContext& context) {
    std::latch all_callers(kCallerCount);
    context.run_parts(kCallerCount, [&](std::size_t /*index*/) { all_callers.arrive_and_wait(); });
    for (int stage = 0; stage < kStageCount; ++stage)
      context.run_parts(call_counts.size(), [&](std::size_t index) { ++call_counts[index]; });
  });
  EXPECT_EQ(error_count, 0);
  EXPECT_EQ(call_counts, std::vector(call_counts.size(), kStageCount));
}

TEST(SharedWorkTest, ThrowsTheErrorOfAPartInEveryCaller) {
  EXPECT_EQ(run_on_callers([](const ParallelContext& context) {
              context.run_parts(100, [](std::size_t index) {
                if (index == 50) throw std::runtime_error("part 50 fails");
              });
            }),
            kCallerCount);
}

TEST(SharedWorkTest, OmitsPartsAfterAStopRequest) {
  std::stop_source source;
  std::atomic<std::size_t> call_count = 0;
  const auto run_parts = [&](const ParallelContext& context) {
    context.run_parts(100, [&](std::size_t /*index*/) {
      source.request_stop();
      ++call_count;
    });
  };
  EXPECT_EQ(run_on_callers(run_parts, source.get_token()), kCallerCount);
  EXPECT_LE(call_count, kCallerCount);
}

}  // namespace
}  // namespace neroli
