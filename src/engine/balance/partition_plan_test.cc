#include "engine/balance/partition_plan.h"

#include <gmock/gmock.h>

#include "base/errors.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

using ::testing::ElementsAre;

constexpr SearchTuning kPartitionTuning = [] {
  SearchTuning tuning;
  tuning.positions_per_thread = 100;
  tuning.max_speed_percent = 200;
  tuning.max_mesh_size = 64;
  return tuning;
}();

class PartitionPlanTest : public ::testing::Test {
 protected:
  PartitionPlanTest() {
    partition_plan.output_map =
        std::make_shared<PartitionMap>(PartitionMap{{0, 100, 200}, {0, 1, 2}});
  }

  [[nodiscard]] PartitionPlan compute_next_partition_plan() const {
    return advance_partition_plan(partition_plan, summary, input, kPartitionTuning);
  }

  PartitionPlan partition_plan = create_even_partition_plan(3, 0, 3, kPartitionTuning);
  wire::RoundSummary summary;
  PartitionPlanInput input{.frontier_size = 300, .member_count = 3, .node_count = 3};
};

TEST_F(PartitionPlanTest, ListsOwnedIntervals) {
  const PartitionMap map{{0, 10, 20}, {1, 0, 1}};
  EXPECT_THAT(list_owned_intervals(map, 1),
              ElementsAre(PrefixInterval{0, 9}, PrefixInterval{20, kMaxPrefix}));
  EXPECT_THAT(list_owned_intervals(map, 2), ElementsAre());
}

TEST_F(PartitionPlanTest, OfferGoesToSlotFurthestBelowTarget) {
  for (const std::uint32_t share : {kWholeShare / 3, kWholeShare / 4, kWholeShare / 8}) {
    summary.add_retained_shares(share);
  }
  append_interval(*summary.mutable_offers(), {10, 19}, 1000);
  const PartitionPlan next = compute_next_partition_plan();
  EXPECT_EQ(*next.input_map, *partition_plan.output_map);
  EXPECT_EQ(*next.output_map, (PartitionMap{{0, 10, 20, 100, 200}, {0, 2, 0, 1, 2}}));
  EXPECT_THAT(next.incoming_shares, ElementsAre(0, 0, 1000));
}

TEST_F(PartitionPlanTest, TargetsScaleWithReportedTotal) {
  partition_plan.target_shares = {kWholeShare / 2, kWholeShare / 4, kWholeShare / 4};
  for (const std::uint32_t share : {500, 250, 150}) summary.add_retained_shares(share);
  append_interval(*summary.mutable_offers(), {10, 19}, 100);
  const PartitionPlan next = compute_next_partition_plan();
  EXPECT_EQ(next.total_share, 1000);
  EXPECT_THAT(next.incoming_shares, ElementsAre(0, 0, 100));
}

TEST_F(PartitionPlanTest, OfferWithoutShareMergesIntoPredecessor) {
  append_interval(*summary.mutable_offers(), {100, 199}, 0);
  EXPECT_EQ(*compute_next_partition_plan().output_map, (PartitionMap{{0, 200}, {0, 2}}));
}

TEST_F(PartitionPlanTest, NarrowingLeavesNoOwnerBeyondWidth) {
  partition_plan.target_shares.assign(2, kWholeShare / 2);
  const PartitionPlan next = compute_next_partition_plan();
  EXPECT_EQ(*next.output_map, (PartitionMap{{0, 100}, {0, 1}}));
  EXPECT_EQ(next.grid.get_width(), 3) << "slot 2 must still send its runs";
}

TEST_F(PartitionPlanTest, WidthFollowsFrontierSize) {
  partition_plan = {};
  input.frontier_size = 99;
  EXPECT_EQ(compute_next_partition_plan().target_shares.size(), 1);
  input.frontier_size = 1'000'000;
  EXPECT_EQ(compute_next_partition_plan().target_shares.size(), input.member_count);
}

TEST_F(PartitionPlanTest, TargetsAreProportionalToSpeedAndThreadCount) {
  for (const std::uint32_t speed : {100, 100, 50}) summary.add_thread_speeds(speed);
  for (const std::uint32_t count : {2, 1, 2}) summary.add_thread_counts(count);
  EXPECT_THAT(compute_next_partition_plan().target_shares,
              ElementsAre(kWholeShare / 2, kWholeShare / 4, kWholeShare / 4));
}

TEST_F(PartitionPlanTest, RecordPreservesEverythingButInputMap) {
  partition_plan.input_width = 2;
  partition_plan.incoming_shares = {1, 2, 3};
  partition_plan.total_share = 77;
  const PartitionPlan decoded = decode_partition_plan(encode_partition_plan(partition_plan));
  EXPECT_EQ(*decoded.output_map, *partition_plan.output_map);
  EXPECT_EQ(decoded.total_share, 77);
  EXPECT_EQ(decoded.input_width, 2);
  EXPECT_EQ(decoded.output_width, 3);
  EXPECT_EQ(decoded.target_shares, partition_plan.target_shares);
  EXPECT_EQ(decoded.incoming_shares, partition_plan.incoming_shares);
  EXPECT_EQ(decoded.grid.get_radices(), partition_plan.grid.get_radices());
}

TEST_F(PartitionPlanTest, DriverMovesReplaceTheOffers) {
  append_interval(*summary.mutable_offers(), {10, 19}, 1000);
  append_interval(*summary.mutable_moves(), {150, 249}, 0);
  EXPECT_EQ(*compute_next_partition_plan().output_map,
            (PartitionMap{{0, 100, 150, 250}, {0, 1, 0, 2}}));
}

TEST_F(PartitionPlanTest, ReversionNarrowsAtOnceAndDividesTheSamples) {
  partition_plan = create_even_partition_plan(30, 0, 30, kPartitionTuning);
  input = {.frontier_size = 50, .member_count = 30, .node_count = 30, .is_reversion = true};
  for (const KeyWord prefix : {70, 10, 90, 30, 120, 50, 100, 20})
    summary.add_reversion_samples(prefix);
  const PartitionPlan next = compute_next_partition_plan();
  EXPECT_EQ(next.output_width, 4);
  EXPECT_EQ(*next.output_map, (PartitionMap{{0, 24, 64, 96}, {0, 1, 2, 3}}));
}

}  // namespace
}  // namespace neroli
