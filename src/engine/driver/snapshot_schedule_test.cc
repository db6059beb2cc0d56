#include "engine/driver/snapshot_schedule.h"

#include <gmock/gmock.h>

#include <vector>

#include "runtime/roster.h"

namespace neroli {
namespace {

using testing::ElementsAre;

class SnapshotScheduleTest : public testing::Test, public Clock {
 protected:
  [[nodiscard]] TimePoint get_time() const override { return time_; }
  [[nodiscard]] std::chrono::system_clock::time_point get_wall_time() const override { return {}; }
  [[nodiscard]] std::unique_ptr<Timer> start_timer(Duration /*delay*/,
                                                   std::function<void()> /*callback*/) override {
    return nullptr;
  }

  // Runs one step per second on three members. Each checkpoint is confirmed at once.
  std::vector<int> list_checkpoint_seconds(std::uint32_t width, std::uint64_t recovery_count) {
    Environment environment;
    environment.clock = this;
    environment.roster = std::make_shared<Roster>(3);
    const SearchTuning tuning;
    SnapshotSchedule schedule(environment, tuning);
    wire::SearchState state;
    for (NodeId node_id = 0; node_id < 3; ++node_id) state.add_members()->set_node_id(node_id);
    state.set_width(width);
    state.set_progress(1'000'000'000);
    add_sum(*state.mutable_counters(), kRecoveryCounter, recovery_count);
    std::vector<int> seconds;
    for (int second = 1; second <= 10; ++second) {
      time_ += std::chrono::seconds(1);
      wire::RoundSummary directives;
      schedule.add_directives(state, directives);
      if (!directives.requests_checkpoint()) continue;
      seconds.push_back(second);
      state.set_step(second);
      state.set_saves_snapshot(true);
      state.set_pending_checkpoint_step(second);
      schedule.add_round(state, {});
      state.set_checkpoint_step(second);
      state.clear_pending_checkpoint_step();
    }
    return seconds;
  }

 private:
  TimePoint time_;
};

TEST_F(SnapshotScheduleTest, DistributedSearchWithoutAFailureMakesFewerCheckpoints) {
  EXPECT_THAT(list_checkpoint_seconds(/*width=*/3, /*recovery_count=*/0),
              ElementsAre(1, 3, 5, 7, 9));
}

TEST_F(SnapshotScheduleTest, CheckpointsAreFrequentAfterARecovery) {
  EXPECT_THAT(list_checkpoint_seconds(/*width=*/3, /*recovery_count=*/1),
              ElementsAre(1, 2, 3, 4, 5, 7, 9));
}

TEST_F(SnapshotScheduleTest, CheckpointsAreFrequentWhileNoOtherMemberLogsTheOutput) {
  EXPECT_THAT(list_checkpoint_seconds(/*width=*/1, /*recovery_count=*/0),
              ElementsAre(1, 2, 3, 4, 5, 7, 9));
}

}  // namespace
}  // namespace neroli
