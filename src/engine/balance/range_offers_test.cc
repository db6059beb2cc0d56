#include "engine/balance/range_offers.h"

#include <gmock/gmock.h>

#include <numeric>

#include "engine/resources/test_helpers.h"

namespace neroli {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::Le;

constexpr std::uint64_t kDepthKeyCount = 200'000;
constexpr double kShareTolerance = kWholeShare / 20.0;
constexpr SearchTuning kOfferTuning = [] {
  SearchTuning tuning;
  tuning.imbalance_tolerance_percent = 10;
  tuning.segments_per_member = 4;
  tuning.max_ranges_per_member = 2;
  return tuning;
}();

// Slot 0 of two holds all keys of two equal depths, with the prefixes 0 to kDepthKeyCount - 1.
class RangeOffersTest : public ::testing::Test {
 protected:
  RangeOffersTest() {
    for (const RunRole role : {kPreviousRole, kAcceptedRole}) {
      runs[role] = {store.add_keys(create_keys(0, kDepthKeyCount))};
    }
  }

  [[nodiscard]] wire::RoundSummary create_report(
      const std::vector<PrefixInterval>& intervals) const {
    wire::RoundSummary report;
    offer_ranges(partition_plan, 0, intervals, LoadForecast(runs, {}, 1, 2000), kDepthKeyCount,
                 kOfferTuning, report);
    return report;
  }

  TestRunStore store;
  RunTable runs;
  PartitionPlan partition_plan = create_even_partition_plan(2, 0, 2, kOfferTuning);
};

TEST_F(RangeOffersTest, OffersExcessInSmallRanges) {
  const wire::RoundSummary report = create_report({PrefixInterval()});
  const auto& shares = report.offers().values();
  ASSERT_EQ(report.retained_shares_size(), 1);
  EXPECT_NEAR(report.retained_shares(0), kWholeShare / 2.0, kShareTolerance);
  EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), kWholeShare / 2.0, kShareTolerance);
  EXPECT_THAT(shares, Each(Le(kWholeShare / 8)));
}

TEST_F(RangeOffersTest, DrainingMemberOffersAPartInEachRound) {
  partition_plan.target_shares = {0, kWholeShare};
  partition_plan.drain_round_count = 4;
  EXPECT_NEAR(create_report({PrefixInterval()}).retained_shares(0), 0.75 * kWholeShare,
              kShareTolerance);
  partition_plan.drain_round_count = 1;
  EXPECT_EQ(create_report({PrefixInterval()}).retained_shares(0), 0);
}

TEST_F(RangeOffersTest, OffersNothingWithinTolerance) {
  EXPECT_FALSE(create_report({{0, kDepthKeyCount * 52 / 100}}).has_offers());
}

TEST_F(RangeOffersTest, CountsIncomingLoad) {
  partition_plan.incoming_shares[0] = kWholeShare / 4;
  EXPECT_TRUE(create_report({{0, kDepthKeyCount / 2}}).has_offers());
}

TEST_F(RangeOffersTest, SlotWithoutTargetRetainsNothing) {
  partition_plan.target_shares = {0, kWholeShare};
  EXPECT_THAT(create_report({PrefixInterval()}).retained_shares(), ElementsAre(0));
}

TEST_F(RangeOffersTest, MergesLightestRangeBeyondMaxRangeCount) {
  const wire::RoundSummary report =
      create_report({{0, 29'999}, {40'000, 41'999}, {50'000, 79'999}});
  EXPECT_THAT(report.offers().firsts(), ElementsAre(40'000));
  EXPECT_THAT(report.offers().values(), ElementsAre(0));
}

TEST_F(RangeOffersTest, ScalesTargetByLastTotal) {
  partition_plan.total_share = 2 * kWholeShare;
  EXPECT_FALSE(create_report({PrefixInterval()}).has_offers());
}

TEST_F(RangeOffersTest, SoleOwnerScalesTargetByOwnForecast) {
  partition_plan.output_width = 1;
  partition_plan.total_share = 2 * kWholeShare;
  EXPECT_NEAR(create_report({PrefixInterval()}).retained_shares(0), kWholeShare / 2.0,
              kShareTolerance);
}

TEST_F(RangeOffersTest, OffersGrowingSegmentsFirst) {
  constexpr PrefixInterval kGrowing{32'768, 49'151};
  runs[kAcceptedRole].push_back(store.add_keys(create_keys(kGrowing.first, 16'384)));
  const wire::RoundSummary report = create_report({{0, kDepthKeyCount * 4 / 10}});
  ASSERT_TRUE(report.has_offers());
  EXPECT_THAT(report.offers().firsts(), Each(Ge(kGrowing.first)));
  EXPECT_THAT(report.offers().lasts(), Each(Le(kGrowing.last)));
}

TEST_F(RangeOffersTest, PrefersSegmentsAtRangeBoundaries) {
  constexpr PrefixInterval kRange{0, kDepthKeyCount * 58 / 100};
  const wire::IntervalList offers = create_report({kRange}).offers();
  ASSERT_EQ(offers.values_size(), 1);
  EXPECT_TRUE(offers.firsts(0) == kRange.first || offers.lasts(0) == kRange.last);
}

TEST_F(RangeOffersTest, RetainsIndivisiblePrefixThatExceedsTwiceTheExcess) {
  runs[kPreviousRole] = runs[kAcceptedRole] = RunList(kDepthKeyCount * 6 / 10, store.add_keys({7}));
  EXPECT_FALSE(create_report({PrefixInterval()}).has_offers());
}

}  // namespace
}  // namespace neroli
