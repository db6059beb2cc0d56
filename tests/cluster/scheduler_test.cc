#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

using testing::SizeIs;

// Declares, as the engine does, that the search waits for a share.
void release_thread(const StartedSearch& search) {
  PhaseDemand demand = search.request.claim->get_demand();
  demand.thread_count = 0;
  demand.is_idle = true;
  search.request.claim->update_grant(demand);
}

TEST(SchedulerTest, SpreadsAPackAndSearchesEachJobOnceInFewRounds) {
  TestCluster cluster(40);
  cluster.solve_pack(7, create_pack("small", 1000));
  std::set<std::string> ids;
  std::set<NodeId> drivers;
  for (const StartedSearch& search : cluster.searches) {
    ids.insert(search.request.job_id);
    drivers.insert(search.node_id);
    EXPECT_EQ(search.request.earlier_driver_count, 0);
  }
  EXPECT_EQ(cluster.searches.size(), 1000);
  EXPECT_EQ(ids.size(), 1000);
  EXPECT_GT(drivers.size(), 8);
  for (const NodeId driver : drivers) {
    EXPECT_LT(cluster.get_service(driver).get_metrics().replication_rounds, 20);
  }
}

// A driver starts only a few searches at once, and takes part in each of their rounds.
TEST(SchedulerTest, GivesEachChosenDriverAnEqualPartOfASmallPack) {
  TestCluster cluster(120);
  get_value(cluster.submit_jobs(7, create_pack("held", 20)));
  cluster.wait_for_search_count(20);
  std::map<NodeId, std::size_t> job_counts;
  for (const StartedSearch& search : cluster.searches) ++job_counts[search.node_id];
  EXPECT_EQ(job_counts.size(), 10);
  for (const auto& [driver_id, count] : job_counts) EXPECT_EQ(count, 2) << "driver=" << driver_id;
}

TEST(SchedulerTest, AwaitedSmallJobSharesOneWriteWithItsSubmission) {
  for (const std::size_t node_count : {1, 3}) {
    SCOPED_TRACE(node_count);
    TestCluster cluster(node_count);
    const auto count_rounds = [&](const std::string& key) {
      const std::uint64_t earlier_count = cluster.get_service(0).get_metrics().replication_rounds;
      const JobSubmission submission{.name = "",
                                     .canonical_puzzle = "small" + key,
                                     .idempotency_key = key,
                                     .options = {},
                                     .wait_timeout = 1s};
      EXPECT_EQ(get_value(cluster.submit_jobs(0, {submission})).at(0).state, JobState::kComplete);
      cluster.simulator.run_for(1s);
      return cluster.get_service(0).get_metrics().replication_rounds - earlier_count;
    };
    count_rounds("writes the term record");
    EXPECT_EQ(count_rounds(""), 2) << "one write";
    EXPECT_EQ(count_rounds("key"), 4) << "also the write of the claim";
  }
}

TEST(SchedulerTest, AwaitedJobOnAGridNeedsOneWriteAlthoughItsSearchIsDelayed) {
  TestCluster cluster(37);
  JobSubmission submission{"name", "held", "", {}};
  submission.wait_timeout = 1s;
  std::optional<JobState> state;
  cluster.get_service(0).submit_jobs(
      {submission}, SIZE_MAX, [&](const auto& result) { state = get_value(result).at(0).state; });
  cluster.wait_for_search_count(1);
  const std::string id = cluster.searches[0].request.job_id;
  cluster.get_host(0).report_solution(id, {{"A", "L"}});
  cluster.simulator.run_for(150ms);
  cluster.get_search(0).complete_search(id);
  cluster.simulator.run_for(1s);
  EXPECT_EQ(state, JobState::kComplete);
  EXPECT_EQ(cluster.get_service(0).get_metrics().replication_rounds, 2);
}

TEST(SchedulerTest, DelaysTheAcceptanceOfAJobOnlyWhileItsClientWaits) {
  TestCluster cluster(3);
  const auto time_acceptance = [&](Duration wait_timeout) {
    JobSubmission submission{"name", "held", "", {}};
    submission.wait_timeout = wait_timeout;
    const Duration start_time = cluster.simulator.get_time();
    const std::string id = get_value(cluster.submit_jobs(0, {submission})).at(0).id;
    EXPECT_GE(cluster.count_holders(id, RecordState::kSubmitted), 2);
    return cluster.simulator.get_time() - start_time;
  };
  EXPECT_LT(time_acceptance(0s), 25ms);
  EXPECT_LT(time_acceptance(1h), 50ms);
}

TEST(SchedulerTest, BoundsTheSearchesOfANodeExceptThoseThatWaitForTheCluster) {
  TestCluster cluster(1);
  const std::vector<Job> jobs = get_value(cluster.submit_jobs(0, create_pack("held", 20)));
  const std::size_t slot_count = cluster.searches.size();
  ASSERT_LT(slot_count, 10);
  EXPECT_EQ(get_value(cluster.get_job(0, jobs.back().id)).state, JobState::kQueued);
  release_thread(cluster.searches[0]);
  cluster.get_search(0).complete_search(jobs[1].id);
  cluster.simulator.run_for(1s);
  ASSERT_EQ(cluster.searches.size(), slot_count + 2);
  for (std::size_t index = 0; index < cluster.searches.size(); ++index) {
    EXPECT_EQ(cluster.searches[index].request.job_id, jobs[index].id);
  }
}

TEST(SchedulerTest, LargeSearchesLeaveTheirThreadsToLaterJobs) {
  TestCluster cluster(1);
  for (std::size_t index = 0; index < 200; ++index) {
    cluster.submit_job(0, "held" + std::to_string(index));
    cluster.simulator.run_for(100ms);
    ASSERT_EQ(cluster.searches.size(), index + 1);
    release_thread(cluster.searches.back());
  }
}

TEST(SchedulerTest, SearchesThatHavePassedTheQueueDelayOnlyTheirSizeClass) {
  TestCluster cluster(1);
  const auto submit_job = [&](const std::string& position_count) {
    const std::string id = cluster.submit_job(0, "held positions=" + position_count).id;
    cluster.simulator.run_for(1s);
    return get_value(cluster.get_job(0, id)).state == JobState::kRunning;
  };
  ASSERT_TRUE(submit_job("1e12"));
  release_thread(cluster.searches.back());
  for (int index = 0; index < 20; ++index) cluster.submit_job(0, "held" + std::to_string(index));
  for (const char* const position_count : {"3e7", "1e6", "1e5", "4e6"}) {
    SCOPED_TRACE(position_count);
    EXPECT_TRUE(submit_job(position_count));
    EXPECT_TRUE(submit_job(position_count));
    EXPECT_FALSE(submit_job(position_count));
    release_thread(cluster.searches.back());
    const std::size_t search_count = cluster.searches.size();
    cluster.simulator.run_for(1s);
    EXPECT_EQ(cluster.searches.size(), search_count + 1);
  }
}

TEST(SchedulerTest, APausedDriverReplacesTheSnapshotProgressOfACancellation) {
  TestCluster cluster(3);
  const NodeId node_id = cluster.get_coordinator_id();
  const NodeId driver_id = (node_id + 1) % 3;
  const std::string id = cluster.submit_job(driver_id, "held").id;
  cluster.simulator.run_for(1s);
  ASSERT_EQ(get_value(cluster.get_job(node_id, id)).progress.value().positions_so_far,
            kScriptedProgress);
  cluster.get_search(node_id).logged_progress = SearchProgress{{1}, 1, 1, ""};
  cluster.simulator.pause_node(driver_id);
  ASSERT_EQ(get_value(cluster.cancel_job(node_id, id)).progress.value().positions_so_far, 1);
  cluster.simulator.resume_node(driver_id);
  cluster.simulator.run_for(5s);
  EXPECT_THAT(get_value(cluster.get_job(node_id, id)).progress.value().depth_histogram,
              testing::ElementsAre(kScriptedProgress));
}

TEST(SchedulerTest, CancellationBetweenTheEndOfASearchAndItsWriteKeepsTheProgress) {
  for (const NodeId node : {0, 1}) {
    TestCluster cluster(3);
    const std::string id = get_value(cluster.submit_jobs(0, create_pack("held", 20))).front().id;
    ASSERT_TRUE(get_value(cluster.get_job(node, id)).progress);
    cluster.get_search(0).stop_search(id);
    cluster.get_host(0).fail_search(id, "max_positions", {});
    const Job job = get_value(cluster.cancel_job(node, id));
    EXPECT_EQ(job.state, JobState::kCancelled);
    EXPECT_TRUE(job.progress) << "node=" << node;
    cluster.simulator.run_for(2s);
    EXPECT_TRUE(get_value(cluster.get_job(2, id)).progress) << "node=" << node;
  }
}

TEST(SchedulerTest, JobWithAnInvalidResultKeepsItsProgress) {
  TestCluster cluster(3);
  const std::string id = cluster.submit_job(0, "held invalid").id;
  ASSERT_TRUE(get_value(cluster.get_job(1, id)).progress);
  cluster.get_search(0).complete_search(id);
  const Job job = get_value(cluster.get_job(1, id, 5s));
  EXPECT_EQ(job.state, JobState::kFailed);
  EXPECT_TRUE(job.progress);
}

TEST(SchedulerTest, ResumesAJobOnceAfterEachKindOfDriverLoss) {
  const std::vector<std::function<void(TestCluster&, NodeId)>> faults{
      [](TestCluster& cluster, NodeId node) { cluster.simulator.crash_node(node); },
      [](TestCluster& cluster, NodeId node) { cluster.simulator.restart_node(node); },
      [](TestCluster& cluster, NodeId node) { cluster.simulator.power_off_node(node); },
      [](TestCluster& cluster, NodeId node) { cluster.wipe_node(node); },
      [](TestCluster& cluster, NodeId) {
        for (NodeId node = 0; node < 5; ++node) cluster.simulator.power_off_node(node);
        for (NodeId node = 0; node < 5; ++node) cluster.simulator.start_node(node);
      }};
  for (std::size_t index = 0; index < faults.size(); ++index) {
    for (NodeId driver = 0; driver < 5; ++driver) {
      SCOPED_TRACE(testing::Message() << "fault=" << index << " driver=" << driver);
      TestCluster cluster(5);
      const std::string id = cluster.submit_job(driver, "held").id;
      faults[index](cluster, driver);
      cluster.simulator.run_for(3500ms);
      ASSERT_EQ(cluster.searches.size(), 2);
      EXPECT_EQ(cluster.searches[1].request.earlier_driver_count, 1);
      cluster.simulator.run_for(10s);
      ASSERT_EQ(cluster.searches.size(), 2);
      cluster.get_search(cluster.searches[1].node_id).complete_search(id);
      EXPECT_EQ(get_value(cluster.get_job((driver + 1) % 5, id, 5s)).state, JobState::kComplete);
    }
  }
}

TEST(SchedulerTest, ReplacedDriverCommitsNoFailure) {
  for (const std::size_t node_count : {3, 40}) {
    TestCluster cluster(node_count);
    const std::string id = cluster.submit_job(0, "held").id;
    cluster.simulator.run_for(1s);
    cluster.simulator.get_network().partition_nodes({0});
    cluster.wait_for_search_count(2);
    cluster.get_host(0).fail_search(id, "max_seconds", {});
    cluster.simulator.run_for(5s);
    cluster.simulator.get_network().heal_links();
    cluster.simulator.run_for(15s);
    EXPECT_EQ(get_value(cluster.get_job(0, id)).state, JobState::kRunning)
        << "node_count=" << node_count;
  }
}

TEST(SchedulerTest, ReplacedDriverStopsWhenItReturns) {
  TestCluster cluster(3);
  const std::string id = cluster.submit_job(0, "held").id;
  cluster.simulator.pause_node(0);
  cluster.wait_for_search_count(2);
  cluster.simulator.resume_node(0);
  cluster.simulator.run_for(5s);
  EXPECT_FALSE(cluster.get_search(0).get_progress(id));
  EXPECT_EQ(cluster.searches.size(), 2);
}

TEST(SchedulerTest, CoordinatorWithAFailingStoreGivesItsJobAwayOnce) {
  TestCluster cluster(3);
  const NodeId coordinator_id = cluster.get_coordinator_id();
  cluster.get_store(coordinator_id).set_faulty(true);
  cluster.submit_job(coordinator_id, "held");
  cluster.simulator.run_for(10s);
  EXPECT_NE(cluster.searches.back().node_id, coordinator_id);
  std::uint64_t reassignment_count = 0;
  for (const NodeId node : cluster.list_running_nodes()) {
    reassignment_count += cluster.get_service(node).get_metrics().jobs_reassigned;
  }
  EXPECT_EQ(reassignment_count, 1);
}

TEST(SchedulerTest, ResultSurvivesSeveralFailedWritesAndItsDriver) {
  TestCluster cluster(3);
  const NodeId coordinator_id = cluster.get_coordinator_id();
  const NodeId driver_id = (coordinator_id + 1) % 3;
  const std::string id = cluster.submit_job(driver_id, "held").id;
  for (NodeId node = 0; node < 3; ++node) cluster.get_store(node).set_faulty(true);
  cluster.get_search(driver_id).complete_search(id);
  cluster.simulator.run_for(100ms);
  cluster.simulator.restart_node(driver_id);
  EXPECT_EQ(get_error(cluster.submit_jobs(coordinator_id, create_pack("other", 1))),
            ServiceErrorCode::kUnavailable);

  for (NodeId node = 0; node < 3; ++node) cluster.get_store(node).set_faulty(false);
  cluster.simulator.run_for(10s);
  EXPECT_EQ(get_value(cluster.get_job(driver_id, id)).state, JobState::kComplete);
}

TEST(SchedulerTest, CompletesASingleJobWhileAPackFillsEverySlot) {
  TestCluster cluster(3);
  get_value(cluster.submit_jobs(0, create_pack("held", 200)));
  const Duration start_time = cluster.simulator.get_time();
  EXPECT_EQ(cluster.solve_job(0, "small").state, JobState::kComplete);
  EXPECT_LT(cluster.simulator.get_time() - start_time, 100ms);
}

class ShareTest : public testing::Test {
 protected:
  // Makes three followers of the coordinator request every machine.
  void SetUp() override {
    for (std::size_t index = 0; index < shares_.size(); ++index) {
      ids_.push_back(cluster_.submit_job(get_driver_id(index), "held").id);
      cluster_.get_host(get_driver_id(index))
          .request_share(ids_.back(), {100, {}}, [this, index](const MachineShare& share) {
            shares_[index] = share.machine_ids;
          });
    }
    cluster_.simulator.run_for(100ms);
  }

  [[nodiscard]] NodeId get_driver_id(std::size_t index) const {
    return (coordinator_id_ + 1 + index) % 7;
  }

  TestCluster cluster_{7};
  NodeId coordinator_id_ = cluster_.get_coordinator_id();
  std::vector<std::string> ids_;
  std::vector<std::vector<NodeId>> shares_{3};
};

TEST_F(ShareTest, GrowsAtAResultAndACancellation) {
  EXPECT_THAT(shares_, testing::UnorderedElementsAre(SizeIs(3), SizeIs(2), SizeIs(2)));
  cluster_.get_search(get_driver_id(0)).complete_search(ids_[0]);
  cluster_.simulator.run_for(100ms);
  EXPECT_EQ(shares_[1].size() + shares_[2].size(), 7);
  cluster_.cancel_job(0, ids_[1]);
  cluster_.simulator.run_for(100ms);
  EXPECT_THAT(shares_[2], SizeIs(7));
}

TEST_F(ShareTest, DividesTheSurvivorsUnderANewCoordinator) {
  cluster_.simulator.crash_node(coordinator_id_);
  cluster_.simulator.run_for(10s);
  EXPECT_THAT(shares_, testing::Each(SizeIs(2)));
  std::set<NodeId> machine_ids{coordinator_id_};
  for (const auto& share : shares_) machine_ids.insert(share.begin(), share.end());
  EXPECT_THAT(machine_ids, SizeIs(7));
}

}  // namespace
}  // namespace neroli
