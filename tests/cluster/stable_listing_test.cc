// What lists and exports show of jobs that change meanwhile.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "tests/cluster/message_faults.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

JobPage read_list_page(TestCluster& cluster, NodeId node, const JobQuery& query,
                       const std::string& cursor, std::size_t page_size) {
  return get_value(cluster.call_service<JobPage>(node, &JobService::list_jobs, query, cursor,
                                                 page_size, SIZE_MAX));
}

// Returns the IDs on `page` and on all pages after it.
std::vector<std::string> list_ids_from(TestCluster& cluster, NodeId node, const JobQuery& query,
                                       JobPage page) {
  std::vector<std::string> ids;
  for (;; page = read_list_page(cluster, node, query, page.next_cursor, kMaxPageSize)) {
    std::ranges::transform(page.jobs, std::back_inserter(ids), &Job::id);
    if (page.next_cursor.empty()) return ids;
  }
}

// Returns the job with the number `index`: complete with `position_count`, or cancelled if that is
// 0.
Record create_numbered_record(int index, std::uint64_t position_count) {
  stored::JobRecord fields;
  fields.set_id(encode_job_id(compute_job_id({"", "puzzle", std::to_string(index), {}})));
  fields.set_submitted_at_us(index / 2);
  fields.set_claim_version(kClaimVersion);
  if (position_count == 0) return encode_record(fields, RecordState::kCancelled);
  fields.mutable_outcome()->mutable_result()->set_reachable_positions(position_count);
  return encode_record(fields, RecordState::kComplete);
}

void import_job_records(TestCluster& cluster, NodeId node, const std::vector<Record>& records) {
  get_value(cluster.call_service<std::size_t>(node, &JobService::import_records, records));
}

TEST(StableListingTest, ListSortedByResultHasEachJobOnceWhileJobsComplete) {
  for (const bool is_descending : {false, true}) {
    TestCluster cluster(3);
    std::vector<std::string> expected_ids;
    std::set<std::string> held_ids;
    for (int index = 0; index < 4; ++index) {
      expected_ids.push_back(cluster.submit_job(index % 2, "held" + std::to_string(index)).id);
      held_ids.insert(expected_ids.back());
      expected_ids.push_back(cluster.solve_job(2, "small" + std::to_string(index)).id);
    }
    const JobQuery query{.order = JobOrder::kReachablePositions, .is_descending = is_descending};
    JobPage page = read_list_page(cluster, 0, query, "", 3);
    std::vector<Job> jobs = page.jobs;
    for (const StartedSearch& search : cluster.searches) {
      if (held_ids.contains(search.request.job_id))
        cluster.get_search(search.node_id).complete_search(search.request.job_id);
    }
    cluster.simulator.run_for(1s);
    while (!page.next_cursor.empty()) {
      page = read_list_page(cluster, 1, query, page.next_cursor, 3);
      jobs.insert(jobs.end(), page.jobs.begin(), page.jobs.end());
    }

    std::vector<std::string> listed_ids;
    std::vector<std::uint64_t> counts;
    if (is_descending) std::ranges::reverse(jobs);
    for (const Job& job : jobs) {
      listed_ids.push_back(job.id);
      counts.push_back(held_ids.contains(job.id) ? 0
                                                 : job.outcome.value().result.reachable_positions);
    }
    EXPECT_THAT(listed_ids, testing::UnorderedElementsAreArray(expected_ids));
    EXPECT_TRUE(std::ranges::is_sorted(counts));
  }
}

TEST(StableListingTest, CompleteJobSortsAboveACancelledJobWithItsSubmissionTime) {
  TestCluster cluster(1);
  const Job complete_job = cluster.solve_job(0, "small");
  stored::JobRecord fields =
      parse_fields(cluster.get_store(0).read_record(parse_job_id(complete_job.id).value()).value());
  fields.clear_outcome();
  // Among jobs without a result and with equal times, the highest ID is first.
  JobId highest_id;
  highest_id.fill(0xff);
  fields.set_id(encode_job_id(highest_id));
  get_value(cluster.call_service<std::size_t>(
      0, &JobService::import_records, std::vector{encode_record(fields, RecordState::kCancelled)}));
  const JobPage page = read_list_page(cluster, 0, {.order = JobOrder::kReachablePositions}, "", 2);
  ASSERT_EQ(page.jobs.size(), 2);
  EXPECT_EQ(page.jobs[0].id, complete_job.id);
}

// Each complete job has the submission time of a cancelled one.
TEST(StableListingTest, ListKeepsItsOrderWhileAnImportCompletesThousandsOfCancelledJobs) {
  for (const bool is_descending : {false, true}) {
    constexpr int kPairCount = 2000;
    TestCluster cluster(3);
    std::vector<Record> records;
    std::vector<Record> later_records;
    std::vector<std::string> expected_ids(2 * kPairCount);
    for (int pair = 0; pair < kPairCount; ++pair) {
      expected_ids[pair] =
          format_job_id(records.emplace_back(create_numbered_record(2 * pair, 0))->id);
      expected_ids[(2 * kPairCount) - 1 - pair] = format_job_id(
          records.emplace_back(create_numbered_record((2 * pair) + 1, kPairCount - pair))->id);
      later_records.push_back(create_numbered_record(2 * pair, 1 + (2 * pair)));
    }
    if (is_descending) std::ranges::reverse(expected_ids);
    import_job_records(cluster, 0, records);
    const JobQuery query{.order = JobOrder::kReachablePositions, .is_descending = is_descending};
    const JobPage page = read_list_page(cluster, 0, query, "", 100);
    import_job_records(cluster, 1, later_records);
    // Node 1 then has to fetch the snapshot from node 2.
    cluster.wipe_node(1);
    cluster.wait_until_healthy();
    cluster.simulator.pause_node(0);
    EXPECT_EQ(list_ids_from(cluster, 1, query, page), expected_ids);
  }
}

TEST(StableListingTest, LaggingNodeDoesNotMoveCompleteJobsToTheEnd) {
  TestCluster cluster(3);
  std::vector<Record> cancelled_records;
  std::vector<Record> complete_records;
  std::vector<std::string> expected_ids;
  for (int index = 0; index < 2000; ++index) {
    cancelled_records.push_back(create_numbered_record(index, 0));
    complete_records.push_back(create_numbered_record(index, 2000 - index));
    expected_ids.push_back(format_job_id(complete_records.back()->id));
  }
  import_job_records(cluster, 0, cancelled_records);
  cluster.simulator.run_for(2s);
  cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
  get_value(cluster.call_service<std::monostate>(0, &JobService::write_records, complete_records));
  cluster.simulator.get_network().heal_links();
  cluster.simulator.get_network().partition_nodes({1}, LinkState::kReset);
  cluster.simulator.run_for(50ms);
  ASSERT_EQ(cluster.get_stored_state(2, expected_ids[0]), RecordState::kCancelled);
  const JobQuery query{.order = JobOrder::kReachablePositions};
  const JobPage page = get_value(cluster.call_service<JobPage>(0, &JobService::list_jobs, query, "",
                                                               10, std::size_t{1} << 20));
  EXPECT_EQ(list_ids_from(cluster, 0, query, page), expected_ids);
}

// Returns the ID of an accepted job that is complete on node 0, absent on node 1 and submitted on
// node 2. Its records are no longer delivered.
std::string create_uncommitted_result(TestCluster& cluster) {
  auto& network = cluster.simulator.get_network();
  network.partition_nodes({1}, LinkState::kReset);
  const std::string id = cluster.submit_job(0, "held").id;
  network.set_message_hook([](const simulation::Message& message) {
    const bool is_dropped =
        message.sender != message.receiver && message.payload.find("held") != std::string::npos;
    return simulation::MessageAction{.copy_count = is_dropped ? 0U : 1U};
  });
  cluster.get_search(0).complete_search(id);
  network.heal_links();
  cluster.simulator.run_for(200ms);
  EXPECT_EQ(cluster.get_stored_state(0, id), RecordState::kComplete);
  EXPECT_EQ(cluster.get_stored_state(1, id), RecordState::kAbsent);
  EXPECT_EQ(cluster.get_stored_state(2, id), RecordState::kSubmitted);
  return id;
}

TEST(StableListingTest, SortedListHasAJobWhoseResultOnlyOneNodeHolds) {
  TestCluster cluster(3);
  import_job_records(
      cluster, 1,
      {create_numbered_record(0, 1'000'000'000), create_numbered_record(1, 2'000'000'000)});
  cluster.simulator.run_for(2s);
  const std::string id = create_uncommitted_result(cluster);
  auto& network = cluster.simulator.get_network();
  const JobQuery query{.order = JobOrder::kReachablePositions};
  network.partition_nodes({2}, LinkState::kReset);
  const auto first_page =
      cluster.call_service<JobPage>(1, &JobService::list_jobs, query, "", 1, SIZE_MAX);
  network.heal_links();
  network.partition_nodes({0}, LinkState::kReset);
  network.set_message_hook(nullptr);
  cluster.simulator.run_for(200ms);
  // The first page is unavailable if it needs the undelivered record.
  const JobPage page =
      get_error(first_page) ? read_list_page(cluster, 1, query, "", 1) : get_value(first_page);
  EXPECT_THAT(list_ids_from(cluster, 1, query, page), testing::Contains(id).Times(1));
}

TEST(StableListingTest, SortedListIsWholeWhileANodeLacksThousandsOfJobs) {
  TestCluster cluster(3);
  std::vector<Record> records;
  std::vector<std::string> expected_ids;
  for (int index = 4000; index > 0; --index) {
    records.push_back(create_numbered_record(2 * index, std::max(index - 1000, 0)));
    expected_ids.push_back(format_job_id(records.back()->id));
  }
  import_job_records(cluster, 0, {records.begin() + 1500, records.begin() + 3500});
  cluster.simulator.run_for(2s);
  cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
  import_job_records(cluster, 0, records);
  cluster.simulator.get_network().heal_links();
  cluster.simulator.get_network().partition_nodes({1}, LinkState::kReset);
  cluster.simulator.run_for(50ms);
  ASSERT_EQ(cluster.get_stored_state(2, expected_ids[0]), RecordState::kAbsent);
  const JobQuery query{.order = JobOrder::kReachablePositions};
  EXPECT_EQ(list_ids_from(cluster, 0, query, read_list_page(cluster, 0, query, "", 10)),
            expected_ids);
}

TEST(StableListingTest, ListByStateHasAJobWhoseResultOnlyOneNodeHolds) {
  TestCluster cluster(3);
  const std::string id = create_uncommitted_result(cluster);
  auto& network = cluster.simulator.get_network();
  JobQuery query;
  query.states.set().reset(static_cast<std::size_t>(JobState::kComplete));
  network.partition_nodes({2}, LinkState::kReset);
  const auto page =
      cluster.call_service<JobPage>(1, &JobService::list_jobs, query, "", 1, SIZE_MAX);
  network.heal_links();
  network.partition_nodes({0}, LinkState::kReset);
  network.set_message_hook(nullptr);
  cluster.simulator.run_for(200ms);
  ASSERT_FALSE(get_value(cluster.get_job(1, id)).has_ended());
  const bool is_omitted = !get_error(page) && get_value(page).jobs.empty();
  EXPECT_FALSE(is_omitted);
}

TEST(StableListingTest, ListByStateIsWholeWhileANodeLacksThousandsOfJobs) {
  TestCluster cluster(3);
  std::vector<Record> records;
  std::vector<std::string> expected_ids;
  for (int index = 3000; index > 0; --index) {
    const bool is_cancelled = index % 700 == 0;
    records.push_back(create_numbered_record(index, is_cancelled ? 0 : index));
    if (is_cancelled) expected_ids.push_back(format_job_id(records.back()->id));
  }
  cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
  import_job_records(cluster, 0, records);
  cluster.simulator.get_network().heal_links();
  cluster.simulator.get_network().partition_nodes({1}, LinkState::kReset);
  cluster.simulator.run_for(50ms);
  ASSERT_EQ(cluster.get_stored_state(2, expected_ids[0]), RecordState::kAbsent);
  JobQuery query;
  query.states.set(static_cast<std::size_t>(JobState::kCancelled));
  EXPECT_THAT(list_ids_from(cluster, 0, query, read_list_page(cluster, 0, query, "", 10)),
              testing::UnorderedElementsAreArray(expected_ids));
}

TEST(StableListingTest, LostSnapshotEndsAListOnlyIfItsJobsHaveChanged) {
  TestCluster cluster(1);
  import_job_records(cluster, 0, {create_numbered_record(0, 0), create_numbered_record(1, 1)});
  const JobQuery query{.order = JobOrder::kReachablePositions};
  const JobPage page = read_list_page(cluster, 0, query, "", 1);
  const auto restart_node = [&] {
    cluster.simulator.crash_node(0);
    cluster.simulator.start_node(0);
    cluster.wait_until_healthy();
  };
  restart_node();
  EXPECT_EQ(list_ids_from(cluster, 0, query, page).size(), 2);
  restart_node();
  import_job_records(cluster, 0, {create_numbered_record(0, 2)});
  EXPECT_EQ(get_error(cluster.call_service<JobPage>(0, &JobService::list_jobs, query,
                                                    page.next_cursor, 1, SIZE_MAX)),
            ServiceErrorCode::kInvalidArgument);
}

TEST(StableListingTest, PartitionedNodeDoesNotReportAValidCursorAsExpired) {
  TestCluster cluster(3);
  import_job_records(cluster, 0, {create_numbered_record(0, 0), create_numbered_record(1, 1)});
  const JobQuery query{.order = JobOrder::kReachablePositions};
  const JobPage page = read_list_page(cluster, 0, query, "", 1);
  import_job_records(cluster, 0, {create_numbered_record(0, 2)});
  cluster.simulator.restart_node(2);
  cluster.wait_until_healthy();
  cluster.simulator.get_network().partition_nodes({2});
  std::optional<ServiceErrorCode> error;
  cluster.get_service(2).list_jobs(query, page.next_cursor, 1, SIZE_MAX,
                                   [&](const auto& result) { error = get_error(result); });
  cluster.simulator.run_for(1100ms);
  cluster.simulator.get_network().heal_links();
  cluster.simulator.run_for(10s);
  EXPECT_EQ(error, ServiceErrorCode::kUnavailable);
  EXPECT_EQ(list_ids_from(cluster, 2, query, page).size(), 2);
}

TEST(StableListingTest, ListByNameComparesWholeNames) {
  TestCluster cluster(3);
  std::vector<JobSubmission> submissions;
  for (const char suffix : {'c', 'a', 'b'})
    submissions.push_back({std::string(1000, 'x') + suffix, "small", "", {}});
  const std::vector<Job> jobs = get_value(cluster.submit_jobs(0, submissions));
  const JobQuery query{.order = JobOrder::kName, .is_descending = false};
  EXPECT_THAT(list_ids_from(cluster, 1, query, read_list_page(cluster, 0, query, "", 1)),
              testing::ElementsAre(jobs[1].id, jobs[2].id, jobs[0].id));
}

TEST(StableListingTest, ConcurrentSubmissionsShowOneSubmissionTimeWhileTheCoordinatorIsPaused) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    TestCluster cluster(seed % 8 == 0 ? 40 : 5, seed);
    const NodeId coordinator_id = cluster.get_coordinator_id();
    cluster.simulator.pause_node(coordinator_id);
    std::vector<Job> jobs;
    for (NodeId offset = 1; offset < 5; ++offset) {
      cluster.get_service((coordinator_id + offset) % 5)
          .submit_jobs({{"name", seed % 3 == 0 ? "small" : "held", "key", {}}}, SIZE_MAX,
                       [&](const auto& result) { jobs.push_back(get_value(result).at(0)); });
      cluster.simulator.run_for(seed * 25us);
    }
    cluster.simulator.run_for(5s);
    cluster.simulator.resume_node(coordinator_id);
    cluster.simulator.run_for(5s);
    ASSERT_EQ(jobs.size(), 4) << "seed=" << seed;
    const Job final_job = get_value(cluster.get_job(coordinator_id, jobs[0].id));
    for (const Job& job : jobs)
      EXPECT_EQ(job.submitted_at, final_job.submitted_at) << "seed=" << seed;
    EXPECT_EQ(cluster.searches.size(), 1) << "seed=" << seed;
  }
}

// Appends the job to `jobs` if `node` accepts it.
void start_keyed_submission(TestCluster& cluster, NodeId node, std::vector<Job>& jobs) {
  cluster.get_service(node).submit_jobs({{"name", "held", "key", {}}}, SIZE_MAX,
                                        [&](const auto& result) {
                                          if (!get_error(result))
                                            jobs.push_back(get_value(result).at(0));
                                        });
}

void expect_one_submission_time(TestCluster& cluster, const std::vector<Job>& jobs) {
  cluster.simulator.run_for(10s);
  const Job final_job = get_value(cluster.get_job(0, jobs.at(0).id));
  for (const Job& job : jobs) EXPECT_EQ(job.submitted_at, final_job.submitted_at);
}

TEST(StableListingTest, SubmissionTimeSurvivesARollingRestartWhileItsProposerIsCutOff) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster(5, seed);
    // The record of node 0 reaches no other node, but its votes do.
    drop_records(cluster, {compute_job_id({"name", "held", "key", {}})}, {.spares_sender = false});
    std::vector<Job> jobs;
    start_keyed_submission(cluster, 0, jobs);
    cluster.simulator.run_for(100ms);
    cluster.simulator.get_network().partition_nodes({0});
    cluster.simulator.get_network().set_message_hook(nullptr);
    cluster.simulator.run_for(seed % 4 == 0 ? 15min : 1min);
    for (NodeId node = 1; node < 5; ++node) {
      cluster.simulator.restart_node(node);
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_service(node).is_healthy(); }, 30s));
    }
    start_keyed_submission(cluster, 1, jobs);
    cluster.simulator.run_for(5s);
    cluster.simulator.get_network().heal_links();
    expect_one_submission_time(cluster, jobs);
  }
}

// Only node 0 stores 20 keyed submissions of `puzzle` before all nodes crash, and they are repeated
// before it returns. Returns the number of jobs whose submission time then changes.
std::size_t count_changed_times_after_crash(const std::string& puzzle) {
  TestCluster cluster(3);
  cluster.solve_job(0, "small");
  std::vector<JobSubmission> submissions(20, {"marker", puzzle, "", {}});
  std::vector<JobId> ids;
  for (JobSubmission& submission : submissions) {
    submission.idempotency_key = std::to_string(ids.size());
    ids.push_back(compute_job_id(submission));
  }
  drop_records(cluster, ids);
  EXPECT_TRUE(get_error(cluster.submit_jobs(0, submissions)));
  for (const NodeId node : {0, 1, 2}) cluster.simulator.crash_node(node);
  cluster.simulator.get_network().set_message_hook(nullptr);
  for (const NodeId node : {1, 2}) cluster.simulator.start_node(node);
  cluster.wait_until_healthy();
  const std::vector<Job> jobs = get_value(cluster.submit_jobs(1, submissions));
  cluster.simulator.start_node(0);
  cluster.simulator.run_for(5s);
  return std::ranges::count_if(jobs, [&](const Job& job) {
    return get_value(cluster.get_job(1, job.id)).submitted_at != job.submitted_at;
  });
}

TEST(StableListingTest, SubmissionTimeOfAReusedResultSurvivesACrashOfAllNodes) {
  EXPECT_EQ(count_changed_times_after_crash("small"), 0);
}

TEST(StableListingTest, SubmissionTimeOfAnUnfinishedJobSurvivesACrashOfAllNodes) {
  EXPECT_EQ(count_changed_times_after_crash("held"), 0);
}

// In each round, a random minority is down, the other nodes take the same submission, and all nodes
// crash within its first milliseconds. In most rounds, only the accepting node stores the job.
TEST(StableListingTest, SubmissionTimeSurvivesRepeatedCrashesOfAllNodesDuringItsClaims) {
  const JobId id = compute_job_id({"name", "held", "key", {}});
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster(3, seed);
    std::mt19937_64 random(seed);
    std::vector<Job> jobs;
    std::set<std::int64_t> stored_times;
    NodeId absent_id = 2;
    for (int round = 0; round < 6; ++round) {
      const NodeId first_id = (absent_id + 1) % 3;
      const NodeId second_id = (absent_id + 2) % 3;
      if (round == 0) cluster.simulator.crash_node(absent_id);
      if (random() % 4 != 0) drop_records(cluster, {id});
      start_keyed_submission(cluster, first_id, jobs);
      if (random() % 2 == 0) start_keyed_submission(cluster, second_id, jobs);
      cluster.simulator.run_for((random() % 30'000) * 1us);
      for (const NodeId node : {first_id, second_id}) {
        const auto record = cluster.get_store(node).read_record(id);
        if (record && !is_claim_record(*record)) stored_times.insert(record->submitted_at_us);
        cluster.simulator.crash_node(node);
      }
      cluster.simulator.get_network().set_message_hook(nullptr);
      absent_id = random() % 3;
      for (const NodeId offset : {1, 2}) cluster.simulator.start_node((absent_id + offset) % 3);
      cluster.wait_until_healthy();
    }
    start_keyed_submission(cluster, (absent_id + 1) % 3, jobs);
    cluster.simulator.run_for(5s);
    cluster.simulator.start_node(absent_id);
    EXPECT_LE(stored_times.size(), 1);
    expect_one_submission_time(cluster, jobs);
  }
}

// The claim record of an earlier ballot can be on an absent node, so a later one must outrank it.
TEST(StableListingTest, EachClaimAfterACrashOfAllNodesHasAHigherTerm) {
  TestCluster cluster(3);
  std::uint32_t previous_term = 0;
  for (const NodeId proposer_id : {0, 1, 0}) {
    // Node 2 receives the claim record, but not the job's record.
    const JobSubmission submission{"name", "held", std::to_string(previous_term), {}};
    drop_records(cluster, {compute_job_id(submission)}, {.spares_sender = false});
    cluster.get_service(proposer_id).submit_jobs({submission}, SIZE_MAX, [](const auto&) {});
    cluster.simulator.run_for(500ms);
    const StoredRecord claim = cluster.get_store(2).read_record(compute_job_id(submission)).value();
    ASSERT_TRUE(is_claim_record(claim));
    ASSERT_GT(claim.version.generation, previous_term);
    previous_term = claim.version.generation;
    cluster.simulator.get_network().set_message_hook(nullptr);
    for (const NodeId node : {0, 1, 2}) cluster.simulator.crash_node(node);
    for (const NodeId node : {0, 1, 2}) cluster.simulator.start_node(node);
    cluster.wait_until_healthy();
  }
}

TEST(StableListingTest, ClaimOfARefusedSubmissionIsNoJob) {
  TestCluster cluster(3);
  const JobSubmission submission{"name", "held", "key", {}};
  const JobId id = compute_job_id(submission);
  drop_records(cluster, {id}, {.spares_sender = false});
  const auto submission_time = cluster.simulator.get_environment(0).clock->get_wall_time();
  cluster.get_service(0).submit_jobs({submission}, SIZE_MAX, [](const auto&) {});
  cluster.simulator.run_for(100ms);
  cluster.simulator.restart_node(0);
  cluster.simulator.get_network().set_message_hook(nullptr);
  cluster.wait_until_healthy();
  cluster.wipe_node(1);
  cluster.wait_until_healthy();
  EXPECT_TRUE(cluster.get_store(1).read_record(id));
  EXPECT_EQ(get_error(cluster.get_job(1, format_job_id(id))), ServiceErrorCode::kNotFound);
  EXPECT_THAT(read_list_page(cluster, 1, {}, "", 10).jobs, testing::IsEmpty());
  EXPECT_THAT(
      get_value(cluster.call_service<RecordPage>(1, &JobService::export_records, "", SIZE_MAX))
          .records,
      testing::IsEmpty());
  EXPECT_EQ(cluster.get_service(1).get_metrics().record_count, 0);
  const Job job = get_value(cluster.submit_jobs(1, {submission})).at(0);
  EXPECT_EQ(job.submitted_at, std::chrono::floor<std::chrono::microseconds>(submission_time));
  EXPECT_EQ(cluster.get_service(1).get_metrics().record_count, 1);
}

TEST(StableListingTest, GridShowsOneSubmissionTimeIfOnlyOneSubmitterReachesTheCoordinator) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster(36, seed);
    const NodeId coordinator_id = cluster.get_coordinator_id();
    const NodeId first_id = (coordinator_id + 1) % 36;
    cluster.simulator.get_network().partition_nodes({coordinator_id, first_id});
    std::vector<Job> jobs;
    start_keyed_submission(cluster, first_id, jobs);
    cluster.simulator.run_for(10ms);
    start_keyed_submission(cluster, (coordinator_id + 2) % 36, jobs);
    cluster.simulator.run_for(10s);
    cluster.simulator.get_network().heal_links();
    expect_one_submission_time(cluster, jobs);
  }
}

TEST(StableListingTest, ExportHasTheSolutionOfEachJobThatItShowsAsFailed) {
  TestCluster cluster(1);
  std::vector<std::string> ids;
  for (const Job& job : get_value(cluster.submit_jobs(0, create_pack("held", 40))))
    ids.push_back(job.id);
  std::vector<Record> records;
  RecordPage page;
  do {
    page = get_value(
        cluster.call_service<RecordPage>(0, &JobService::export_records, page.next_cursor, 0));
    std::ranges::transform(page.records, std::back_inserter(records), parse_exported_record);
    if (records.size() != ids.size() / 2) continue;
    for (const std::string& id : ids) {
      cluster.get_host(0).report_solution(id, {{"A", "L"}});
      cluster.get_host(0).fail_search(id, "limit", {});
      cluster.simulator.run_for(1s);
    }
  } while (!page.next_cursor.empty());

  std::size_t failed_count = 0;
  for (const Job& job : convert_to_jobs(records)) {
    if (job.state != JobState::kFailed) continue;
    ++failed_count;
    EXPECT_TRUE(job.proven_solution) << job.id;
  }
  EXPECT_EQ(failed_count, ids.size() / 2);
}

TEST(StableListingTest, JobThatIsCancelledWhileItsDriverIsPausedKeepsItsProgress) {
  TestCluster cluster(3);
  const std::string id = cluster.submit_job(0, "held").id;
  cluster.simulator.pause_node(0);
  ASSERT_FALSE(get_value(cluster.cancel_job(1, id)).progress);
  cluster.simulator.resume_node(0);
  cluster.simulator.run_for(5s);
  EXPECT_EQ(get_value(cluster.get_job(2, id)).progress.value().positions_so_far, kScriptedProgress);
}

TEST(StableListingTest, DriverThatCannotCommitItsSolutionIsReplacedOnAGrid) {
  TestCluster cluster(36);
  const std::string id = cluster.submit_job(7, "held").id;
  cluster.simulator.get_network().set_message_hook([](const simulation::Message& message) {
    const bool has_solution = message.payload.find("uncommitted") != std::string::npos;
    return simulation::MessageAction{.copy_count = has_solution ? 0U : 1U};
  });
  cluster.get_host(7).report_solution(id, {{"uncommitted", "L"}});
  cluster.get_host(7).fail_search(id, "limit", {});
  cluster.wait_for_search_count(2);
  EXPECT_NE(cluster.searches[1].node_id, 7);
}

TEST(StableListingTest, RefusedPackLeavesNoUnlistedJobInTheQueue) {
  for (const std::size_t node_count : {5, 40}) {
    TestCluster cluster(node_count);
    cluster.simulator.get_network().partition_nodes({0});
    // Reads that wait for their timeout keep the pack's records from reaching any store.
    for (const char digit : {'a', 'b'}) {
      cluster.get_service(0).get_job(std::string(64, digit), {}, [](const auto&) {});
      cluster.simulator.run_for(10ms);
    }
    ASSERT_EQ(get_error(cluster.submit_jobs(0, create_pack("held", 2))),
              ServiceErrorCode::kUnavailable);
    cluster.simulator.get_network().heal_links();
    cluster.simulator.run_for(15s);
    EXPECT_EQ(read_list_page(cluster, 1, {}, "", 10).jobs.size(),
              cluster.get_service(0).get_metrics().unfinished_job_count)
        << "node_count=" << node_count;
  }
}

}  // namespace
}  // namespace neroli
