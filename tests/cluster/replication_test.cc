// One test per rule of the record protocol (docs/job-records.md).

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "jobs/job_record.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

TEST(ReplicationTest, AcceptsAJobOnlyOnceAMajorityHasSyncedIt) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestCluster cluster(5, seed);
    EXPECT_GE(cluster.count_holders(cluster.submit_job(0, "held").id, RecordState::kSubmitted), 3);
    EXPECT_GE(cluster.count_holders(cluster.solve_job(1, "small").id, RecordState::kComplete), 3);
  }
}

TEST(ReplicationTest, MinorityAnswersOnlyWithCommittedResults) {
  TestCluster cluster(5);
  const std::string complete_id = cluster.solve_job(0, "small").id;
  const std::string held_id = cluster.submit_job(0, "held").id;
  cluster.simulator.get_network().partition_nodes({0, 1});
  cluster.get_search(0).complete_search(held_id);

  EXPECT_EQ(get_error(cluster.submit_jobs(0, create_pack("other", 1))),
            ServiceErrorCode::kUnavailable);
  EXPECT_EQ(cluster.count_holders(held_id, RecordState::kComplete), 2);
  for (const std::string& id : {held_id, std::string(64, 'a')}) {
    EXPECT_EQ(get_error(cluster.get_job(0, id)), ServiceErrorCode::kUnavailable);
    EXPECT_EQ(get_error(cluster.get_job(1, id)), ServiceErrorCode::kUnavailable);
  }
  EXPECT_EQ(get_value(cluster.get_job(0, complete_id)).state, JobState::kComplete);
  EXPECT_FALSE(cluster.get_service(0).is_healthy());

  cluster.simulator.get_network().heal_links();
  EXPECT_EQ(get_value(cluster.get_job(4, held_id, 10s)).state, JobState::kComplete);
}

// Node 1 acknowledges, loses its disk and catches up from nodes without the job. Node 2's late
// acknowledgement then completes a majority of which only two nodes hold the job. `probe` names the
// branch that must reject node 1's acknowledgement.
void expect_rejection_of_earlier_boot(bool is_new_store_writable, const std::string& probe) {
  TestCluster cluster(5);
  auto& network = cluster.simulator.get_network();
  const auto submit = [&](std::optional<std::size_t>& holder_count) {
    // Without a key there is no claim, so only offers carry the job.
    cluster.get_service(0).submit_jobs({{"", "held", "", {}}}, SIZE_MAX, [&](const auto& result) {
      const auto* jobs = std::get_if<std::vector<Job>>(&result);
      holder_count =
          jobs != nullptr ? cluster.count_holders(jobs->at(0).id, RecordState::kSubmitted) : 0;
    });
  };
  // Nodes 2 to 4 answer node 1 as usual, but do not yet receive the job.
  bool is_blocking = true;
  network.set_message_hook([&](const simulation::Message& message) {
    const bool carries_job = message.payload.find("held") != std::string::npos;
    if (!is_blocking || !carries_job || message.receiver < 2) return simulation::MessageAction{};
    const bool is_late_offer = message.sender == 0 && message.receiver == 2;
    return simulation::MessageAction{is_late_offer ? 1U : 0U, is_late_offer ? 400ms : 0ms};
  });
  std::optional<std::size_t> holder_count;
  submit(holder_count);
  cluster.simulator.run_for(50ms);
  network.set_link_state(1, 0, LinkState::kSilent);
  const auto probe_count = get_probe_counts()[probe];
  cluster.wipe_node(1);
  cluster.get_store(1).set_faulty(!is_new_store_writable);
  cluster.simulator.run_for(200ms);
  ASSERT_EQ(cluster.get_service(1).is_healthy(), is_new_store_writable);
  network.heal_links();
  cluster.simulator.run_for(300ms);
  is_blocking = false;

  ASSERT_TRUE(cluster.simulator.run_until([&] { return holder_count.has_value(); }, 10s));
  EXPECT_GE(*holder_count, 3);
  EXPECT_GT(get_probe_counts()[probe], probe_count);
}

TEST(ReplicationTest, DoesNotCountAnAcknowledgementUnderAnOutrankedBootRecord) {
  expect_rejection_of_earlier_boot(/*is_new_store_writable=*/true, "records_reply_superseded");
}

// Node 1 cannot write a new boot record, so only the confirmation shows its restart.
TEST(ReplicationTest, DoesNotCountAnAcknowledgementOfAnEarlierBoot) {
  expect_rejection_of_earlier_boot(/*is_new_store_writable=*/false,
                                   "records_confirmation_boot_changed");
}

TEST(ReplicationTest, ReadWritesTheHighestRecordBackToAMajority) {
  TestCluster cluster(5);
  const std::string id = cluster.submit_job(0, "held").id;
  cluster.simulator.run_for(100ms);
  auto& network = cluster.simulator.get_network();
  network.partition_nodes({0, 1}, LinkState::kReset);
  cluster.get_search(0).complete_search(id);
  cluster.simulator.run_for(100ms);
  ASSERT_EQ(cluster.count_holders(id, RecordState::kComplete), 2);
  cluster.simulator.crash_node(0);
  cluster.simulator.crash_node(4);
  network.heal_links();

  EXPECT_EQ(get_value(cluster.get_job(2, id)).state, JobState::kComplete);
  EXPECT_EQ(cluster.count_holders(id, RecordState::kComplete), 4);
}

TEST(ReplicationTest, WipedNodeNeitherAnswersNorCountsUntilItHasCaughtUp) {
  TestCluster cluster(3);
  auto& network = cluster.simulator.get_network();
  network.partition_nodes({2}, LinkState::kReset);
  const std::string id = cluster.solve_job(0, "small").id;
  cluster.simulator.pause_node(0);
  cluster.wipe_node(1);
  network.heal_links();
  cluster.simulator.schedule_action(2500ms, [&] { cluster.simulator.resume_node(0); });

  EXPECT_EQ(get_error(cluster.get_job(1, id)), ServiceErrorCode::kUnavailable);
  EXPECT_NE(get_error(cluster.get_job(2, id)), ServiceErrorCode::kNotFound);
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.get_stored_state(1, id), RecordState::kComplete);
}

TEST(ReplicationTest, CatchesUpWithMoreRecordsThanOneMessageHolds) {
  TestCluster cluster(3);
  cluster.solve_pack(0, create_pack(std::string(200, 'x'), 6000));
  cluster.wipe_node(2);
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.get_service(2).get_metrics().record_count, 6000);
}

TEST(ReplicationTest, MajorityReturnsFromAPowerLossWithoutTheOthers) {
  TestCluster cluster(5);
  const std::string id = cluster.solve_job(0, "small").id;
  for (NodeId node = 0; node < 5; ++node) cluster.simulator.power_off_node(node);
  for (NodeId node = 3; node < 5; ++node) cluster.simulator.start_node(node);
  cluster.simulator.run_for(20s);
  EXPECT_EQ(get_error(cluster.get_job(4, id)), ServiceErrorCode::kUnavailable);
  cluster.simulator.start_node(2);
  cluster.wait_until_healthy();
  EXPECT_EQ(get_value(cluster.get_job(4, id)).state, JobState::kComplete);
}

TEST(ReplicationTest, AntiEntropyReachesANodeThatMissedTheWrites) {
  TestCluster cluster(5);
  cluster.simulator.get_network().partition_nodes({4}, LinkState::kReset);
  const std::string id = cluster.solve_job(0, "small").id;
  cluster.simulator.run_for(5s);
  ASSERT_EQ(cluster.get_stored_state(4, id), RecordState::kAbsent);
  cluster.simulator.get_network().heal_links();
  cluster.simulator.run_for(3s);
  EXPECT_EQ(cluster.get_stored_state(4, id), RecordState::kComplete);
}

TEST(ReplicationTest, QuarantinesAJobWhoseTwoSearchesDisagree) {
  TestCluster cluster(3);
  const std::string id = cluster.submit_job(0, "held").id;
  cluster.simulator.get_network().partition_nodes({0});
  cluster.get_host(0).complete_search(id, {compute_scripted_result("wrong"), {}, {}});
  cluster.wait_for_search_count(2);
  cluster.get_search(cluster.searches[1].node_id).complete_search(id);
  cluster.simulator.run_for(1s);
  cluster.simulator.get_network().heal_links();
  cluster.simulator.run_for(10s);

  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_THAT(get_value(cluster.get_job(node, id)).error, testing::HasSubstr("quarantined"));
    EXPECT_EQ(cluster.get_service(node).get_metrics().quarantined_job_count, 1);
    EXPECT_TRUE(cluster.get_service(node).is_healthy());
  }
}

TEST(ReplicationTest, FailingStoreDoesNotCountAndRecovers) {
  TestCluster cluster(3);
  cluster.get_store(1).set_faulty(true);
  const std::string id = cluster.solve_job(0, "small").id;
  cluster.simulator.run_for(100ms);
  EXPECT_FALSE(cluster.get_service(1).is_healthy());
  EXPECT_TRUE(cluster.get_host(1).is_job_ended(id)) << "its files may be what fills the disk";

  cluster.get_store(2).set_faulty(true);
  EXPECT_EQ(get_error(cluster.submit_jobs(0, create_pack("other", 1))),
            ServiceErrorCode::kUnavailable);
  cluster.get_store(1).set_faulty(false);
  cluster.get_store(2).set_faulty(false);
  cluster.wait_until_healthy();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.count_holders(id, RecordState::kComplete), 3);
}

TEST(ReplicationTest, RepairsARecordThatWasDamagedWhileTheNodeWasDown) {
  TestCluster cluster(3);
  const JobId id = parse_job_id(cluster.solve_job(0, "small").id).value();
  cluster.simulator.run_for(100ms);
  const StoredRecord intact_row = cluster.get_store(0).read_record(id).value();
  StoredRecord damaged_row = intact_row;
  damaged_row.bytes.back() ^= 1;
  for (NodeId node = 0; node < 3; ++node) {
    cluster.simulator.crash_node(node);
    cluster.get_store(node).write_records({damaged_row});
    cluster.simulator.start_node(node);
    cluster.wait_until_healthy();
    EXPECT_EQ(cluster.get_store(node).read_record(id), intact_row) << "node=" << node;
  }
}

TEST(ReplicationTest, StartOfALargeClusterCostsFewMessagesPerNode) {
  TestCluster cluster(400);
  const auto traffic = cluster.simulator.get_network().get_channel_traffic(Channel::kGather);
  EXPECT_LT(traffic.message_count, 400 * 200);
}

TEST(ReplicationTest, CorruptRecordIsNeverReportedAndIsFetchedAgain) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(0, "small");
  StoredRecord row = cluster.get_store(0).read_record(parse_job_id(job.id).value()).value();
  row.bytes.back() ^= 1;
  cluster.get_store(0).write_records({row});

  EXPECT_EQ(get_error(cluster.get_job(0, job.id)), ServiceErrorCode::kUnavailable);
  cluster.wait_until_healthy();
  EXPECT_EQ(get_value(cluster.get_job(0, job.id)).outcome.value().result, job.outcome->result);
}

// Each node then sends 4 Mbit/s in all, and no message overtakes another.
void slow_down_links(TestCluster& cluster) {
  cluster.simulator.get_network().set_message_hook(
      [&cluster,
       idle_times = std::map<NodeId, Duration>()](const simulation::Message& message) mutable {
        if (message.sender == message.receiver) return simulation::MessageAction{};
        const Duration now = cluster.simulator.get_time();
        Duration& idle_time = idle_times[message.sender];
        idle_time = std::max(idle_time, now) + (std::ssize(message.payload) * 2us);
        return simulation::MessageAction{.extra_delay = idle_time - now};
      });
}

TEST(ReplicationTest, PackSucceedsOnLinksThatHaveSlowed) {
  TestCluster cluster(3);
  const std::vector<JobSubmission> pack = create_pack(std::string(260'000, 'p'), 12);
  ASSERT_EQ(get_error(cluster.submit_jobs(0, pack)), std::nullopt);
  cluster.simulator.run_for(10s);
  slow_down_links(cluster);
  const auto error = get_error(cluster.submit_jobs(0, create_pack(std::string(260'000, 'q'), 12)));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(error), "error");
}

TEST(ReplicationTest, PackOnSlowLinksEndsAndBlocksNoLaterRequest) {
  for (const bool has_keys : {false, true}) {
    SCOPED_TRACE(has_keys);
    TestCluster cluster(3);
    slow_down_links(cluster);
    std::vector<JobSubmission> pack = create_pack(std::string(260'000, 'p'), 12);
    for (JobSubmission& submission : pack) submission.idempotency_key = has_keys ? "key" : "";
    EXPECT_EQ(get_error(cluster.submit_jobs(0, pack)), std::nullopt);
    cluster.simulator.run_for(120s);
    for (const NodeId node : {0, 1, 2}) {
      EXPECT_EQ(cluster.solve_job(node, "small").state, JobState::kComplete);
      EXPECT_EQ(cluster.get_service(node).get_metrics().unfinished_job_count, 0);
    }
  }
}

}  // namespace
}  // namespace neroli
