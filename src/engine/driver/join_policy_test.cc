#include "engine/driver/join_policy.h"

#include <gtest/gtest.h>

#include <numeric>

namespace neroli {
namespace {

using namespace std::chrono_literals;

class JoinPolicyTest : public testing::Test {
 protected:
  // The tables take 12 s on one machine.
  JoinPolicyTest() {
    state_.set_width(3);
    state_.set_thread_count(1);
    state_.set_table_load(6'000'000);
    state_.set_work_nanoseconds(1'000'000'000);
    observe_workers(3);
  }

  void run_rounds(int round_count, Duration elapsed, double growth = 1) {
    for (int index = 0; index < round_count; ++index) {
      state_.set_work_nanoseconds(
          static_cast<std::uint64_t>(static_cast<double>(state_.work_nanoseconds()) * growth));
      now_ += elapsed;
      policy_.add_round(state_, elapsed, now_);
      policy_.observe_workers(worker_ids_, now_);
    }
  }

  // Lists workers with new IDs, in place of all earlier ones.
  void observe_workers(std::size_t worker_count) {
    const NodeId first_id = worker_ids_.empty() ? 100 : worker_ids_.back() + 1;
    worker_ids_.resize(worker_count);
    std::iota(worker_ids_.begin(), worker_ids_.end(), first_id);
    policy_.observe_workers(worker_ids_, now_);
  }

  void lose_oldest_worker(Duration outage) {
    worker_ids_.push_back(worker_ids_.back() + 1);
    worker_ids_.erase(worker_ids_.begin());
    policy_.observe_workers(worker_ids_, now_);
    policy_.begin_outage(now_);
    run_rounds(1, outage);
  }

  const SearchTuning tuning_;
  JoinPolicy policy_{tuning_};
  wire::SearchState state_;
  TimePoint now_;
  std::vector<NodeId> worker_ids_;
};

TEST_F(JoinPolicyTest, GrowingSearchTakesAllWorkers) {
  EXPECT_EQ(policy_.count_joining_workers(1, 600), 600);
  run_rounds(20, 1ms, 1.2);
  EXPECT_EQ(policy_.count_joining_workers(3, 600), 600);
}

TEST_F(JoinPolicyTest, EndingSearchTakesOnlyWorkersThatRepayTheirTables) {
  run_rounds(20, 1s, 0.95);
  EXPECT_EQ(policy_.count_joining_workers(3, 3), 3);
  run_rounds(20, 100ms, 0.95);
  EXPECT_EQ(policy_.count_joining_workers(3, 3), 0);
  EXPECT_EQ(policy_.count_joining_workers(0, 3), 3) << "the search has no other machine";
}

TEST_F(JoinPolicyTest, FewMachinesReturnToAWideSearchOnlyIfTheyRepayTheirTables) {
  run_rounds(20, 1s, 0.95);
  EXPECT_TRUE(policy_.is_join_repaid(400, 5));
  run_rounds(20, 100ms, 0.95);
  EXPECT_FALSE(policy_.is_join_repaid(400, 5));
  EXPECT_TRUE(policy_.is_join_repaid(40, 1)) << "a large share also holds copies and logs";
}

TEST_F(JoinPolicyTest, ShortLivedWorkersJoinOnlyOnceTheLossesHaveEnded) {
  for (int index = 0; index < 3; ++index) {
    run_rounds(5, 200ms);
    lose_oldest_worker(1s);
  }
  EXPECT_EQ(policy_.count_joining_workers(3, 3), 0);
  EXPECT_EQ(policy_.count_repaying_machines(), 1);
  run_rounds(300, 200ms);
  EXPECT_EQ(policy_.count_joining_workers(3, 3), 3);
}

TEST_F(JoinPolicyTest, WidthFollowsTheLifetimeOverTheOutage) {
  state_.clear_table_load();
  observe_workers(100);
  run_rounds(100, 100ms);
  lose_oldest_worker(2900ms);
  // Two departures in 1,290 worker-seconds, and an outage and set-up of 3 s.
  EXPECT_NEAR(policy_.count_joining_workers(100, 100), 29, 1);
}

TEST_F(JoinPolicyTest, RepayingMachinesFollowTheRemainingWork) {
  EXPECT_EQ(policy_.count_repaying_machines(), 1);
  run_rounds(40, 300ms);
  EXPECT_EQ(policy_.count_repaying_machines(), 5);
  run_rounds(40, 10s);
  EXPECT_NEAR(policy_.count_repaying_machines(), 192, 1);
  run_rounds(10, 10s, 0.5);
  EXPECT_NEAR(policy_.count_repaying_machines(), 6, 1);
}

}  // namespace
}  // namespace neroli
