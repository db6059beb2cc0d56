#include "engine/balance/load_profile.h"

#include <gmock/gmock.h>

#include "engine/resources/test_helpers.h"

namespace neroli {
namespace {

using ::testing::ElementsAre;
using Intervals = std::vector<PrefixInterval>;

constexpr std::uint64_t kProfileKeyCount = 100'000;

// Prefixes 0 to kProfileKeyCount - 1 have a load of 1 each.
class LoadProfileTest : public ::testing::Test {
 protected:
  TestRunStore store;
  RunTable runs{RunList{store.add_keys(create_keys(0, kProfileKeyCount))}};
  LoadProfile profile{{{runs[kOlderRole]}}, 1000};
};

TEST_F(LoadProfileTest, WeightsKeysByRole) {
  runs[kAcceptedRole] = {store.add_keys(create_keys(kProfileKeyCount, kProfileKeyCount))};
  const LoadProfile weighted(weight_runs(runs), 4000);
  EXPECT_NEAR(weighted.get_load({0, kProfileKeyCount - 1}), kProfileKeyCount, 1000);
  EXPECT_NEAR(weighted.get_load({kProfileKeyCount, kMaxPrefix}),
              kRoleLoads[kAcceptedRole] * kProfileKeyCount, 1000);
  EXPECT_EQ(weighted.get_load({2 * kProfileKeyCount, kMaxPrefix}), 0);
}

TEST_F(LoadProfileTest, WeightsChunksRegardlessOfTheirKeys) {
  constexpr std::uint64_t kChunkLoad = 1000;
  const RunList single_key_runs{store.add_keys({kProfileKeyCount})};
  const LoadProfile weighted({{runs[kOlderRole], kChunkLoad, /*counts_chunks=*/true},
                              {single_key_runs, kChunkLoad, /*counts_chunks=*/true}},
                             1'000'000);
  EXPECT_NEAR(weighted.get_load({kProfileKeyCount, kMaxPrefix}), kChunkLoad, 10);
  EXPECT_NEAR(weighted.get_load({0, kProfileKeyCount - 1}),
              kChunkLoad * runs[kOlderRole][0]->get_index()->chunks.size(), 10);
}

TEST_F(LoadProfileTest, CutsAtNearbyPowerOfTwo) {
  EXPECT_EQ(profile.cut_interval({}, 30'000), (PrefixInterval{0, 32'767}));
  EXPECT_EQ(profile.cut_interval({}, 90'000), PrefixInterval());
}

TEST_F(LoadProfileTest, NeverCutsSinglePrefix) {
  const RunList equal_runs(100, store.add_keys({7}));
  EXPECT_EQ(LoadProfile({{equal_runs}}, 1000).cut_interval({}, 1), PrefixInterval());
}

TEST_F(LoadProfileTest, TasksPartitionIntervalsWithBoundedLoad) {
  constexpr std::uint64_t kMaxLoad = 8000;
  const Intervals intervals{{0, 29'999}, {40'000, kMaxPrefix}};
  Intervals joined;
  for (const Intervals& task : divide_intervals(profile, intervals, 4, 1000, kMaxLoad)) {
    std::uint64_t load = 0;
    for (const PrefixInterval& part : task) {
      load += profile.get_load(part);
      if (!joined.empty() && joined.back().last + 1 == part.first) {
        joined.back().last = part.last;
      } else {
        joined.push_back(part);
      }
    }
    EXPECT_LE(load, kMaxLoad * 3 / 2);
  }
  EXPECT_EQ(joined, intervals);
}

TEST(IntervalSetTest, IntersectsAndSubtractsUpToLastPrefix) {
  const Intervals left{{0, 9}, {20, kMaxPrefix}};
  const Intervals right{{0, 0}, {9, 20}, {30, kMaxPrefix}};
  EXPECT_EQ(intersect_intervals(left, right),
            (Intervals{{0, 0}, {9, 9}, {20, 20}, {30, kMaxPrefix}}));
  EXPECT_EQ(subtract_intervals(left, right), (Intervals{{1, 8}, {21, 29}}));
  EXPECT_EQ(subtract_intervals(left, {}), left);
  EXPECT_THAT(subtract_intervals(left, Intervals(1)), ElementsAre());
}

}  // namespace
}  // namespace neroli
