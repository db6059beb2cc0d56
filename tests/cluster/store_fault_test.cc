// How a running node reacts to faults of its job store (docs/job-records.md).

#include <gtest/gtest.h>

#include "base/probe.h"
#include "cluster/replication/store_operations.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

class StoreFaultTest : public testing::Test {
 protected:
  std::string solve_on_all_nodes() {
    std::string id = cluster_.solve_job(0, "small").id;
    cluster_.simulator.run_for(100ms);
    return id;
  }

  bool has_complete_history(NodeId node) {
    MemoryRecordStore copy = cluster_.get_store(node);
    return load_store(copy).state.has_complete_history;
  }

  TestCluster cluster_{3};
};

TEST_F(StoreFaultTest, RolledBackStoreIsUnmarkedUntilItHasCaughtUp) {
  const MemoryRecordStore old_store = cluster_.get_store(0);
  const std::string read_id = solve_on_all_nodes();
  const std::string unread_id = cluster_.solve_job(0, "other").id;
  cluster_.simulator.crash_node(1);
  cluster_.get_store(0) = old_store;

  EXPECT_EQ(get_error(cluster_.get_job(0, read_id)), ServiceErrorCode::kUnavailable);
  EXPECT_FALSE(cluster_.wait_until([&] { return cluster_.get_service(0).is_healthy(); }, 20s));
  EXPECT_FALSE(has_complete_history(0));
  cluster_.simulator.start_node(1);
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.get_stored_state(0, read_id), RecordState::kComplete);
  EXPECT_EQ(cluster_.get_stored_state(0, unread_id), RecordState::kComplete);
}

TEST_F(StoreFaultTest, IdleNodesRebuildTheirCorruptStoresInTurn) {
  const std::string id = solve_on_all_nodes();
  for (NodeId node = 0; node < 3; ++node) {
    cluster_.get_store(node).corrupt_store();
    cluster_.simulator.run_for(300ms);
    EXPECT_FALSE(cluster_.get_service(node).is_healthy());
    cluster_.wait_until_healthy();
    EXPECT_EQ(get_value(cluster_.get_job(node, id)).state, JobState::kComplete);
  }
}

TEST_F(StoreFaultTest, NodeScrubsItsStore) {
  cluster_.get_store(1).fail_scrubs();
  EXPECT_TRUE(cluster_.wait_until([&] { return !cluster_.get_service(1).is_healthy(); }, 300ms));
  cluster_.wait_until_healthy();
}

TEST_F(StoreFaultTest, NodesThatSalvageNoJobStartNoEmptyCluster) {
  const std::string id = solve_on_all_nodes();
  const MemoryRecordStore old_store = cluster_.get_store(2);
  const auto is_any_node_healthy = [&] {
    return std::ranges::any_of(cluster_.list_running_nodes(), [&](NodeId node) {
      return cluster_.get_service(node).is_healthy();
    });
  };
  for (NodeId node = 0; node < 3; ++node) cluster_.get_store(node).corrupt_store();
  cluster_.simulator.run_for(300ms);
  EXPECT_FALSE(cluster_.wait_until(is_any_node_healthy, 20s)) << "with boot records";

  for (NodeId node = 0; node < 3; ++node) {
    cluster_.simulator.crash_node(node);
    cluster_.get_store(node).corrupt_store();
  }
  for (NodeId node = 0; node < 3; ++node) cluster_.simulator.start_node(node);
  EXPECT_FALSE(cluster_.wait_until(is_any_node_healthy, 20s)) << "without boot records";

  cluster_.simulator.crash_node(2);
  cluster_.get_store(2) = old_store;
  cluster_.simulator.start_node(2);
  EXPECT_FALSE(cluster_.wait_until(is_any_node_healthy, 20s)) << "with one restored store";
  for (NodeId node = 0; node < 3; ++node)
    cluster_.get_service(node).recover_without_nodes({}, /*may_bootstrap=*/false);
  cluster_.wait_until_healthy();
  EXPECT_EQ(get_value(cluster_.get_job(0, id)).state, JobState::kComplete);
}

TEST_F(StoreFaultTest, UnreadableStoresKeepTheirDataAndMarks) {
  const std::string id = solve_on_all_nodes();
  cluster_.simulator.crash_node(2);
  for (const NodeId node : {0, 1}) cluster_.get_store(node).set_unreadable(true);
  cluster_.simulator.run_for(10s);
  EXPECT_FALSE(cluster_.get_service(0).is_healthy());
  for (const NodeId node : {0, 1}) cluster_.get_store(node).set_unreadable(false);
  cluster_.wait_until_healthy();
  EXPECT_EQ(get_value(cluster_.get_job(1, id)).state, JobState::kComplete);
}

TEST_F(StoreFaultTest, HungStoresKeepTheirDataAndMarks) {
  const std::string id = solve_on_all_nodes();
  cluster_.simulator.crash_node(2);
  for (const NodeId node : {0, 1}) cluster_.set_store_hung(node, true);
  EXPECT_EQ(get_error(cluster_.get_job(0, id)), ServiceErrorCode::kUnavailable);
  EXPECT_FALSE(cluster_.get_service(0).is_healthy());
  cluster_.simulator.run_for(10s);
  const auto catch_up_count = get_probe_counts()["catch_up_from_marked_stores"];
  for (const NodeId node : {0, 1}) cluster_.set_store_hung(node, false);
  cluster_.wait_until_healthy();
  EXPECT_EQ(get_probe_counts()["catch_up_from_marked_stores"], catch_up_count + 2);
  EXPECT_EQ(get_value(cluster_.get_job(1, id)).state, JobState::kComplete);
}

TEST_F(StoreFaultTest, WriteThatOutlastsItsTimeoutKeepsTheMark) {
  cluster_.set_store_hung(1, true);
  cluster_.submit_job(0, "held");
  cluster_.simulator.run_for(4500ms);
  cluster_.set_store_hung(1, false);
  cluster_.simulator.run_for(10ms);
  // This write precedes the retry of the first one.
  cluster_.submit_job(0, "held again");
  cluster_.simulator.run_for(10ms);
  for (const NodeId node : {1, 2}) cluster_.simulator.crash_node(node);
  cluster_.simulator.start_node(1);
  EXPECT_TRUE(cluster_.wait_until([&] { return cluster_.get_service(1).is_healthy(); }, 30s));
}

// One of the drivers is the coordinator.
TEST_F(StoreFaultTest, JobOfADriverWithAHungStoreCompletesOnAnotherNode) {
  for (NodeId driver = 0; driver < 3; ++driver) {
    cluster_.searches.clear();
    const std::string id = cluster_.submit_job(driver, "held" + std::to_string(driver)).id;
    cluster_.set_store_hung(driver, true);
    cluster_.wait_for_search_count(2);
    const NodeId successor = cluster_.searches.back().node_id;
    EXPECT_NE(successor, driver);
    cluster_.get_search(successor).complete_search(id);
    EXPECT_EQ(get_value(cluster_.get_job(successor, id, 10s)).state, JobState::kComplete);

    cluster_.set_store_hung(driver, false);
    cluster_.wait_until_healthy();
    EXPECT_EQ(cluster_.get_stored_state(driver, id), RecordState::kComplete);
  }
}

TEST_F(StoreFaultTest, DriverWithAnUnreadableStoreStopsItsSearch) {
  for (const bool misses_offers : {false, true}) {
    const std::string id = cluster_.submit_job(0, misses_offers ? "held1" : "held0").id;
    ASSERT_TRUE(cluster_.get_search(0).get_progress(id));
    cluster_.get_store(0).set_unreadable(true);
    if (misses_offers) cluster_.simulator.get_network().partition_nodes({0}, LinkState::kReset);
    cluster_.simulator.run_for(5s);
    EXPECT_EQ(get_value(cluster_.cancel_job(1, id)).state, JobState::kCancelled);
    cluster_.simulator.run_for(5s);
    cluster_.simulator.get_network().heal_links();
    EXPECT_TRUE(cluster_.wait_until([&] { return !cluster_.get_search(0).get_progress(id); }, 5s))
        << "misses_offers=" << misses_offers;
    cluster_.get_store(0).set_unreadable(false);
    cluster_.wait_until_healthy();
  }
}

TEST_F(StoreFaultTest, NodeWhoseWritesFailKeepsFewResultsAndCatchesUp) {
  cluster_.get_store(2).set_faulty(true);
  for (const JobSubmission& job : create_pack(std::string(100'000, 'x'), 40)) {
    cluster_.solve_job(0, job.canonical_puzzle);
  }
  cluster_.simulator.run_for(100ms);
  for (const NodeId node : {0, 1}) cluster_.simulator.pause_node(node);
  cluster_.get_store(2).set_faulty(false);
  cluster_.simulator.run_for(3s);
  EXPECT_LE(cluster_.get_service(2).get_metrics().record_count, 10);
  for (const NodeId node : {0, 1}) cluster_.simulator.resume_node(node);
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.get_service(2).get_metrics().record_count, 40);
}

TEST_F(StoreFaultTest, JobWhoseCancellationEveryNodeHasDroppedIsSearchedAgain) {
  const std::string id = cluster_.submit_job(0, "held" + std::string(1 << 20, 'x')).id;
  cluster_.simulator.run_for(100ms);
  for (NodeId node = 0; node < 3; ++node) cluster_.get_store(node).set_faulty(true);
  EXPECT_EQ(get_error(cluster_.cancel_job(1, id)), ServiceErrorCode::kUnavailable);
  EXPECT_FALSE(cluster_.get_search(0).get_progress(id));
  for (NodeId node = 0; node < 3; ++node) cluster_.get_store(node).set_faulty(false);
  cluster_.wait_until_healthy();
  cluster_.simulator.run_for(3s);
  const NodeId driver = cluster_.searches.back().node_id;
  ASSERT_TRUE(cluster_.get_search(driver).get_progress(id));
  cluster_.get_search(driver).complete_search(id);
  EXPECT_EQ(get_value(cluster_.get_job(2, id, 10s)).state, JobState::kComplete);
}

TEST_F(StoreFaultTest, CatchUpReadsEachRecordOnceAndWritesItInParts) {
  constexpr std::size_t kJobCount = 24;
  constexpr std::size_t kRecordBytes = 300'000;
  cluster_.simulator.crash_node(2);
  for (const JobSubmission& job : create_pack(std::string(kRecordBytes, 'x'), kJobCount)) {
    cluster_.solve_job(0, job.canonical_puzzle);
  }
  const auto count_reads = [&] {
    return cluster_.get_store(0).get_read_count() + cluster_.get_store(1).get_read_count();
  };
  const std::size_t earlier_read_count = count_reads();
  cluster_.simulator.start_node(2);
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.get_service(2).get_metrics().record_count, kJobCount);
  EXPECT_EQ(count_reads() - earlier_read_count, kJobCount);
  EXPECT_LE(cluster_.get_store(2).get_max_write_count() * kRecordBytes, 1 << 20);
}

TEST_F(StoreFaultTest, NodeCatchesUpOverASlowLink) {
  cluster_.simulator.crash_node(2);
  std::vector<JobSubmission> jobs = create_pack(std::string(50'000, 'x'), 40);
  jobs.back().canonical_puzzle.resize(900'000, 'x');
  for (const JobSubmission& job : jobs) cluster_.solve_job(0, job.canonical_puzzle);
  cluster_.simulator.get_network().set_message_hook([](const simulation::Message& message) {
    // 2 Mbit/s.
    return simulation::MessageAction{
        .extra_delay = message.receiver == 2 ? 4us * std::ssize(message.payload) : 0us};
  });
  cluster_.simulator.start_node(2);
  EXPECT_TRUE(cluster_.wait_until([&] { return cluster_.get_service(2).is_healthy(); }, 60s));
  EXPECT_EQ(cluster_.get_service(2).get_metrics().record_count, jobs.size());
}

TEST_F(StoreFaultTest, DamageThatAStartRepairsCountsAsAStoreError) {
  solve_on_all_nodes();
  for (const NodeId node : {0, 1}) {
    cluster_.simulator.crash_node(node);
    node == 0 ? cluster_.get_store(node).corrupt_store()
              : cluster_.get_store(node).corrupt_record(0);
    cluster_.simulator.start_node(node);
    cluster_.wait_until_healthy();
    EXPECT_EQ(cluster_.get_service(node).get_metrics().store_errors, 1);
  }
}

TEST_F(StoreFaultTest, SlowStoreQueuesABoundedPartOfTheOffers) {
  constexpr std::size_t kRecordBytes = 500'000;
  cluster_.simulator.get_environment(2).memory_limit_bytes = 32 * kRecordBytes;
  cluster_.set_store_hung(2, true);
  for (const JobSubmission& job : create_pack(std::string(kRecordBytes, 'x'), 20)) {
    cluster_.solve_job(0, job.canonical_puzzle);
  }
  cluster_.set_store_hung(2, false);
  EXPECT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_service(2).get_metrics().record_count == 20; }, 10s));
  EXPECT_LE(cluster_.get_store(2).get_max_write_count(), 3);
}

TEST_F(StoreFaultTest, PauseDuringAWriteIsNotAHang) {
  cluster_.set_store_hung(1, true);
  solve_on_all_nodes();
  cluster_.simulator.pause_node(1);
  cluster_.simulator.run_for(20s);
  cluster_.simulator.resume_node(1);
  cluster_.simulator.run_for(1s);
  cluster_.set_store_hung(1, false);
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.get_service(1).get_metrics().store_errors, 0);
}

TEST_F(StoreFaultTest, CorruptReplicaStateIsLoadedAsUnmarked) {
  solve_on_all_nodes();
  cluster_.simulator.crash_node(0);
  ASSERT_TRUE(has_complete_history(0));
  const std::string bytes = cluster_.get_store(0).read_replica_state().value();
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged_bytes = bytes;
    damaged_bytes[index] ^= 1;
    cluster_.get_store(0).write_replica_state(damaged_bytes);
    EXPECT_FALSE(has_complete_history(0)) << "index=" << index;
  }
}

}  // namespace
}  // namespace neroli
