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

  struct Search {
    std::uint32_t width = 8;
    std::uint32_t thread_count = 1;
    std::uint64_t recovery_count = 0;
    std::uint64_t copy_milliseconds = 0;  // Of one member's snapshot; 0 if it has not been timed.
    std::uint64_t free_snapshot_count = 100;
  };

  // Runs one step per second for 30 s. Each checkpoint is confirmed at once.
  std::vector<int> list_checkpoint_seconds(const Search& search) {
    constexpr std::uint64_t kSnapshotBytes = 100'000'000;
    Environment environment;
    environment.clock = this;
    environment.roster = std::make_shared<Roster>(create_initial_configuration(search.width));
    const SearchTuning tuning;
    SnapshotSchedule schedule(environment, tuning);
    wire::SearchState state;
    wire::RoundSummary summary;
    for (NodeId node_id = 0; node_id < search.width; ++node_id) {
      state.add_members()->set_node_id(node_id);
      summary.add_busy_microseconds(0);
      add_sum(*summary.mutable_counters(), kOutputByteCounter, kSnapshotBytes);
      add_sum(*summary.mutable_counters(), kFreeDiskByteCounter,
              search.free_snapshot_count * kSnapshotBytes);
    }
    state.set_width(search.width);
    state.set_thread_count(search.thread_count);
    state.set_progress(1'000'000'000);
    SumList& counters = *state.mutable_counters();
    add_sum(counters, kRecoveryCounter, search.recovery_count);
    add_sum(counters, kCopyMicrosecondCounter, 1000 * search.copy_milliseconds);
    add_sum(counters, kTimedCopyByteCounter, search.copy_milliseconds > 0 ? kSnapshotBytes : 0);
    schedule.add_round(state, summary);
    std::vector<int> seconds;
    for (int second = 1; second <= 30; ++second) {
      time_ += std::chrono::seconds(1);
      wire::RoundSummary directives;
      schedule.add_directives(state, directives);
      if (!directives.requests_checkpoint()) continue;
      seconds.push_back(second);
      state.set_step(second);
      state.set_saves_snapshot(true);
      state.set_pending_checkpoint_step(second);
      schedule.add_round(state, summary);
      state.set_checkpoint_step(second);
      state.clear_pending_checkpoint_step();
    }
    return seconds;
  }

 private:
  TimePoint time_;
};

TEST_F(SnapshotScheduleTest, CheapCheckpointsFollowEachFifthOfTheSearchTime) {
  const auto expected_seconds = ElementsAre(1, 2, 3, 4, 5, 7, 9, 12, 15, 19, 24, 30);
  EXPECT_THAT(list_checkpoint_seconds({}), expected_seconds);
  EXPECT_THAT(list_checkpoint_seconds({.copy_milliseconds = 10}), expected_seconds);
}

TEST_F(SnapshotScheduleTest, ExpensiveCheckpointsAreRarer) {
  EXPECT_THAT(list_checkpoint_seconds({.copy_milliseconds = 500}), ElementsAre(6, 16, 29));
}

TEST_F(SnapshotScheduleTest, WideSearchMakesFewerCheckpoints) {
  EXPECT_THAT(list_checkpoint_seconds({.width = 64, .copy_milliseconds = 500}), ElementsAre(12));
}

TEST_F(SnapshotScheduleTest, RecoveryMakesCheckpointsMoreFrequent) {
  EXPECT_THAT(list_checkpoint_seconds({.recovery_count = 1, .copy_milliseconds = 500}),
              ElementsAre(3, 8, 15, 24));
}

TEST_F(SnapshotScheduleTest, CopiesCostMembersWithManyThreadsLess) {
  EXPECT_THAT(list_checkpoint_seconds({.thread_count = 8, .copy_milliseconds = 500}),
              ElementsAre(2, 5, 9, 14, 20, 27));
}

TEST_F(SnapshotScheduleTest, RequestsNoCheckpointThatTheDisksCannotHold) {
  EXPECT_THAT(list_checkpoint_seconds({.free_snapshot_count = 2}), testing::IsEmpty());
}

}  // namespace
}  // namespace neroli
