// One test per rule of the catch-up protocol (docs/job-records.md).

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <bit>

#include "base/probe.h"
#include "cluster/replication/store_operations.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

class CatchUpTest : public testing::Test {
 protected:
  // Returns the ID of a job that only nodes 0 and 1 store. All nodes are then down.
  std::string solve_without_node_2_and_stop() {
    cluster_.simulator.crash_node(2);
    std::string id = cluster_.solve_job(0, "small").id;
    stop_all_nodes();
    return id;
  }

  void stop_all_nodes() {
    for (NodeId node = 0; node < 3; ++node) cluster_.simulator.crash_node(node);
  }

  void start_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) cluster_.simulator.start_node(node);
  }

  // Precondition: the nodes are down.
  void start_after_reboot(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) cluster_.get_store(node).erase_note();
    start_nodes(nodes);
  }

  // Expects nodes 1 and 2 to wait until node 0, which holds the job, starts.
  void expect_wait_for_node_0(const std::string& job_id) {
    EXPECT_FALSE(wait_for_health(1, 30s));
    for (const NodeId node : {1, 2}) {
      EXPECT_THAT(std::get<ServiceError>(cluster_.get_job(node, job_id)).message,
                  testing::HasSubstr("`neroli cluster recover --dir DIR --without 0`"));
    }
    start_nodes({0});
    cluster_.wait_until_healthy();
    EXPECT_EQ(cluster_.count_holders(job_id, RecordState::kComplete), 3);
  }

  void recover_without_node_0() {
    for (const NodeId node : {1, 2})
      cluster_.get_service(node).recover_without_nodes({0}, /*may_bootstrap=*/false);
  }

  bool wait_for_health(NodeId node, Duration timeout) {
    return cluster_.simulator.run_until([&] { return cluster_.get_service(node).is_healthy(); },
                                        timeout);
  }

  ReplicaState read_state(NodeId node) { return load_store(cluster_.get_store(node)).state; }

  void expect_wait_for_operator(const std::string& job_id) {
    EXPECT_FALSE(wait_for_health(1, 30s));
    for (const NodeId node : {0, 1, 2}) {
      EXPECT_THAT(std::get<ServiceError>(cluster_.get_job(node, job_id)).message,
                  testing::HasSubstr(
                      "a majority of the nodes has started with an empty or incomplete job store"));
    }
  }

  void end_wait_of_all_nodes(bool may_bootstrap) {
    for (const NodeId node : {0, 1, 2})
      cluster_.get_service(node).recover_without_nodes({}, may_bootstrap);
  }

  // Starts all nodes. The load of node 0's store lasts until set_store_hung(0, false).
  void start_while_node_0_loads() {
    // Only an operation after the start can be suspended, so the first load fails.
    cluster_.get_store(0).set_unreadable(true);
    start_nodes({0, 1, 2});
    cluster_.simulator.run_for(500ms);
    cluster_.set_store_hung(0, true);
    cluster_.get_store(0).set_unreadable(false);
  }

  // Starts node 0 on an unmarked copy of its store, and crashes it once during the load.
  void expect_wait_for_load_of_node_0(const std::string& job_id) {
    cluster_.get_store(0).write_replica_state("");
    start_while_node_0_loads();
    EXPECT_FALSE(wait_for_health(1, 60s));
    EXPECT_EQ(get_error(cluster_.get_job(2, job_id)), ServiceErrorCode::kUnavailable);
    cluster_.simulator.crash_node(0);
    EXPECT_FALSE(wait_for_health(1, 5s));
    cluster_.simulator.start_node(0);
  }

  // Pauses node 1, and restarts the others with the boot record of a process that has replaced it.
  void supersede_paused_node_1() {
    cluster_.simulator.pause_node(1);
    for (const NodeId node : {0, 2}) {
      cluster_.simulator.crash_node(node);
      ReplicaState state = read_state(node);
      state.boot_table.set_record(1, {state.boot_table.get_record(1).store_number + 1, 0});
      const StoreDigests digests{load_store(cluster_.get_store(node)).index.get_root_digest()};
      apply_update(cluster_.get_store(node), {state, {}, {}, digests});
      cluster_.simulator.start_node(node);
    }
    ASSERT_TRUE(wait_for_health(0, 15s) && wait_for_health(2, 15s));
    // Discards the replica queries that are queued for node 1.
    for (const NodeId node : {0, 2}) cluster_.simulator.get_network().reset_connections(1, node);
  }

  // Drops every message that would tell node 1 that it is superseded.
  void hide_replacement_from_node_1() {
    const auto bytes =
        std::bit_cast<std::array<char, 8>>(read_state(0).boot_table.get_record(1).store_number);
    cluster_.simulator.get_network().set_message_hook([bytes](const simulation::Message& message) {
      const bool is_dropped =
          message.receiver == 1 && !std::ranges::search(message.payload, bytes).empty();
      return simulation::MessageAction{is_dropped ? 0U : 1U};
    });
  }

  TestCluster cluster_{3};
};

TEST_F(CatchUpTest, EmptyStoreDoesNotCountTowardAQuorum) {
  const std::string id = solve_without_node_2_and_stop();
  cluster_.get_store(1) = {};
  start_nodes({1, 2});
  EXPECT_FALSE(wait_for_health(1, 30s));
  EXPECT_EQ(get_error(cluster_.get_job(2, id)), ServiceErrorCode::kUnavailable);

  start_nodes({0});
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.count_holders(id, RecordState::kComplete), 3);
}

TEST_F(CatchUpTest, PartlyFilledStoreStaysUnmarkedAcrossARestart) {
  const std::string earlier_id = cluster_.solve_job(2, "earlier").id;
  solve_without_node_2_and_stop();
  cluster_.get_store(1) = {};
  start_nodes({1, 2});
  cluster_.simulator.run_for(10s);
  ASSERT_EQ(cluster_.get_stored_state(1, earlier_id), RecordState::kComplete);
  cluster_.simulator.restart_node(1);
  EXPECT_FALSE(wait_for_health(1, 30s));
}

TEST_F(CatchUpTest, OfferToAnEmptyStoreDoesNotMarkIt) {
  const std::string id = cluster_.submit_job(0, "held").id;
  cluster_.simulator.crash_node(2);
  cluster_.simulator.run_for(3s);
  cluster_.wipe_node(1);
  cluster_.simulator.run_for(100ms);
  cluster_.get_search(0).complete_search(id);
  cluster_.simulator.run_for(1s);
  ASSERT_EQ(cluster_.get_service(1).get_metrics().record_count, 1);
  EXPECT_FALSE(read_state(1).has_complete_history);
}

TEST_F(CatchUpTest, StoreThatDropsACorruptRecordStaysUnmarkedAcrossARestart) {
  const std::string id = solve_without_node_2_and_stop();
  cluster_.get_store(1).corrupt_record(0);
  start_nodes({1, 2});
  EXPECT_FALSE(wait_for_health(1, 15s));
  ASSERT_EQ(cluster_.get_stored_state(1, id), RecordState::kAbsent);
  cluster_.simulator.restart_node(1);
  EXPECT_FALSE(wait_for_health(1, 15s));
}

TEST_F(CatchUpTest, MajorityOfRestartedProcessesStartsAlone) {
  const std::string id = solve_without_node_2_and_stop();
  start_nodes({1, 2});
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.get_stored_state(2, id), RecordState::kComplete);
}

TEST_F(CatchUpTest, RolledBackVolumeWaitsForTheAbsentNode) {
  cluster_.solve_job(2, "earlier");
  for (const bool is_rebooted : {false, true}) {
    const MemoryRecordStore old_store = cluster_.get_store(1);
    cluster_.simulator.crash_node(2);
    const std::string id = cluster_.solve_job(0, is_rebooted ? "second" : "first").id;
    stop_all_nodes();
    cluster_.get_store(1) = old_store;
    is_rebooted ? start_after_reboot({1, 2}) : start_nodes({1, 2});
    expect_wait_for_node_0(id);
  }
}

TEST_F(CatchUpTest, RolledBackMajorityWaitsForTheAbsentNode) {
  const std::array old_stores = {cluster_.get_store(1), cluster_.get_store(2)};
  const std::string id = cluster_.solve_job(0, "small").id;
  cluster_.simulator.run_for(100ms);
  stop_all_nodes();
  for (const NodeId node : {1, 2}) cluster_.get_store(node) = old_stores.at(node - 1);
  start_nodes({1, 2});
  expect_wait_for_node_0(id);
}

TEST_F(CatchUpTest, StaleNoteIsOutrankedByTheProcessThatRanOnAnotherHost) {
  cluster_.solve_job(2, "earlier");
  cluster_.simulator.crash_node(1);
  MemoryRecordStore first_host_store = cluster_.get_store(1);
  start_after_reboot({1});
  cluster_.wait_until_healthy();
  const std::string id = solve_without_node_2_and_stop();
  cluster_.get_store(1) = first_host_store;
  cluster_.get_store(1).write_note(first_host_store.read_note());
  ASSERT_TRUE(read_state(1).has_complete_history);
  start_nodes({1, 2});
  expect_wait_for_node_0(id);
}

TEST_F(CatchUpTest, CrashBetweenASyncAndItsNoteKeepsTheMark) {
  std::size_t check_count = 0;
  cluster_.get_store(1).before_note_write = [&] {
    EXPECT_TRUE(read_state(1).has_complete_history);
    ++check_count;
  };
  cluster_.solve_job(1, "small");
  cluster_.simulator.restart_node(2);
  cluster_.wait_until_healthy();
  EXPECT_GT(check_count, 2);
}

TEST_F(CatchUpTest, AbsentNodeThatReturnsEmptyEndsTheWait) {
  const std::string id = solve_without_node_2_and_stop();
  cluster_.get_store(0) = {};
  start_after_reboot({1, 2});
  expect_wait_for_node_0(id);
}

TEST_F(CatchUpTest, NodesNameALiveNodeWhoseStoreFailsWrites) {
  solve_without_node_2_and_stop();
  cluster_.get_store(0).set_faulty(true);
  start_after_reboot({0, 1, 2});
  EXPECT_FALSE(wait_for_health(1, 15s));
  for (const NodeId node : {0, 1, 2})
    EXPECT_THAT(cluster_.get_service(node).get_cluster_status().awaited_ids,
                testing::ElementsAre(0));
  recover_without_node_0();
  EXPECT_TRUE(wait_for_health(1, 15s));
}

TEST_F(CatchUpTest, RecoveryMergesANamedNodeThatReturns) {
  const MemoryRecordStore old_store = cluster_.get_store(1);
  const std::string id = solve_without_node_2_and_stop();
  cluster_.get_store(1) = old_store;
  start_after_reboot({1, 2});
  recover_without_node_0();
  cluster_.wait_until_healthy();
  const std::string later_id = cluster_.solve_job(1, "later").id;
  start_nodes({0});
  cluster_.wait_until_healthy();
  cluster_.simulator.run_for(10s);
  EXPECT_EQ(cluster_.count_holders(id, RecordState::kComplete), 3);
  EXPECT_EQ(cluster_.count_holders(later_id, RecordState::kComplete), 3);
}

TEST_F(CatchUpTest, RecoveryAppliesOnce) {
  solve_without_node_2_and_stop();
  start_after_reboot({1, 2});
  recover_without_node_0();
  cluster_.wait_until_healthy();
  recover_without_node_0();  // Ready nodes ignore it.
  cluster_.get_store(1).corrupt_store();
  cluster_.simulator.run_for(300ms);
  EXPECT_FALSE(wait_for_health(1, 60s));
}

TEST_F(CatchUpTest, RecoveryExpires) {
  const std::string id = solve_without_node_2_and_stop();
  start_after_reboot({1});
  cluster_.get_service(1).recover_without_nodes({0}, /*may_bootstrap=*/false);
  cluster_.simulator.run_for(30s);
  start_after_reboot({2});
  expect_wait_for_node_0(id);
}

// All nodes are live, but node 0, which holds the job, cannot be a source.
TEST_F(CatchUpTest, OldStoreLosesItsMarkBesideALiveNodeWhoseStoreHangs) {
  cluster_.solve_job(2, "earlier");
  const MemoryRecordStore old_store = cluster_.get_store(1);
  cluster_.simulator.restart_node(1);
  cluster_.wait_until_healthy();
  const std::string id = solve_without_node_2_and_stop();
  cluster_.get_store(1) = old_store;
  start_nodes({0, 2});
  cluster_.simulator.run_for(1500ms);
  cluster_.set_store_hung(0, true);
  start_nodes({1});
  EXPECT_FALSE(wait_for_health(1, 30s));
  EXPECT_EQ(get_error(cluster_.get_job(2, id)), ServiceErrorCode::kUnavailable);
}

TEST_F(CatchUpTest, StoreFromBeforeAWipeIsNotTakenForASecondProcess) {
  const MemoryRecordStore old_store = cluster_.get_store(1);
  cluster_.wipe_node(1);
  cluster_.wait_until_healthy();
  cluster_.simulator.crash_node(1);
  cluster_.get_store(1) = old_store;
  const auto superseded_count = get_probe_counts()["records_process_superseded"];
  start_nodes({1});
  EXPECT_TRUE(wait_for_health(1, 3s));
  EXPECT_EQ(get_probe_counts()["records_process_superseded"], superseded_count);
}

TEST_F(CatchUpTest, SourcesSyncTheBootRecordBeforeANodeIsReady) {
  const BootRecord first_boot = read_state(1).boot_table.get_record(1);
  cluster_.simulator.restart_node(1);
  ASSERT_TRUE(wait_for_health(1, 15s));
  const BootRecord second_boot = read_state(0).boot_table.get_record(1);
  EXPECT_EQ(second_boot.store_number, first_boot.store_number);
  EXPECT_GT(second_boot.boot_number, first_boot.boot_number);

  cluster_.wipe_node(1);
  ASSERT_TRUE(wait_for_health(1, 15s));
  EXPECT_TRUE(read_state(1).has_complete_history);
  for (const NodeId source : {0, 2}) {
    EXPECT_GT(read_state(source).boot_table.get_record(1).store_number, first_boot.store_number);
  }
}

TEST_F(CatchUpTest, ReplicaQueryDropsASourceThatRestartsBetweenItsRounds) {
  const NodeId source = (cluster_.get_coordinator_id() + 1) % 3;
  const NodeId requester = (source + 1) % 3;
  const BootTable earlier_table = read_state(source).boot_table;
  // The requester pauses once it has sent its new boot record, which keeps the first round open.
  bool has_sent_record = false;
  cluster_.simulator.get_network().set_message_hook([&](const simulation::Message& message) {
    const BootRecord record = read_state(requester).boot_table.get_record(requester);
    const auto bytes = std::bit_cast<std::array<char, 8>>(record.boot_number);
    has_sent_record |= record != earlier_table.get_record(requester) &&
                       !std::ranges::search(message.payload, bytes).empty();
    return simulation::MessageAction{};
  });
  cluster_.simulator.restart_node(requester);
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return has_sent_record; }, 15s));
  cluster_.simulator.get_network().set_message_hook(nullptr);
  cluster_.simulator.pause_node(requester);
  cluster_.simulator.run_for(50ms);
  ASSERT_NE(read_state(source).boot_table, earlier_table);
  const auto dropped_count = get_probe_counts()["replica_query_source_dropped"];
  cluster_.simulator.restart_node(source);
  cluster_.simulator.run_for(50ms);
  cluster_.simulator.resume_node(requester);
  ASSERT_TRUE(wait_for_health(requester, 15s));
  EXPECT_GT(get_probe_counts()["replica_query_source_dropped"], dropped_count);
}

TEST_F(CatchUpTest, NewClusterStartsWithASilentMinority) {
  for (NodeId node = 0; node < 3; ++node) {
    cluster_.simulator.power_off_node(node);
    cluster_.get_store(node) = {};
  }
  start_nodes({0});
  cluster_.simulator.run_for(20s);
  EXPECT_FALSE(read_state(0).has_complete_history);
  start_nodes({1});
  cluster_.wait_until_healthy();
  const std::string id = cluster_.solve_job(0, "small").id;
  start_nodes({2});
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.get_stored_state(2, id), RecordState::kComplete);
}

TEST_F(CatchUpTest, EmptyMajorityWaitsForTheOperatorAlsoAfterItHasMergedAnOldStore) {
  const std::string earlier_id = cluster_.solve_job(2, "earlier").id;
  const std::string id = solve_without_node_2_and_stop();
  for (const NodeId node : {0, 1}) cluster_.get_store(node) = {};
  cluster_.may_bootstrap = false;
  start_nodes({0, 1, 2});
  expect_wait_for_operator(id);
  ASSERT_EQ(cluster_.count_holders(earlier_id, RecordState::kComplete), 3);
  stop_all_nodes();
  start_after_reboot({0, 1, 2});
  expect_wait_for_operator(id);
  end_wait_of_all_nodes(/*may_bootstrap=*/false);
  cluster_.wait_until_healthy();
  EXPECT_FALSE(get_error(cluster_.get_job(0, earlier_id)));
}

TEST_F(CatchUpTest, EmptyMajorityServesAllJobsOnceItsStoresReturn) {
  const std::string id = solve_without_node_2_and_stop();
  const MemoryRecordStore store = cluster_.get_store(0);
  cluster_.may_bootstrap = false;
  for (const NodeId node : {0, 1}) cluster_.get_store(node) = {};
  start_nodes({0, 1, 2});
  expect_wait_for_operator(id);
  cluster_.simulator.crash_node(0);
  cluster_.get_store(0) = store;
  start_nodes({0});
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.count_holders(id, RecordState::kComplete), 3);
}

TEST_F(CatchUpTest, StoresThatAreRestoredUnderRunningNodesWaitForTheOperator) {
  cluster_.solve_job(2, "earlier");
  const MemoryRecordStore partial_store = cluster_.get_store(2);
  const std::string id = solve_without_node_2_and_stop();
  for (const NodeId node : {0, 1, 2}) cluster_.get_store(node) = {};
  cluster_.may_bootstrap = false;
  start_nodes({0, 1, 2});
  expect_wait_for_operator(id);
  for (const NodeId node : {0, 1, 2}) cluster_.get_store(node).overwrite_files(partial_store);
  expect_wait_for_operator(id);
}

TEST_F(CatchUpTest, EmptyStoresOfAUsedClusterServeOnlyAfterABootstrap) {
  const std::string id = solve_without_node_2_and_stop();
  for (const NodeId node : {0, 1, 2}) cluster_.get_store(node) = {};
  cluster_.may_bootstrap = false;
  start_nodes({0, 1, 2});
  end_wait_of_all_nodes(/*may_bootstrap=*/false);
  expect_wait_for_operator(id);
  end_wait_of_all_nodes(/*may_bootstrap=*/true);
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.solve_job(0, "later").state, JobState::kComplete);
}

TEST_F(CatchUpTest, NewClusterStartsAfterTheLossOfAStoreThatItsBootstrapHasCounted) {
  stop_all_nodes();
  for (const NodeId node : {1, 2}) cluster_.get_store(node) = {};
  start_nodes({0, 1, 2});
  cluster_.wait_until_healthy();
}

TEST_F(CatchUpTest, BootstrapNeedsEveryNodeThatTheOperatorHasNotNamed) {
  solve_without_node_2_and_stop();
  for (const NodeId node : {1, 2}) cluster_.get_store(node) = {};
  cluster_.may_bootstrap = false;
  start_nodes({1, 2});
  for (const std::set<NodeId>& absent_ids : {std::set<NodeId>{}, {0}}) {
    for (const NodeId node : {1, 2})
      cluster_.get_service(node).recover_without_nodes(absent_ids, /*may_bootstrap=*/true);
    EXPECT_EQ(wait_for_health(1, 20s), !absent_ids.empty());
  }
}

TEST_F(CatchUpTest, NewClusterStartsBesideAnEmptyStoreThatFailsWrites) {
  stop_all_nodes();
  for (const NodeId node : {0, 1, 2}) cluster_.get_store(node) = {};
  cluster_.get_store(0).set_faulty(true);
  start_nodes({0, 1, 2});
  EXPECT_TRUE(wait_for_health(1, 30s));
}

TEST_F(CatchUpTest, MajorityRestartsBesideAHungStoreWithOrWithoutJobs) {
  for (const bool has_jobs : {false, true}) {
    if (has_jobs) cluster_.solve_job(0, "small");
    cluster_.set_store_hung(0, true);
    cluster_.simulator.restart_node(1);
    EXPECT_TRUE(wait_for_health(1, 30s)) << "has_jobs=" << has_jobs;
    cluster_.set_store_hung(0, false);
    cluster_.wait_until_healthy();
  }
}

TEST_F(CatchUpTest, NewClusterStartsBesideAStoreThatNeverLoads) {
  stop_all_nodes();
  for (const NodeId node : {0, 1, 2}) cluster_.get_store(node) = {};
  start_while_node_0_loads();
  EXPECT_TRUE(wait_for_health(1, 15s));
  cluster_.set_store_hung(0, false);
  cluster_.wait_until_healthy();
}

TEST_F(CatchUpTest, EmptyStoresWithoutAPermissionDoNotServeWhileARestoredStoreLoads) {
  const std::string id = solve_without_node_2_and_stop();
  for (const NodeId node : {1, 2}) cluster_.get_store(node) = {};
  cluster_.may_bootstrap = false;
  start_while_node_0_loads();
  EXPECT_FALSE(wait_for_health(1, 30s));
  EXPECT_EQ(get_error(cluster_.get_job(2, id)), ServiceErrorCode::kUnavailable);
  cluster_.set_store_hung(0, false);
  expect_wait_for_operator(id);
  end_wait_of_all_nodes(/*may_bootstrap=*/false);
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.count_holders(id, RecordState::kComplete), 3);
}

TEST_F(CatchUpTest, EmptyStoresWithAPermissionGetTheJobsOfARestoredStoreOnceItHasLoaded) {
  const std::string id = solve_without_node_2_and_stop();
  for (const NodeId node : {1, 2}) cluster_.get_store(node) = {};
  expect_wait_for_load_of_node_0(id);
  expect_wait_for_operator(id);
  end_wait_of_all_nodes(/*may_bootstrap=*/false);
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.count_holders(id, RecordState::kComplete), 3);
}

// Nodes 1 and 2 have bootstrapped a new cluster before the restore.
TEST_F(CatchUpTest, MarkedStoresWithoutJobsGetTheJobsOfARestoredStoreOnceItHasLoaded) {
  TestCluster lost_cluster(3);
  const std::string id = lost_cluster.solve_job(0, "small").id;
  stop_all_nodes();
  cluster_.get_store(0) = lost_cluster.get_store(0);
  expect_wait_for_load_of_node_0(id);
  cluster_.wait_until_healthy();
  EXPECT_EQ(cluster_.count_holders(id, RecordState::kComplete), 3);
}

TEST_F(CatchUpTest, SearchesOmitANodeUntilItsStoreIsOpen) {
  const std::string id = cluster_.submit_job(0, "held").id;
  cluster_.wait_for_search_count(1);
  cluster_.opening_node_ids = {2};
  cluster_.get_store(2).set_unreadable(true);
  cluster_.simulator.restart_node(2);
  const auto share = std::make_shared<MachineShare>();
  cluster_.get_host(0).request_share(
      id, {3, {}}, [share](MachineShare granted) { *share = std::move(granted); });
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(cluster_.get_host(0).list_live_nodes(), (std::vector<NodeId>{0, 1}));
  EXPECT_EQ(share->machine_ids, (std::vector<NodeId>{0, 1}));

  cluster_.opening_node_ids.clear();
  cluster_.simulator.run_for(2s);
  EXPECT_EQ(cluster_.get_host(0).list_live_nodes(), (std::vector<NodeId>{0, 1, 2}));
  EXPECT_EQ(share->machine_ids, (std::vector<NodeId>{0, 1, 2}));
}

// Nodes 0 and 1 cannot tell this from a rollback of node 1 after it has served with node 2 alone.
TEST_F(CatchUpTest, RebootBesideADeadNodeNeedsNoOperator) {
  cluster_.solve_job(0, "small");
  cluster_.simulator.crash_node(2);
  cluster_.simulator.run_for(10s);
  cluster_.simulator.crash_node(1);
  start_after_reboot({1});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_health(1, 60s)), "wait_for_health");
}

TEST_F(CatchUpTest, ClusterWithoutJobsIsNotBootstrappedAgain) {
  stop_all_nodes();
  cluster_.get_store(1) = {};
  start_nodes({1, 2});
  EXPECT_FALSE(wait_for_health(1, 30s));
}

TEST_F(CatchUpTest, StoresOfRelease030NeedAllNodes) {
  const std::string id = solve_without_node_2_and_stop();
  for (const NodeId node : {0, 1, 2}) cluster_.get_store(node).erase_replica_state();
  start_after_reboot({1, 2});
  expect_wait_for_node_0(id);
}

TEST_F(CatchUpTest, SupersededProcessCompletesNoReadOrList) {
  supersede_paused_node_1();
  hide_replacement_from_node_1();
  cluster_.simulator.crash_node(0);
  cluster_.simulator.resume_node(1);
  EXPECT_EQ(
      get_error(cluster_.call_service<RecordPage>(2, &JobService::export_records, "", SIZE_MAX)),
      ServiceErrorCode::kUnavailable);
  for (const NodeId node : {2, 1}) {
    EXPECT_EQ(get_error(cluster_.get_job(node, std::string(64, 'a'))),
              ServiceErrorCode::kUnavailable);
  }
  cluster_.simulator.get_network().set_message_hook(nullptr);
  EXPECT_FALSE(wait_for_health(1, 30s));
  EXPECT_FALSE(read_state(1).has_complete_history);
}

TEST_F(CatchUpTest, SupersededProcessIsUnhealthyUntilItHasCaughtUpAgain) {
  supersede_paused_node_1();
  const BootRecord replacement = read_state(0).boot_table.get_record(1);
  hide_replacement_from_node_1();
  cluster_.simulator.resume_node(1);
  EXPECT_FALSE(wait_for_health(1, 10s));
  cluster_.simulator.get_network().set_message_hook(nullptr);
  ASSERT_TRUE(wait_for_health(1, 15s));
  EXPECT_GT(read_state(1).boot_table.get_record(1).store_number, replacement.store_number);
}

TEST_F(CatchUpTest, PromiseOfASupersededProcessChoosesNoRecord) {
  supersede_paused_node_1();
  cluster_.simulator.resume_node(1);
  const JobSubmission submission{"name", "held", "key", {}};
  const auto store_number =
      std::bit_cast<std::array<char, 8>>(read_state(0).boot_table.get_record(1).store_number);
  // These bytes of a PromiseRequest are is_confirmation and the ID.
  const std::string confirmation = "\x10\x01\x1a\x20" + encode_job_id(compute_job_id(submission));
  cluster_.simulator.get_network().set_message_hook([&](const simulation::Message& message) {
    const bool is_dropped =
        (message.receiver == 1 && !std::ranges::search(message.payload, store_number).empty()) ||
        (message.receiver == 2 && message.payload.find(confirmation) != std::string::npos);
    return simulation::MessageAction{is_dropped ? 0U : 1U};
  });
  EXPECT_EQ(get_error(cluster_.submit_jobs(0, {submission})), ServiceErrorCode::kUnavailable);
  EXPECT_TRUE(cluster_.searches.empty());
}

// The resets are what a process sees while another one with its node ID dials the same peer.
TEST_F(CatchUpTest, SupersededProcessStaysFencedWhileItsConnectionsAreReplaced) {
  supersede_paused_node_1();
  const BootRecord replacement = read_state(0).boot_table.get_record(1);
  cluster_.simulator.resume_node(1);
  for (int reset_count = 0; reset_count < 10; ++reset_count) {
    EXPECT_FALSE(wait_for_health(1, 3s));
    cluster_.simulator.get_network().reset_connections(1, cluster_.get_coordinator_id());
  }
  EXPECT_EQ(read_state(0).boot_table.get_record(1), replacement);
  EXPECT_TRUE(wait_for_health(1, 15s));
}

}  // namespace
}  // namespace neroli
