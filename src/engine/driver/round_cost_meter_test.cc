#include "engine/driver/round_cost_meter.h"

#include <gtest/gtest.h>

#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

using namespace std::chrono_literals;

// 64 members of one thread, each with 70,000 positions that take 4 ms, or 6 ms with their bytes.
class RoundCostMeterTest : public ::testing::Test {
 protected:
  RoundCostMeterTest() {
    add_digest(*state.mutable_expected_digests(), kPreviousRole, {.count = 64 * 70'000UL});
    summary.mutable_thread_counts()->Resize(64, 1);
    add_sum(*summary.mutable_counters(), kTaskMicrosecondCounter, 64 * 4000UL);
  }

  void add_rounds(int round_count, Duration elapsed) {
    for (int round = 0; round < round_count; ++round) meter.add_round(state, summary, elapsed);
  }

  SearchTuning tuning;
  RoundCostMeter meter{tuning};
  wire::SearchState state;
  wire::RoundSummary summary;
};

TEST_F(RoundCostMeterTest, CostFollowsTheOverheadWithinItsBounds) {
  add_rounds(8, 30ms);
  EXPECT_EQ(meter.get_percent(), 0);
  add_rounds(1, 30ms);
  EXPECT_EQ(meter.get_percent(), 400);
  add_rounds(9, 5ms);
  EXPECT_EQ(meter.get_percent(), 100);
  add_rounds(9, 1s);
  EXPECT_EQ(meter.get_percent(), tuning.max_round_cost_percent);
}

TEST_F(RoundCostMeterTest, SinglePausesDoNotCount) {
  add_rounds(7, 18ms);
  add_rounds(2, 1s);
  EXPECT_EQ(meter.get_percent(), 200);
}

TEST_F(RoundCostMeterTest, RoundsOfMatricesDoNotCount) {
  add_rounds(9, 18ms);
  state.set_table_load(1);
  add_rounds(9, 1s);
  EXPECT_EQ(meter.get_percent(), 200);
}

TEST_F(RoundCostMeterTest, SearchThatLacksStorageKeepsItsMembers) {
  add_rounds(9, 1s);
  summary.mutable_storage_bytes()->Resize(2, 1);
  add_rounds(1, 1s);
  EXPECT_EQ(meter.get_percent(), 100);
  summary.clear_storage_bytes();
  add_sum(*state.mutable_counters(), kSpilledByteCounter, 1);
  add_rounds(1, 1s);
  EXPECT_EQ(meter.get_percent(), 100);
}

}  // namespace
}  // namespace neroli
