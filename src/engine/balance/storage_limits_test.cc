#include "engine/balance/storage_limits.h"

#include <gmock/gmock.h>

#include <vector>

namespace neroli {
namespace {

using ::testing::ElementsAre;

std::vector<std::uint32_t> compute_limited_shares(std::vector<std::uint32_t> shares,
                                                  const std::vector<std::uint64_t>& storage_bytes,
                                                  std::uint64_t run_bytes) {
  wire::RoundSummary summary;
  for (std::size_t slot = 0; slot < storage_bytes.size(); ++slot) {
    summary.add_storage_bytes(slot);
    summary.add_storage_bytes(storage_bytes[slot]);
  }
  summary.set_run_bytes(run_bytes);
  limit_shares_by_storage(summary, shares);
  return shares;
}

TEST(StorageLimitsTest, KeepsTheSharesOfASearchThatFits) {
  EXPECT_THAT(compute_limited_shares({500, 300, 200}, {3000, 1000, 1000}, 1500),
              ElementsAre(500, 300, 200));
}

TEST(StorageLimitsTest, MovesTheExcessOfAShortMemberToTheOthers) {
  EXPECT_THAT(compute_limited_shares({400, 400, 200}, {300, 9000, 9000}, 1500),
              ElementsAre(100, 600, 300));
  EXPECT_THAT(compute_limited_shares({400, 400, 200}, {300, 1500, 9000}, 1500),
              ElementsAre(100, 500, 400))
      << "slot 1 reaches its limit only with the excess of slot 0";
}

TEST(StorageLimitsTest, FollowsTheStorageIfAllMembersAreShort) {
  EXPECT_THAT(compute_limited_shares({500, 500}, {2000, 10'000}, 1'000'000), ElementsAre(200, 800));
}

TEST(StorageLimitsTest, GivesNothingToAnIdleDriverAndDoesNotLimitANewMember) {
  EXPECT_THAT(compute_limited_shares({0, 400, 400, 200}, {9000, 300, 9000}, 1500),
              ElementsAre(0, 100, 600, 300));
}

}  // namespace
}  // namespace neroli
