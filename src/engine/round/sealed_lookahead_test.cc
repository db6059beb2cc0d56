#include "engine/round/sealed_lookahead.h"

#include <gmock/gmock.h>

#include <set>

namespace neroli {
namespace {

// Each of two slots is the only source of kPrefixesPerSlot prefixes of equal load.
class SealedLookaheadPlanTest : public ::testing::Test {
 protected:
  static constexpr KeyWord kPrefixesPerSlot = 1024;
  static constexpr std::uint64_t kTaskLoad = 8;

  static SealedLookahead create_lookahead(std::uint64_t total_load) {
    const std::vector<std::uint32_t> loads(2 * kPrefixesPerSlot, 1);
    SealedLookahead lookahead(
        LoadProfile::sample_prefix_loads(loads, loads.size()),
        {.min_task_load = 1, .max_task_load = kTaskLoad, .total_load = total_load});
    const PartitionMap input_map{{0, kPrefixesPerSlot}, {0, 1}};
    SourceIndex sources;
    for (KeyWord prefix = 0; prefix < loads.size(); ++prefix)
      sources.add_prefix(prefix, {}, input_map);
    lookahead.set_sources(std::move(sources));
    return lookahead;
  }

  void take_all_tasks(SealedLookahead& lookahead, const std::vector<bool>& sealed_slots) {
    while (std::optional<StepTask> task = lookahead.take_task({}, sealed_slots))
      tasks_.push_back(std::move(*task));
  }

  // Each call of create_step_tasks reads the indices of all runs, and creates one shared list.
  [[nodiscard]] std::size_t count_planning_calls() const {
    std::set<const RunList*> lists;
    for (const StepTask& task : tasks_) lists.insert(task.shared_candidates.get());
    return lists.size();
  }

  void expect_each_prefix_once(KeyWord prefix_count) const {
    KeyWord next_prefix = 0;
    for (const StepTask& task : tasks_) {
      for (const PrefixInterval& interval : task.intervals)
        EXPECT_EQ(interval.first, std::exchange(next_prefix, interval.last + 1));
    }
    EXPECT_EQ(next_prefix, prefix_count);
  }

  std::vector<StepTask> tasks_;
};

TEST_F(SealedLookaheadPlanTest, ReadsTheRunIndicesOncePerSealedSlot) {
  SealedLookahead lookahead = create_lookahead(/*total_load=*/UINT64_MAX);
  take_all_tasks(lookahead, {false, false});
  EXPECT_THAT(tasks_, testing::IsEmpty());

  take_all_tasks(lookahead, {true, false});
  EXPECT_GE(tasks_.size(), kPrefixesPerSlot / kTaskLoad / 2);
  EXPECT_EQ(count_planning_calls(), 1);
  expect_each_prefix_once(kPrefixesPerSlot);

  take_all_tasks(lookahead, {true, true});
  EXPECT_EQ(count_planning_calls(), 2);
  expect_each_prefix_once(2 * kPrefixesPerSlot);
}

TEST_F(SealedLookaheadPlanTest, StartsNoPlannedTaskBeyondTheTotalLoad) {
  SealedLookahead lookahead = create_lookahead(/*total_load=*/3 * kTaskLoad);
  take_all_tasks(lookahead, {true, true});
  expect_each_prefix_once(3 * kTaskLoad);
}

}  // namespace
}  // namespace neroli
