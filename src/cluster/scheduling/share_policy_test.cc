#include "cluster/scheduling/share_policy.h"

#include <gmock/gmock.h>

#include <deque>
#include <numeric>
#include <set>

namespace neroli {
namespace {

using testing::ElementsAre;

class SharePolicyTest : public testing::Test {
 protected:
  ShareClaim& add_claim(std::uint32_t useful_count, SchedulingClass scheduling_class = {}) {
    return claims_.emplace_back(
        ShareClaim{{scheduling_class, std::ssize(claims_)}, 0, {useful_count, {}}, {}});
  }

  // Returns the size of each share, in the order of add_claim. A machine's capacity equals its ID.
  std::vector<std::size_t> allocate_machines(std::size_t machine_count) {
    std::vector<NodeId> live_ids(machine_count);
    std::iota(live_ids.begin(), live_ids.end(), 0);
    std::vector<ShareClaim*> pointers;
    pointers.reserve(claims_.size());
    for (ShareClaim& claim : claims_) pointers.push_back(&claim);
    allocate_shares(pointers, live_ids, [](NodeId machine_id) { return machine_id; });
    std::vector<std::size_t> sizes;
    std::set<NodeId> assigned_ids;
    for (const ShareClaim& claim : claims_) {
      sizes.push_back(claim.machine_ids.size());
      assigned_ids.insert(claim.machine_ids.begin(), claim.machine_ids.end());
    }
    EXPECT_THAT(assigned_ids, testing::ElementsAreArray(live_ids));
    return sizes;
  }

 private:
  std::deque<ShareClaim> claims_;
};

TEST_F(SharePolicyTest, GivesALoneJobEveryMachine) {
  add_claim(1);
  EXPECT_THAT(allocate_machines(600), ElementsAre(600));
}

TEST_F(SharePolicyTest, DividesByPriorityUpToTheUsefulCount) {
  add_claim(1000, {.negated_priority = 1});
  add_claim(1000);
  add_claim(1000, {.negated_priority = -1});
  add_claim(2, {.negated_priority = -1});
  EXPECT_THAT(allocate_machines(65), ElementsAre(3, 12, 48, 2));
}

TEST_F(SharePolicyTest, CountsAPackAsOneJob) {
  for (int index = 0; index < 5; ++index) add_claim(100, {.is_in_pack = true});
  EXPECT_THAT(allocate_machines(4), ElementsAre(1, 1, 1, 1, 0));
  add_claim(100);
  EXPECT_THAT(allocate_machines(4), ElementsAre(1, 1, 0, 0, 0, 2));
}

TEST_F(SharePolicyTest, ShrinksAShareToAPrefixOfItsMembers) {
  ShareClaim& first = add_claim(100);
  first.demand.preferred_ids = {3, 1, 0, 2};
  allocate_machines(4);
  add_claim(100).demand.preferred_ids = {3};
  allocate_machines(4);
  EXPECT_THAT(first.machine_ids, ElementsAre(1, 3));
}

TEST_F(SharePolicyTest, DoesNotPreemptForAnOlderJobOfTheSamePriority) {
  add_claim(100);
  for (NodeId id = 0; id < 3; ++id) add_claim(100).machine_ids = {id};
  EXPECT_THAT(allocate_machines(3), ElementsAre(0, 1, 1, 1));
}

TEST_F(SharePolicyTest, RunsThreeJobsOfTheHighestPriorityOnOneMachine) {
  add_claim(100, {.negated_priority = 1});
  add_claim(100);
  EXPECT_THAT(allocate_machines(1), ElementsAre(0, 1));
  for (int index = 0; index < 3; ++index) add_claim(100);
  EXPECT_THAT(allocate_machines(1), ElementsAre(0, 1, 1, 1, 0));
}

TEST_F(SharePolicyTest, MachinesThatAreTooSmallForOneJobGoToAnother) {
  const ShareClaim& second = add_claim(100);
  allocate_machines(8);
  ShareClaim& first = add_claim(100, {.negated_priority = -1});
  first.demand.min_capacity_bytes = 6;
  allocate_machines(8);
  EXPECT_THAT(first.machine_ids, ElementsAre(6, 7));
  EXPECT_THAT(second.machine_ids, ElementsAre(0, 1, 2, 3, 4, 5));
}

}  // namespace
}  // namespace neroli
