#include "engine/round/round_task.h"

#include <gtest/gtest.h>

#include "engine/resources/test_helpers.h"

namespace neroli {
namespace {

// No accountant is charged for a round's task list, and a node runs dozens of rounds at once.
TEST(RoundTaskTest, TheLongestTaskListTakesUnderOneMebibyte) {
  constexpr std::size_t kMaxTaskCapacity = 4096;
  EXPECT_LT(kMaxTaskCapacity * sizeof(RoundTask), std::size_t{1} << 20);
}

TEST(RoundTaskTest, SmallRunsOfOneRoleShareAConversionTask) {
  TestRunStore store;
  RunTable runs;
  for (KeyWord first = 0; first < 400; ++first)
    runs[kCandidateRole].push_back(store.add_keys(create_keys(first, 10)));
  runs[kPreviousRole].push_back(store.add_keys(create_keys(0, 10)));
  std::vector<RoundTask> tasks;
  add_conversion_tasks(runs, plan_memory(1 << 30, 1, 1, {}), tasks);
  EXPECT_EQ(tasks.size(), 5);
  RunTable converted_runs;
  for (const RoundTask& task : tasks) {
    const auto& [role, task_runs] = std::get<ConversionTask>(task);
    converted_runs[role].insert(converted_runs[role].end(), task_runs.begin(), task_runs.end());
  }
  EXPECT_EQ(converted_runs, runs);
}

}  // namespace
}  // namespace neroli
