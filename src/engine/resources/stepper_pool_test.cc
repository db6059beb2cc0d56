#include "engine/resources/stepper_pool.h"

#include <gmock/gmock.h>

#include <deque>
#include <tuple>

#include "base/errors.h"
#include "puzzle/canonical_form.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

class StepperPoolTest : public ::testing::Test {
 protected:
  StepperPool& add_pool() {
    return pools_.emplace_back(inventory_, puzzle_, 0, MemoryPlan{.scratch_bytes = 2 << 20});
  }

  MemoryAccountant accountant_{90 << 20};
  std::shared_ptr<StepperInventory> inventory_ = std::make_shared<StepperInventory>(accountant_);
  std::shared_ptr<PreparedPuzzle> puzzle_ = PuzzleCache().prepare_puzzle(
      serialize_puzzle(read_workload("small-parking")), /*owner=*/"", accountant_);
  std::deque<StepperPool> pools_;
};

TEST_F(StepperPoolTest, AdmitsTasksWithAnExcessOnlyWhileThereIsRoom) {
  // A task that would have to wait throws instead.
  const std::stop_source stop_source;
  stop_source.request_stop();
  const std::stop_token stop_token = stop_source.get_token();
  StepperPool& pool = add_pool();
  pool.record_input_excess(40 << 20);
  std::shared_ptr<void> admission = pool.admit_task(stop_token);
  EXPECT_THROW(admission = pool.admit_task(stop_token), TaskStoppedError);
  EXPECT_NO_THROW(std::ignore = add_pool().admit_task(stop_token));
  admission = nullptr;
  EXPECT_NO_THROW(admission = pool.admit_task(stop_token));
}

TEST_F(StepperPoolTest, AdmitsATaskWithSmallRecordsBesideOneWithLargeRecords) {
  const std::stop_source stop_source;
  stop_source.request_stop();
  const std::stop_token stop_token = stop_source.get_token();
  StepperPool& pool = add_pool();
  pool.record_input_excess(accountant_.get_capacity_bytes() / 4);
  const std::shared_ptr<void> admission = pool.admit_task(stop_token, 1000);
  EXPECT_THROW(std::ignore = pool.admit_task(stop_token, 900), TaskStoppedError);
  EXPECT_NO_THROW(std::ignore = pool.admit_task(stop_token, 100));
}

TEST_F(StepperPoolTest, EvictsIdleSteppersBeyondTheMemoryPlan) {
  const PartitionMap partition_map;
  for (int index = 0; index < 5; ++index)
    add_pool().run_step({.intervals = {PrefixInterval{}}, .partition_map = &partition_map});
  ASSERT_GT(accountant_.get_reserved_bytes(), 0);
  EXPECT_TRUE(accountant_.reserve_bytes_evicting(accountant_.get_capacity_bytes(),
                                                 MemoryClass::kTransient));
  EXPECT_EQ(inventory_->idle_entries.size(), 2);
}

}  // namespace
}  // namespace neroli
