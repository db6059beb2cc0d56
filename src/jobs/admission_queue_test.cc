#include "jobs/admission_queue.h"

#include <gmock/gmock.h>

#include <map>
#include <vector>

#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

using enum JobPhase;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The node has one thread. A job's number is its submission time.
class AdmissionQueueTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kCapacityBytes = 96'000;

  AdmissionQueueTest() {
    environment.memory_accountant = MemoryAccountant(kCapacityBytes);
    queue = std::make_shared<AdmissionQueue>(environment);
  }

  void add_claim(int job, const PhaseDemand& demand, SchedulingClass scheduling_class = {}) {
    claims.try_emplace(job, *queue, JobRank{scheduling_class, job})
        .first->second.request_grant(
            demand, [this, job] { granted_jobs_.push_back(job); }, create_pause_handler(job));
  }
  void set_idle(int job) {
    PhaseDemand demand = claims.at(job).get_demand();
    demand.thread_count = 0;
    demand.is_idle = true;
    claims.at(job).update_grant(demand, create_pause_handler(job));
  }
  // Returns the jobs that have been granted since the last call.
  std::vector<int> take_grants() {
    simulator.run_for(std::chrono::seconds(1));
    return std::exchange(granted_jobs_, {});
  }

  simulation::Simulator simulator{{.node_count = 1, .max_thread_count = 1},
                                  [](Environment&) { return nullptr; }};
  Environment& environment = simulator.get_environment(0);
  std::shared_ptr<AdmissionQueue> queue;
  std::map<int, AdmissionClaim> claims;
  std::vector<int> paused_jobs;

 private:
  AdmissionClaim::Handler create_pause_handler(int job) {
    return [this, job] { paused_jobs.push_back(job); };
  }

  std::vector<int> granted_jobs_;
};

TEST_F(AdmissionQueueTest, SearchesWaitForTheMemoryOfLargePuzzles) {
  constexpr std::uint64_t kLargeDemandBytes = kCapacityBytes / 10;
  add_claim(1, {kSearch, kLargeDemandBytes});
  ASSERT_THAT(take_grants(), ElementsAre(1));
  claims.at(1).set_puzzle_bytes(kCapacityBytes / 3);
  add_claim(2, {kSearch, kLargeDemandBytes});
  add_claim(3, {kHugeSearch, kLargeDemandBytes});
  EXPECT_THAT(take_grants(), IsEmpty());

  add_claim(4, {kTinySearch, kLargeDemandBytes});
  add_claim(5, {kMediumSearch, 100});
  EXPECT_THAT(take_grants(), ::testing::UnorderedElementsAre(4, 5));
  for (const int job : {1, 4, 5}) claims.erase(job);
  EXPECT_THAT(take_grants(), ::testing::UnorderedElementsAre(2, 3));
}

TEST_F(AdmissionQueueTest, GrantsByRankUpToTheThreadsAndChargesTheMemory) {
  for (const int job : {6, 2, 5, 1, 4, 3}) add_claim(job, {kSearch, 100});
  EXPECT_THAT(take_grants(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(environment.memory_accountant.get_reserved_bytes(), 400);
  claims.erase(2);
  EXPECT_THAT(take_grants(), ElementsAre(5));
  set_idle(1);
  EXPECT_THAT(take_grants(), ElementsAre(6));
  claims.clear();
  EXPECT_EQ(environment.memory_accountant.get_reserved_bytes(), 0);
}

TEST_F(AdmissionQueueTest, LowerClassDoesNotDelayAHigherOne) {
  for (int job = 0; job < 10; ++job)
    add_claim(job, {kSearch, kCapacityBytes}, {.is_in_pack = true});
  EXPECT_THAT(take_grants(), ElementsAre(0, 1, 2, 3));
  add_claim(10, {kSearch, 100});
  EXPECT_THAT(take_grants(), ElementsAre(10));
}

TEST_F(AdmissionQueueTest, BoundsTheIdleSearchesOfAPack) {
  for (int job = 0; job < 100; ++job) add_claim(job, {kSearch, 1}, {.is_in_pack = true});
  for (int pass_count = 0; pass_count < 100; ++pass_count) {
    for (const int job : take_grants()) set_idle(job);
  }
  EXPECT_EQ(queue->count_granted(kSearch), 68);
}

TEST_F(AdmissionQueueTest, NewestJobPassesOnceAnIdleOneHasPaused) {
  add_claim(1, {kHugeSearch, kCapacityBytes / 16});
  EXPECT_THAT(take_grants(), ElementsAre(1));
  for (const int job : {2, 3}) add_claim(job, {kHugeSearch, 100});
  EXPECT_THAT(take_grants(), IsEmpty());
  EXPECT_THAT(paused_jobs, IsEmpty()) << "job 1 is running";
  set_idle(1);
  EXPECT_THAT(take_grants(), IsEmpty());
  EXPECT_THAT(paused_jobs, ElementsAre(1));
  claims.at(1).update_grant({kHugeSearch, 10, 0, /*is_idle=*/true});
  EXPECT_THAT(take_grants(), ElementsAre(3));
}

TEST_F(AdmissionQueueTest, ExclusiveClaimWaitsForAHigherRankAndPausesALowerOne) {
  add_claim(1, {kTables, 1});
  add_claim(3, {kTables, 1});
  take_grants();
  add_claim(2, {kTables, kCapacityBytes});
  add_claim(4, {kTables, 1});
  EXPECT_THAT(take_grants(), ElementsAre(4));
  EXPECT_THAT(paused_jobs, IsEmpty());
  claims.erase(1);
  add_claim(5, {kTables, 1});
  EXPECT_THAT(take_grants(), IsEmpty());
  EXPECT_THAT(paused_jobs, ElementsAre(4, 3));
  for (const int job : {3, 4}) claims.erase(job);
  EXPECT_THAT(take_grants(), ElementsAre(2));
  claims.erase(2);
  EXPECT_THAT(take_grants(), ElementsAre(5));
}

TEST_F(AdmissionQueueTest, PausedClaimIsNotGrantedBeforeTheOneThatHasPausedIt) {
  add_claim(2, {kTables, kCapacityBytes});
  take_grants();
  add_claim(1, {kTables, 1});
  EXPECT_THAT(take_grants(), IsEmpty());
  add_claim(2, {kTables, kCapacityBytes});
  EXPECT_THAT(take_grants(), ElementsAre(1));
}

TEST_F(AdmissionQueueTest, PausesOnlyAsManyTablesAsNeeded) {
  for (const int job : {1, 2, 3, 4}) add_claim(job, {kTables, kCapacityBytes / 3});
  EXPECT_THAT(take_grants(), ElementsAre(1, 2, 3));
  add_claim(5, {kTables, kCapacityBytes / 3}, {.negated_priority = -1});
  EXPECT_THAT(take_grants(), IsEmpty());
  EXPECT_THAT(paused_jobs, ElementsAre(3));
  claims.erase(3);
  EXPECT_THAT(take_grants(), ElementsAre(5));
}

TEST_F(AdmissionQueueTest, AcquisitionDoesNotOvertakeAWaitingClaim) {
  AdmissionClaim claim(*queue, {{}, 2});
  EXPECT_TRUE(claim.acquire_grant({kTables, 1}, [] {}));
  add_claim(1, {kTables, 1});
  EXPECT_FALSE(claim.acquire_grant({kTables, 1}, [] {}));
  EXPECT_THAT(take_grants(), ElementsAre(1));
}

TEST_F(AdmissionQueueTest, ClaimOutlivesItsQueue) {
  add_claim(1, {kSearch, 100});
  take_grants();
  queue = nullptr;
  claims.clear();
  EXPECT_EQ(environment.memory_accountant.get_reserved_bytes(), 0);
}

}  // namespace
}  // namespace neroli
