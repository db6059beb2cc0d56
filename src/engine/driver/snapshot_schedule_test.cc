#include "engine/driver/snapshot_schedule.h"

#include <gmock/gmock.h>

#include <vector>

#include "engine/algorithm/search_state.h"
#include "runtime/roster.h"
#include "search/runs/record_run.h"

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
    std::uint64_t copy_milliseconds = 1;  // Of one member's snapshot; 0 if it has not been timed.
    std::uint64_t free_snapshot_count = 100;
    std::uint32_t worker_count = 0;  // A part of `width`.
    std::uint64_t mass_loss_count = 0;
    double growth = 1;  // Of a snapshot, per step.
    int step_seconds = 1;
    std::uint64_t table_load = 0;
    // If not 0, the search has a checkpoint from its start, and the attempt begins with a replay.
    std::uint64_t resumed_seconds = 0;
  };

  // Runs 30 steps. Each checkpoint is confirmed at once.
  std::vector<int> list_checkpoint_seconds(const Search& search) {
    constexpr std::uint64_t kSnapshotBytes = 100'000'000;
    Environment environment;
    environment.clock = this;
    environment.configuration = create_initial_configuration(search.width - search.worker_count);
    environment.roster = std::make_shared<Roster>(environment.configuration);
    const SearchTuning tuning;
    SnapshotSchedule schedule(environment, tuning);
    wire::SearchState state;
    wire::RoundSummary summary;
    for (NodeId node_id = 0; node_id < search.width; ++node_id) {
      state.add_members()->set_node_id(node_id);
      summary.add_busy_microseconds(0);
      summary.add_disk_capacity_bytes(search.free_snapshot_count * kSnapshotBytes);
      add_sum(*summary.mutable_counters(), kOutputByteCounter, kSnapshotBytes);
      add_sum(*summary.mutable_counters(), kFreeDiskByteCounter,
              search.free_snapshot_count * kSnapshotBytes);
    }
    state.set_width(search.width);
    state.set_thread_count(search.thread_count);
    state.set_table_load(search.table_load);
    state.set_progress(1'000'000'000);
    SumList& counters = *state.mutable_counters();
    add_sum(counters, kRecoveryCounter, search.recovery_count);
    add_sum(counters, kMassLossCounter, search.mass_loss_count);
    add_sum(counters, kCopyMicrosecondCounter, 1000 * search.copy_milliseconds);
    add_sum(counters, kTimedCopyByteCounter, search.copy_milliseconds > 0 ? kSnapshotBytes : 0);
    std::vector<int> seconds;
    node_checkpoint_seconds_.clear();
    snapshot_seconds_.clear();
    if (search.resumed_seconds > 0) {
      state.set_checkpoint_step(1);
      add_sum(counters, kElapsedMicrosecondCounter, search.resumed_seconds * 1'000'000);
    }
    for (int step = 1; step <= 30; ++step) {
      time_ += std::chrono::seconds(search.step_seconds);
      add_sum(counters, kElapsedMicrosecondCounter, search.step_seconds * 1'000'000ULL);
      std::uint64_t& output_bytes = summary.mutable_counters()->at(kOutputByteCounter);
      output_bytes = static_cast<std::uint64_t>(static_cast<double>(output_bytes) * search.growth);
      const bool is_replay = step == 1 && search.resumed_seconds > 0;
      schedule.add_round(state, is_replay ? wire::RoundSummary() : summary);
      wire::RoundSummary directives;
      schedule.add_directives(state, directives);
      if (directives.requests_snapshot()) {
        snapshot_seconds_.push_back(step * search.step_seconds);
        state.set_saves_snapshot(true);
        state.set_step(step);
        schedule.add_round(state, summary);
        state.clear_saves_snapshot();
      }
      if (!directives.requests_checkpoint()) continue;
      seconds.push_back(step * search.step_seconds);
      if (directives.copies_to_nodes()) node_checkpoint_seconds_.push_back(seconds.back());
      state.set_step(step);
      state.set_copies_to_nodes(directives.copies_to_nodes());
      request_checkpoint(state);
      schedule.add_round(state, summary);
      state.set_checkpoint_step(step);
      state.clear_pending_checkpoint_step();
      state.clear_saves_snapshot();
    }
    return seconds;
  }

  std::vector<int> list_node_checkpoint_seconds(const Search& search) {
    list_checkpoint_seconds(search);
    return node_checkpoint_seconds_;
  }

  std::vector<int> list_snapshot_seconds(const Search& search) {
    list_checkpoint_seconds(search);
    return snapshot_seconds_;
  }

 private:
  TimePoint time_;
  std::vector<int> snapshot_seconds_;
  std::vector<int> node_checkpoint_seconds_;
};

TEST_F(SnapshotScheduleTest, CheapCheckpointsFollowEachFifthOfTheSearchTime) {
  const auto expected_seconds = ElementsAre(1, 2, 3, 4, 5, 7, 9, 12, 15, 19, 24, 30);
  EXPECT_THAT(list_checkpoint_seconds({}), expected_seconds);
  EXPECT_THAT(list_checkpoint_seconds({.copy_milliseconds = 10}), expected_seconds);
}

TEST_F(SnapshotScheduleTest, ExpensiveCheckpointsAreRarer) {
  EXPECT_THAT(list_checkpoint_seconds({.copy_milliseconds = 500}), ElementsAre(6, 16, 29));
}

TEST(CheckpointAfterReplayTest, IsOmittedOnlyIfItIsLargeAndSlowAndHasAPredecessor) {
  const auto is_repaid = [](std::uint64_t part_bytes, std::uint64_t copy_seconds,
                            std::uint64_t checkpoint_step) {
    constexpr std::uint32_t kWidth = 256;
    wire::SearchState state;
    state.set_width(kWidth);
    state.set_thread_count(4);
    state.set_checkpoint_step(checkpoint_step);
    add_digest(*state.mutable_expected_digests(), kPreviousRole,
               {kWidth * part_bytes / kRecordBytesPerKey, 0});
    SumList& counters = *state.mutable_counters();
    add_sum(counters, kRecoveryCounter, 1);
    add_sum(counters, kElapsedMicrosecondCounter, 100'000'000);
    add_sum(counters, kTimedCopyByteCounter, part_bytes);
    add_sum(counters, kCopyMicrosecondCounter, copy_seconds * 1'000'000);
    return is_checkpoint_after_replay_repaid(state, {});
  };
  EXPECT_FALSE(is_repaid(3'000'000'000, 40, 30));
  EXPECT_TRUE(is_repaid(100'000'000, 40, 30));
  EXPECT_TRUE(is_repaid(3'000'000'000, 5, 30));
  EXPECT_TRUE(is_repaid(3'000'000'000, 40, 0));
}

TEST_F(SnapshotScheduleTest, WideSearchMakesFewerCheckpoints) {
  EXPECT_THAT(list_checkpoint_seconds({.width = 64, .copy_milliseconds = 500}), ElementsAre(12));
}

TEST_F(SnapshotScheduleTest, ShortSearchOnHundredsOfMachinesMakesOnlyItsFirstCheckpoint) {
  EXPECT_THAT(list_checkpoint_seconds({.width = 500}), ElementsAre(4));
}

TEST_F(SnapshotScheduleTest, LongSearchOnHundredsOfMachinesMakesCheckpointsAtEqualIntervals) {
  EXPECT_THAT(
      list_checkpoint_seconds({.width = 500, .copy_milliseconds = 5000, .step_seconds = 40}),
      ElementsAre(160, 480, 800, 1120));
}

TEST_F(SnapshotScheduleTest, WideSearchExpectsAFurtherFailureAfterItsFirst) {
  EXPECT_THAT(list_checkpoint_seconds({.width = 500, .recovery_count = 1}),
              testing::SizeIs(testing::Gt(4)));
}

TEST_F(SnapshotScheduleTest, WideSearchDoesNotTakeTheSizeOfItsSnapshotsFromAReplay) {
  const Search search{.width = 500,
                      .recovery_count = 1,
                      .copy_milliseconds = 5000,
                      .step_seconds = 20,
                      .table_load = 1,
                      .resumed_seconds = 60};
  EXPECT_GT(list_checkpoint_seconds(search).at(0), 20);
  EXPECT_GT(list_snapshot_seconds(search).at(0), 20);
}

TEST_F(SnapshotScheduleTest, ExpensiveCheckpointOfAWideSearchNeedsASecondFailure) {
  Search search{
      .width = 500, .recovery_count = 1, .copy_milliseconds = 3000, .resumed_seconds = 80};
  EXPECT_THAT(list_checkpoint_seconds(search), testing::IsEmpty());
  search.recovery_count = 2;
  EXPECT_EQ(list_checkpoint_seconds(search).at(0), 2);
  search.recovery_count = 1;
  search.width = 40;
  EXPECT_EQ(list_checkpoint_seconds(search).at(0), 1);
}

TEST_F(SnapshotScheduleTest, UntimedCopiesAreNotFree) {
  EXPECT_THAT(list_checkpoint_seconds({.copy_milliseconds = 0}), ElementsAre(25));
}

TEST_F(SnapshotScheduleTest, CompressionOfSnapshotsTakesOnePercentOfTheThreads) {
  Search search{.width = 500, .step_seconds = 4};
  EXPECT_THAT(list_snapshot_seconds(search), testing::SizeIs(13));
  search.table_load = 1;
  EXPECT_THAT(list_snapshot_seconds(search), ElementsAre(44, 96));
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

TEST_F(SnapshotScheduleTest, GrowingCostDoesNotPostponeCheckpointsForever) {
  EXPECT_THAT(list_checkpoint_seconds({.copy_milliseconds = 400, .growth = 1.09}), ElementsAre(10));
}

TEST_F(SnapshotScheduleTest, EveryCheckpointOfAFewWorkersGoesToTheNodes) {
  const Search search{.width = 12, .worker_count = 9};
  EXPECT_EQ(list_node_checkpoint_seconds(search), list_checkpoint_seconds(search));
}

TEST_F(SnapshotScheduleTest, ManyWorkersCopyToTheNodesOnlyInALongSearchOrAfterTheirLoss) {
  Search search{.width = 63, .worker_count = 60};
  EXPECT_THAT(list_node_checkpoint_seconds(search), testing::IsEmpty());
  search.step_seconds = 20;
  EXPECT_THAT(list_node_checkpoint_seconds(search), ElementsAre(320));
  search.mass_loss_count = 1;
  EXPECT_THAT(list_node_checkpoint_seconds(search), ElementsAre(40, 100, 200, 320, 440));
}

TEST_F(SnapshotScheduleTest, CopiesStayOnTheWorkersIfTheNodesCannotHoldThem) {
  const Search search{.width = 12, .free_snapshot_count = 5, .worker_count = 9};
  EXPECT_THAT(list_node_checkpoint_seconds(search), testing::IsEmpty());
  EXPECT_THAT(list_checkpoint_seconds(search), testing::Not(testing::IsEmpty()));
}

}  // namespace
}  // namespace neroli
