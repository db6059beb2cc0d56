#include "engine/balance/unit_balancer.h"

#include <gmock/gmock.h>

namespace neroli {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;

// 1,024 prefixes have equal tables, and two slots own one half each.
class UnitBalancerTest : public ::testing::Test {
 protected:
  UnitBalancerTest() {
    plan.output_map = std::make_shared<PartitionMap>(PartitionMap{{0, 512}, {0, 1}});
  }

  // Slot 0 has all the work.
  void add_uneven_depth(std::uint64_t depth, std::uint64_t record_bytes = 100'000) {
    std::vector<PrefixWork> work;
    for (KeyWord prefix = 0; prefix < 512; ++prefix)
      work.push_back({prefix, 1'000'000, {}, record_bytes});
    wire::RoundSummary summary;
    report_unit_work(list_unit_prefixes(table_loads, 64), work, summary);
    balancer.add_summary(depth, summary);
  }

  SearchTuning tuning;
  LoadProfile table_loads =
      LoadProfile::sample_prefix_loads(std::vector<std::uint32_t>(1024, 1), 2048);
  UnitBalancer balancer{table_loads, 64};
  PartitionPlan plan = create_even_partition_plan(2, 0, 2, tuning);
};

TEST(UnitWorkTest, SumsTheWorkOfEachUnit) {
  wire::RoundSummary summary;
  report_unit_work(std::vector<KeyWord>{0, 10, 20},
                   std::vector<PrefixWork>{{3, 1000}, {9, 2000}, {500, 7000}}, summary);
  EXPECT_THAT(summary.unit_prefixes(), ElementsAre(0, 20));
  EXPECT_THAT(summary.unit_microseconds(), ElementsAre(3, 7));
}

TEST(UnitWorkTest, SamplesNeighborsInProportionToTheirBytes) {
  std::vector<KeyWord> unit_prefixes;
  std::vector<PrefixWork> work;
  for (KeyWord prefix = 0; prefix < 2000; prefix += 2) {
    unit_prefixes.push_back(prefix);
    work.push_back({prefix, 1000, {100, {10, 10, 11}}});
    work.push_back({prefix + 1, 1000, {300, {20, 21, 21}}});
  }
  wire::RoundSummary summary;
  report_unit_work(unit_prefixes, work, summary);
  EXPECT_THAT(summary.unit_candidate_bytes(), Each(400));
  EXPECT_NEAR(std::ranges::count(summary.unit_neighbors(), 5), 750, 100);
  EXPECT_NEAR(std::ranges::count(summary.unit_neighbors(), 10), 2250, 100);
}

TEST(UnitWorkTest, ShortDepthsHaveFewerReports) {
  const auto count_reports = [](std::uint64_t round_milliseconds) {
    wire::SearchState state;
    while (state.members_size() < 500) state.add_members();
    state.set_round_microseconds(1000 * round_milliseconds);
    int count = 0;
    for (; state.depth() < 64; state.set_depth(state.depth() + 1))
      count += is_unit_report_due(state) ? 1 : 0;
    return count;
  };
  EXPECT_EQ(count_reports(10), 8);
  EXPECT_EQ(count_reports(100), 16);
  EXPECT_EQ(count_reports(400), 64);
}

TEST_F(UnitBalancerTest, MovesUnitsOnceItKnowsTheirTrends) {
  add_uneven_depth(10);
  EXPECT_THAT(balancer.plan_moves(plan, tuning).values(), ElementsAre());
  EXPECT_FALSE(balancer.is_plan_due(plan));
  add_uneven_depth(12);
  ASSERT_TRUE(balancer.is_plan_due(plan));
  const wire::IntervalList moves = balancer.plan_moves(plan, tuning);
  ASSERT_THAT(moves.values(), Contains(1));
  EXPECT_THAT(moves.lasts(), Contains(511)) << "the unit next to slot 1 adds no traffic";
}

TEST_F(UnitBalancerTest, UnitsWithLargeRecordsKeepTheirOwners) {
  for (const std::uint64_t depth : {10, 11, 12}) {
    add_uneven_depth(depth, 1'000'000'000);
    EXPECT_THAT(balancer.plan_moves(plan, tuning).values(), ElementsAre());
  }
}

TEST_F(UnitBalancerTest, LargeWideningPartitionsAllPrefixesAgain) {
  plan.target_shares.assign(4, kWholeShare / 4);
  const wire::IntervalList moves = balancer.plan_moves(plan, tuning);
  EXPECT_THAT(moves.values(), ElementsAre(0, 1, 2, 3, 0, 1, 2, 3));
  EXPECT_EQ(moves.lasts(7), kMaxPrefix);
}

TEST_F(UnitBalancerTest, IdleDriverLosesEvenAPartOfAUnit) {
  plan.output_map = std::make_shared<PartitionMap>(PartitionMap{{0, 5, 6}, {1, 0, 1}});
  plan.target_shares = {0, kWholeShare};
  const wire::IntervalList moves = balancer.plan_moves(plan, tuning);
  EXPECT_THAT(moves.firsts(), ElementsAre(0));
  EXPECT_THAT(moves.values(), Each(1));
}

TEST_F(UnitBalancerTest, PartitionsAgainIfTheMapIsOfSinglePositions) {
  plan.output_map = std::make_shared<PartitionMap>(PartitionMap{{0, kMaxPrefix / 2}, {0, 1}});
  EXPECT_THAT(balancer.plan_moves(plan, tuning).values(), ElementsAre(0, 1, 0, 1));
}

}  // namespace
}  // namespace neroli
