// Owners and revoked tokens on nodes that have missed records.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "jobs/job_record.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

// Returns a method for TestCluster::call_service that calls `method` as `owner`.
auto bind_owner(const std::string& owner, auto method) {
  return [=](JobService& service, auto... arguments) {
    std::invoke(method, service.get_owner_access(owner), std::move(arguments)...);
  };
}

ServiceResult<std::vector<Job>> submit_as_owner(TestCluster& cluster, const std::string& owner,
                                                std::vector<JobSubmission> submissions) {
  return cluster.call_service<std::vector<Job>>(0, bind_owner(owner, &JobAccess::submit_jobs),
                                                std::move(submissions), SIZE_MAX);
}

ServiceResult<Job> read_as_owner(TestCluster& cluster, NodeId node, const std::string& owner,
                                 const std::string& job_id) {
  return cluster.call_service<Job>(node, bind_owner(owner, &JobAccess::get_job), job_id,
                                   Duration{});
}

ServiceResult<bool> read_token_revocation(TestCluster& cluster, NodeId node) {
  const auto result = std::make_shared<std::optional<ServiceResult<bool>>>();
  cluster.get_service(node).read_revocation(
      "digest", [result](ServiceResult<bool> value) { *result = std::move(value); });
  cluster.simulator.run_until([&] { return result->has_value(); }, 60s);
  return result->value();
}

// Node 2 misses the messages of `action`.
void cut_off_node_briefly(TestCluster& cluster, const std::function<void()>& action) {
  simulation::SimulatedNetwork& network = cluster.simulator.get_network();
  network.partition_nodes({2});
  action();
  for (const NodeId node : {0, 1}) network.reset_connections(node, 2);
  network.heal_links();
}

TEST(OwnerAccessTest, NodeWithoutTheRecordTellsTheOwnerFromAMajority) {
  for (const std::string owner : {"alice", "bob"}) {
    TestCluster cluster(3);
    Job job;
    cut_off_node_briefly(cluster, [&] {
      job = get_value(submit_as_owner(cluster, "alice", create_pack("held", 1))).front();
    });
    ASSERT_EQ(cluster.get_stored_state(2, job.id), RecordState::kAbsent);
    const auto result =
        cluster.call_service<Job>(2, bind_owner(owner, &JobAccess::cancel_job), job.id);
    const bool is_owner = owner == "alice";
    EXPECT_EQ(get_error(result),
              is_owner ? std::nullopt : std::optional(ServiceErrorCode::kNotFound));
    EXPECT_EQ(get_value(cluster.get_job(0, job.id)).has_ended(), is_owner);
  }
}

TEST(OwnerAccessTest, ForeignJobTakesTheRoundsOfAnUnknownId) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(0, "puzzle");
  cluster.simulator.run_for(5s);
  const auto count_rounds = [&](const std::string& job_id) {
    const std::uint64_t count = cluster.get_service(0).get_metrics().replication_rounds;
    EXPECT_EQ(get_error(read_as_owner(cluster, 0, "bob", job_id)), ServiceErrorCode::kNotFound);
    return cluster.get_service(0).get_metrics().replication_rounds - count;
  };
  EXPECT_EQ(count_rounds(job.id), count_rounds(std::string(64, 'f')));
}

TEST(OwnerAccessTest, OnlyItsOwnerReusesAProvenSolution) {
  TestCluster cluster(1);
  std::vector<JobSubmission> submissions = create_pack("held", 1);
  const Job job = get_value(submit_as_owner(cluster, "alice", submissions)).front();
  cluster.wait_for_search_count(1);
  EXPECT_EQ(cluster.searches.front().request.owner, "alice");
  cluster.get_host(0).report_solution(job.id, {{"A", "L"}});
  cluster.simulator.run_for(1s);
  submissions.front().options.solution_only = true;
  EXPECT_EQ(get_value(submit_as_owner(cluster, "bob", submissions)).front().reused_job_id, "");
  EXPECT_EQ(get_value(cluster.submit_jobs(0, submissions)).front().reused_job_id, "");
  EXPECT_EQ(get_value(submit_as_owner(cluster, "alice", submissions)).front().reused_job_id,
            job.id);
}

TEST(OwnerAccessTest, RepliesNameNoForeignJobAndCountNone) {
  TestCluster cluster(1);
  const Job foreign_job = cluster.submit_job(0, "held");
  const Job job = get_value(submit_as_owner(cluster, "bob", create_pack("held", 1))).front();
  cluster.wait_for_search_count(2);
  cluster.get_search(0).waiting_reason = "behind " + foreign_job.id + " and " + job.id;
  EXPECT_EQ(get_value(read_as_owner(cluster, 0, "bob", job.id)).waiting_reason,
            "behind one of another owner and " + job.id);
  const auto refusal = submit_as_owner(cluster, "bob", create_pack(std::string(1 << 20, 'x'), 65));
  EXPECT_EQ(std::get<ServiceError>(refusal).message,
            "the cluster's queue of unfinished jobs is full");
}

TEST(OwnerAccessTest, CursorOfAnotherClientDoesNotFindItsSnapshot) {
  TestCluster cluster(3);
  get_value(submit_as_owner(cluster, "alice", create_pack("held", 3)));
  const auto list_page = [&](const std::string& owner, const std::string& cursor) {
    return cluster.call_service<JobPage>(0, bind_owner(owner, &JobAccess::list_jobs),
                                         JobQuery{.order = JobOrder::kOptimalMoves}, cursor, 1U,
                                         SIZE_MAX);
  };
  const std::string cursor = get_value(list_page("alice", "")).next_cursor;
  EXPECT_THAT(get_value(list_page("alice", cursor)).jobs, testing::SizeIs(1));
  EXPECT_EQ(get_error(list_page("bob", cursor)), ServiceErrorCode::kInvalidArgument);
}

TEST(TokenRevocationTest, NodeThatHasMissedItServesTheTokenOnlyDuringItsLease) {
  TestCluster cluster(3);
  EXPECT_FALSE(get_value(read_token_revocation(cluster, 2)));
  cluster.simulator.get_network().partition_nodes({2});
  get_value(cluster.call_service<std::monostate>(0, &JobService::revoke_tokens,
                                                 std::vector<std::string>{"digest"}));
  EXPECT_FALSE(get_value(read_token_revocation(cluster, 2))) << "the lease needs no majority";
  cluster.simulator.run_for(kTokenLeaseDuration);
  EXPECT_EQ(get_error(read_token_revocation(cluster, 2)), ServiceErrorCode::kUnavailable);
  cluster.simulator.get_network().heal_links();
  cluster.wait_until_healthy();
  EXPECT_TRUE(get_value(read_token_revocation(cluster, 2)));
}

TEST(TokenRevocationTest, AdoptedRevocationOfAnEarlierReleaseIsExported) {
  TestCluster cluster(1);
  cluster.simulator.crash_node(0);
  cluster.get_store(0).write_records(
      {*create_claim_record(compute_revocation_record_id("digest"), /*term=*/1)});
  cluster.simulator.start_node(0);
  cluster.wait_until_healthy();
  ASSERT_TRUE(cluster.get_service(0).is_token_revoked("digest"));
  cluster.get_service(0).adopt_revocations({"digest"});
  cluster.simulator.run_for(1s);
  const auto page = cluster.call_service<RecordPage>(0, &JobService::export_records, "", SIZE_MAX);
  EXPECT_EQ(get_value(page).records.size(), 1);
}

TEST(TokenRevocationTest, AdoptedRevocationSurvivesTheLossOfEveryDiskInTurnAndIsNoJob) {
  TestCluster cluster(3);
  cluster.simulator.get_network().partition_nodes({0});
  cluster.get_service(0).adopt_revocations({"digest"});
  EXPECT_TRUE(cluster.get_service(0).is_token_revoked("digest"));
  cluster.simulator.run_for(10s);
  cluster.simulator.get_network().heal_links();
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_service(1).is_token_revoked("digest"); }, 10s));
  cluster.wait_until_healthy();
  for (const NodeId node : {0, 1, 2}) {
    cluster.wipe_node(node);
    cluster.wait_until_healthy();
    EXPECT_TRUE(cluster.get_service(node).is_token_revoked("digest")) << "node=" << node;
  }
  EXPECT_FALSE(cluster.get_service(0).is_token_revoked("another digest"));
  const auto page = cluster.call_service<RecordPage>(0, &JobService::export_records, "", SIZE_MAX);
  ASSERT_EQ(get_value(page).records.size(), 1);
  EXPECT_TRUE(is_revocation_record(*parse_exported_record(get_value(page).records[0])));
}

}  // namespace
}  // namespace neroli
