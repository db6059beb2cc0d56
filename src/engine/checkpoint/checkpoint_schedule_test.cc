#include "engine/checkpoint/checkpoint_schedule.h"

#include <gmock/gmock.h>

#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

using std::chrono::milliseconds;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::uint64_t kDepthSize = 1000;

class CheckpointScheduleTest : public ::testing::Test {
 protected:
  // Runs `depth_count` depths of 100 ms and kDepthSize positions. Returns the depths after which a
  // checkpoint is saved.
  std::vector<int> list_checkpoint_depths(int depth_count, int member_count, Duration cost) {
    for (int slot = 0; slot < member_count; ++slot) state.add_members();
    add_digest(*state.mutable_expected_digests(), kPreviousRole, {kDepthSize, 0});
    TimePoint now;
    CheckpointSchedule schedule(tuning, now);
    std::vector<int> depths;
    for (int depth = 1; depth <= depth_count; ++depth) {
      now += milliseconds(100);
      wire::RoundSummary summary;
      summary.mutable_busy_microseconds()->Resize(member_count, 0);
      if (state.saves_checkpoint()) {
        add_sum(*summary.mutable_counters(), kCheckpointCostCounter,
                cost * member_count / std::chrono::microseconds(1));
      }
      state.set_saves_checkpoint(schedule.is_checkpoint_due(state, now));
      state.clear_pending_checkpoint();
      if (state.saves_checkpoint()) {
        state.mutable_pending_checkpoint()->set_depth(depth);
        depths.push_back(depth);
      }
      add_depth(kDepthSize);
      schedule.add_round(state, summary, now);
    }
    return depths;
  }

  void add_depth(std::uint64_t position_count) {
    state.add_depth_histogram(position_count);
    state.set_progress(state.progress() + position_count);
  }

  SearchTuning tuning;
  wire::SearchState state;
};

TEST_F(CheckpointScheduleTest, BoundsTheRepeatedShareOfTheForecast) {
  // The forecast is 160 depths, so a failure may repeat 16.
  add_depth(100 * kDepthSize);
  EXPECT_THAT(list_checkpoint_depths(45, 4, {}), ElementsAre(1, 15, 29, 43));
}

TEST_F(CheckpointScheduleTest, BoundsTheCost) {
  tuning.max_repeated_percent = 0;
  tuning.max_checkpoint_cost_percent = 10;
  EXPECT_THAT(list_checkpoint_depths(90, 4, milliseconds(200)), ElementsAre(1, 2, 40, 60, 80));
}

TEST_F(CheckpointScheduleTest, WaitsLongerOnAWideCluster) {
  tuning.max_repeated_percent = 0;
  EXPECT_THAT(list_checkpoint_depths(45, 600, {}), ElementsAre(1, 16, 31));
}

TEST_F(CheckpointScheduleTest, ShortSearchOnOneNodeSavesNothing) {
  EXPECT_THAT(list_checkpoint_depths(100, 1, {}), IsEmpty());
}

TEST_F(CheckpointScheduleTest, KeepsHalfOfAnAttemptAfterRepeatedFailures) {
  add_depth(100'000 * kDepthSize);
  add_sum(*state.mutable_counters(), kRecoveryCounter, 2);
  EXPECT_THAT(list_checkpoint_depths(45, 1, milliseconds(900)), ElementsAre(1, 2, 4, 8, 16, 32));
}

}  // namespace
}  // namespace neroli
