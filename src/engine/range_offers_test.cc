#include "engine/range_offers.h"

#include <gmock/gmock.h>

#include <numeric>

#include "engine/test_helpers.h"

namespace neroli {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Le;

constexpr std::uint64_t kKeyCount = 200'000;
constexpr double kShareTolerance = kWholeShare / 20.0;
constexpr SearchTuning kTuning = [] {
  SearchTuning tuning;
  tuning.imbalance_tolerance_percent = 10;
  tuning.trend_percent = 100;
  tuning.ranges_per_member = 4;
  tuning.max_ranges_per_member = 2;
  return tuning;
}();

// Slot 0 of two holds all keys, with the prefixes 0 to kKeyCount - 1.
class RangeOffersTest : public ::testing::Test {
 protected:
  RangeOffersTest() { add_keys(kAcceptedRole, create_keys(0, kKeyCount)); }

  void add_keys(RunRole role, const std::vector<KeyWord>& keys) {
    add_digest(digests, role, runs[role].emplace_back(store.add_keys(keys))->get_digest());
  }

  [[nodiscard]] wire::RoundSummary create_report(
      const std::vector<PrefixInterval>& intervals) const {
    const LoadProfile profile(runs, kRoleLoads, 2000);
    wire::RoundSummary report;
    offer_ranges(layout, 0, intervals, LoadForecast(profile, runs, digests, kTuning), kTuning,
                 report);
    return report;
  }

  TestRunStore store;
  RunTable runs;
  SumList digests;
  Layout layout = create_load_layout(2, 2, kTuning);
};

TEST_F(RangeOffersTest, OffersExcessInSmallRanges) {
  const wire::RoundSummary report = create_report({PrefixInterval()});
  const auto& shares = report.offers().values();
  ASSERT_EQ(report.retained_shares_size(), 1);
  EXPECT_NEAR(report.retained_shares(0), kWholeShare / 2.0, kShareTolerance);
  EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), kWholeShare / 2.0, kShareTolerance);
  EXPECT_THAT(shares, Each(Le(kWholeShare / 6)));
}

TEST_F(RangeOffersTest, OffersNothingWithinTolerance) {
  EXPECT_FALSE(create_report({{0, kKeyCount * 52 / 100}}).has_offers());
}

TEST_F(RangeOffersTest, CountsIncomingLoad) {
  layout.incoming_shares[0] = kWholeShare / 4;
  EXPECT_TRUE(create_report({{0, kKeyCount / 2}}).has_offers());
}

TEST_F(RangeOffersTest, SlotWithoutTargetRetainsNothing) {
  layout.target_shares = {0, kWholeShare};
  EXPECT_THAT(create_report({PrefixInterval()}).retained_shares(), ElementsAre(0));
}

TEST_F(RangeOffersTest, MergesLightestRangeBeyondMaxRangeCount) {
  const wire::RoundSummary report =
      create_report({{0, 29'999}, {40'000, 41'999}, {50'000, 79'999}});
  EXPECT_THAT(report.offers().firsts(), ElementsAre(40'000));
  EXPECT_THAT(report.offers().values(), ElementsAre(0));
}

TEST_F(RangeOffersTest, ForecastExtrapolatesFromOlderToPreviousDepth) {
  const PrefixInterval shrinking{0, kKeyCount / 2 - 1};
  const PrefixInterval growing{kKeyCount / 2, kKeyCount - 1};
  add_keys(kOlderRole, create_keys(shrinking.first, kKeyCount / 2));
  add_keys(kPreviousRole, create_keys(growing.first, kKeyCount / 2));
  const LoadProfile profile(runs, kRoleLoads, 2000);
  const LoadForecast forecast(profile, runs, digests, kTuning);
  EXPECT_LT(forecast.predict_load(shrinking), profile.get_load(shrinking));
  EXPECT_GT(forecast.predict_load(growing), profile.get_load(growing));
}

}  // namespace
}  // namespace neroli
