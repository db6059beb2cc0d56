#include "lockstep_search.h"
#include "tests/support/workloads.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "engine/algorithm/search_state.h"
#include "engine/protocol/round_summary.h"

namespace neroli {
namespace {

constexpr std::size_t kMemberCount = 16;

class LockstepSearchTest : public ::testing::Test {
 protected:
  // Returns each member's positions in the last round, relative to the mean.
  std::vector<double> run_to_depth(std::uint64_t depth) {
    RoundRecord round;
    while (search.get_state().depth() <= depth) round = search.run_round();
    std::vector<double> ratios;
    for (const MemberRound& member : round.members) {
      ratios.push_back(static_cast<double>(member.expanded_count * round.members.size()) /
                       static_cast<double>(get_frontier_size(search.get_state())));
    }
    return ratios;
  }

  LockstepSearch search{read_workload("sliding-skewed"), kMemberCount, SearchTuning(), 2};
};

// At these depths, some ranges double per depth while others shrink.
TEST_F(LockstepSearchTest, LoadStaysEvenWhileRangesGrowAtDifferentRates) {
  for (std::uint64_t depth = 30; depth <= 40; ++depth) {
    const std::vector<double> ratios = run_to_depth(depth);
    ASSERT_EQ(ratios.size(), kMemberCount);
    EXPECT_LT(std::ranges::max(ratios), 1.15) << "depth=" << depth;
  }
}

TEST_F(LockstepSearchTest, SlowMemberLosesItsWorkAndRegainsItGradually) {
  constexpr Slot kSlot = 5;
  ASSERT_GT(run_to_depth(29).at(kSlot), 0.8);
  search.set_slowdown(kSlot, 10);
  EXPECT_LT(run_to_depth(34).at(kSlot), 0.15);
  search.set_slowdown(kSlot, 1);
  EXPECT_GT(run_to_depth(48).at(kSlot), 0.18);
}

}  // namespace
}  // namespace neroli
