// What a client sees. replication_test.cc, membership_test.cc and scheduler_test.cc test the rules
// behind it.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "jobs/job_record.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

using testing::HasSubstr;

class JobServiceSizeTest : public testing::TestWithParam<std::size_t> {};

TEST_P(JobServiceSizeTest, SearchesAJobOnceAndReportsItOnEveryNode) {
  TestCluster cluster(GetParam());
  const auto last_node = static_cast<NodeId>(GetParam() - 1);
  const Job job = cluster.submit_job(last_node, "small");
  for (const NodeId node : {last_node, NodeId{0}}) {
    const Job result = get_value(cluster.get_job(node, job.id, 10s));
    EXPECT_EQ(result.state, JobState::kComplete);
    EXPECT_EQ(result.outcome.value().result, compute_scripted_result("small"));
    EXPECT_GT(result.elapsed_seconds, 0);
  }
  cluster.simulator.run_for(3s);
  EXPECT_EQ(cluster.searches.size(), 1);
  for (NodeId node = 0; node <= last_node; ++node) {
    EXPECT_TRUE(cluster.get_host(node).is_job_ended(job.id)) << "node=" << node;
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, JobServiceSizeTest, testing::Values(1, 2, 3, 32, 41, 200));

TEST(JobServiceTest, GivesTheSameJobForTheSameKeyOnAnyNode) {
  TestCluster cluster(5);
  const JobSubmission submission{"name", "held", "key", {}};
  const std::string id = get_value(cluster.submit_jobs(0, {submission, submission})).at(1).id;
  for (NodeId node = 0; node < 5; ++node) {
    EXPECT_EQ(get_value(cluster.submit_jobs(node, {submission})).at(0).id, id);
  }
  EXPECT_EQ(cluster.searches.size(), 1);
  EXPECT_NE(cluster.submit_job(0, "held").id, cluster.submit_job(0, "held").id) << "without a key";
}

// Lists are ordered by the submission time, so a change of it moves the job between pages.
TEST(JobServiceTest, ConcurrentSubmissionsOfOneJobHaveOneSearchAndOneSubmissionTime) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestCluster cluster(seed % 4 == 0 ? 40 : 5, seed);
    std::set<std::chrono::system_clock::time_point> submission_times;
    std::size_t reply_count = 0;
    for (NodeId node = 0; node < 5; ++node) {
      cluster.get_service(node).submit_jobs(
          {{"name", seed % 3 == 0 ? "small" : "held", "key", {}}}, SIZE_MAX,
          [&](const auto& result) {
            submission_times.insert(get_value(result).at(0).submitted_at);
            ++reply_count;
          });
      cluster.simulator.run_for(seed * 50us);
    }
    cluster.simulator.run_for(5s);
    EXPECT_EQ(reply_count, 5) << "seed=" << seed;
    EXPECT_EQ(cluster.searches.size(), 1) << "seed=" << seed;
    EXPECT_EQ(submission_times.size(), 1) << "seed=" << seed;
  }
}

class ConcurrentSubmissionTest : public ::testing::TestWithParam<int> {};

TEST_P(ConcurrentSubmissionTest, AllSubmissionsOfOneJobSucceedOnASlowNetwork) {
  constexpr NodeId kSubmissionCount = 30;
  const Duration delay = GetParam() * 1ms;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const NodeId node_count = seed <= 10 ? kSubmissionCount : 3;
    TestCluster cluster(node_count, seed);
    cluster.simulator.get_network().set_message_hook(
        [delay](simulation::Message&) { return simulation::MessageAction{.extra_delay = delay}; });
    std::size_t success_count = 0;
    for (NodeId index = 0; index < kSubmissionCount; ++index) {
      cluster.get_service(index % node_count)
          .submit_jobs({{"name", "held", "key", {}}}, SIZE_MAX,
                       [&](const auto& result) { success_count += get_error(result) ? 0 : 1; });
      cluster.simulator.run_for((1 + (seed - 1) % 10) * 1ms);
    }
    cluster.simulator.run_for(10s);
    EXPECT_EQ(success_count, kSubmissionCount) << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(DelayMilliseconds, ConcurrentSubmissionTest,
                         ::testing::Values(20, 50, 100));

TEST(JobServiceTest, ResubmissionToALaggingNodeKeepsTheJobWithOrWithoutACoordinator) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    TestCluster cluster(5, seed);
    const NodeId coordinator_id = cluster.get_coordinator_id();
    const NodeId driver_id = (coordinator_id + 1) % 5;
    const NodeId lagging_id = (coordinator_id + 2) % 5;
    const JobSubmission submission{"name", "held", "key", {}};
    cluster.simulator.get_network().partition_nodes({lagging_id}, LinkState::kReset);
    const Job job = get_value(cluster.submit_jobs(driver_id, {submission})).at(0);
    cluster.simulator.run_for(50ms);
    cluster.simulator.get_network().heal_links();
    if (seed % 2 == 0) cluster.simulator.crash_node(coordinator_id);
    EXPECT_EQ(get_value(cluster.submit_jobs(lagging_id, {submission})).at(0).submitted_at,
              job.submitted_at)
        << "seed=" << seed;
    EXPECT_EQ(cluster.searches.size(), 1) << "seed=" << seed;
  }
}

// Cuts off the coordinator and the node that takes a job of `puzzle`, and must refuse it. The
// majority then accepts the job, and no node may show another record of it after the partition.
void check_refused_submission(std::uint64_t seed, const std::string& puzzle,
                              bool is_cut_during_request) {
  SCOPED_TRACE(testing::Message() << "seed=" << seed << " puzzle=" << puzzle);
  TestCluster cluster(5, seed);
  cluster.solve_job(0, "reused");
  cluster.simulator.run_for(1s);
  const NodeId coordinator_id = cluster.get_coordinator_id();
  const NodeId minority_id = (coordinator_id + 1) % 5;
  const NodeId majority_id = (coordinator_id + 2) % 5;
  auto& network = cluster.simulator.get_network();
  const auto cut_off_minority = [&] {
    network.partition_nodes({coordinator_id, minority_id}, LinkState::kReset);
  };
  if (is_cut_during_request) {
    network.set_message_hook([&](const simulation::Message& message) {
      if (message.payload.find(puzzle) != std::string::npos) cut_off_minority();
      return simulation::MessageAction{};
    });
  } else {
    cut_off_minority();
    // The delay varies whether the coordinator has stepped down.
    cluster.simulator.run_for(seed % 6 * 200ms);
  }
  const JobSubmission submission{"name", puzzle, "key", {}};
  EXPECT_EQ(get_error(cluster.submit_jobs(minority_id, {submission})),
            ServiceErrorCode::kUnavailable);
  network.set_message_hook(nullptr);
  const std::string id = get_value(cluster.submit_jobs(majority_id, {submission})).at(0).id;
  const Job reported = get_value(cluster.get_job(majority_id, id, 10s));
  EXPECT_EQ(reported.state == JobState::kComplete, puzzle != "held");

  network.heal_links();
  cluster.simulator.run_for(10s);
  for (NodeId node = 0; node < 5; ++node) {
    const Job job = get_value(cluster.get_job(node, id));
    EXPECT_EQ(job.submitted_at, reported.submitted_at) << "node=" << node;
    EXPECT_EQ(job.elapsed_seconds, reported.elapsed_seconds) << "node=" << node;
  }
}

TEST(JobServiceTest, SubmissionToACutOffNodeChangesNoCompleteUnfinishedOrReusedJob) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    for (const char* puzzle : {"small", "held", "reused"}) {
      check_refused_submission(seed, puzzle, /*is_cut_during_request=*/false);
    }
  }
}

TEST(JobServiceTest, SubmissionThatIsCutOffAtItsClaimChangesNoSearchedResult) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    check_refused_submission(seed, "small", /*is_cut_during_request=*/true);
  }
}

TEST(JobServiceTest, ReportsUnknownAndMalformedIdsWithoutWaiting) {
  TestCluster cluster(3);
  const Duration start_time = cluster.simulator.get_time();
  for (const std::string& id : {std::string(64, 'a'), std::string("../x")}) {
    EXPECT_EQ(get_error(cluster.get_job(1, id, 30s)), ServiceErrorCode::kNotFound);
    EXPECT_EQ(get_error(cluster.cancel_job(1, id)), ServiceErrorCode::kNotFound);
  }
  EXPECT_LT(cluster.simulator.get_time() - start_time, 1s);
}

TEST(JobServiceTest, LongPollReturnsProgressAtItsTimeoutAndTheResultAtOnce) {
  TestCluster cluster(3);
  const std::string id = cluster.submit_job(0, "held").id;
  const Job running = get_value(cluster.get_job(2, id, 2s));
  EXPECT_EQ(running.state, JobState::kRunning);
  EXPECT_EQ(running.progress.value().positions_so_far, kScriptedProgress);
  EXPECT_FALSE(running.outcome);

  const Duration start_time = cluster.simulator.get_time();
  cluster.simulator.schedule_action(1s, [&] { cluster.get_search(0).complete_search(id); });
  EXPECT_EQ(get_value(cluster.get_job(2, id, 30s)).state, JobState::kComplete);
  EXPECT_LT(cluster.simulator.get_time() - start_time, 1100ms);
}

TEST(JobServiceTest, ReusesAStoredResultUnlessTheOptionsForbidIt) {
  TestCluster cluster(3);
  const std::string id = cluster.solve_job(0, "small").id;
  cluster.simulator.run_for(1s);
  const Job reused = cluster.submit_job(1, "small");
  EXPECT_EQ(reused.reused_job_id, id);
  EXPECT_EQ(reused.outcome.value().result, compute_scripted_result("small"));
  EXPECT_EQ(cluster.searches.size(), 1);

  for (const JobOptions options : {JobOptions{.force = true}, JobOptions{.max_positions = 1},
                                   JobOptions{.find_hardest_start = true}}) {
    const Job job = get_value(cluster.submit_jobs(1, {{"", "small", "", options}})).at(0);
    EXPECT_EQ(get_value(cluster.get_job(1, job.id, 5s)).reused_job_id, "");
    EXPECT_EQ(cluster.searches.back().request.job_id, job.id);
    EXPECT_EQ(cluster.searches.back().request.options.max_positions, options.max_positions);
  }
}

TEST(JobServiceTest, CancellationStopsTheSearchButNotAResult) {
  TestCluster cluster(3);
  const std::string id = cluster.submit_job(0, "held").id;
  EXPECT_EQ(get_value(cluster.cancel_job(1, id)).state, JobState::kCancelled);
  cluster.simulator.run_for(100ms);
  EXPECT_FALSE(cluster.get_search(0).get_progress(id));
  EXPECT_EQ(get_value(cluster.get_job(2, id)).state, JobState::kCancelled);
  EXPECT_EQ(get_value(cluster.cancel_job(1, cluster.solve_job(0, "small").id)).state,
            JobState::kComplete);
}

TEST(JobServiceTest, ReportsAFailedSearch) {
  TestCluster cluster(3);
  const std::string id = cluster.submit_job(0, "held").id;
  cluster.get_host(0).fail_search(id, "too many positions", {});
  const Job job = get_value(cluster.get_job(1, id, 5s));
  EXPECT_EQ(job.state, JobState::kFailed);
  EXPECT_EQ(job.error, "too many positions");
}

TEST(JobServiceTest, RefusesABatchBeyondTheQueueLimits) {
  TestCluster cluster(1);
  EXPECT_EQ(get_error(cluster.submit_jobs(0, create_pack("held", kMaxQueuedJobCount + 1))),
            ServiceErrorCode::kQueueFull);
  EXPECT_EQ(get_error(cluster.submit_jobs(0, create_pack(std::string(1 << 20, 'x'), 65))),
            ServiceErrorCode::kQueueFull);
  EXPECT_EQ(cluster.get_service(0).get_metrics().unfinished_job_count, 0);
}

TEST(JobServiceTest, RefusesOnlyNewJobsOnceTheIndexFillsTheSmallestNode) {
  TestCluster cluster(3);
  const JobSubmission known_submission{"name", "small", "key", {}};
  const std::string id = get_value(cluster.submit_jobs(0, {known_submission})).at(0).id;
  ASSERT_EQ(get_error(cluster.submit_jobs(0, create_pack("small", 1000))), std::nullopt);
  cluster.simulator.run_for(10s);
  std::uint64_t& memory_bytes = cluster.simulator.get_environment(2).memory_limit_bytes;
  const std::uint64_t original_bytes = std::exchange(memory_bytes, 100'000);
  cluster.simulator.run_for(3s);
  const JobSubmission new_submission{"name", "small", "other key", {}};
  const auto result = cluster.submit_jobs(0, {known_submission, new_submission});
  ASSERT_EQ(get_error(result), ServiceErrorCode::kInsufficientMemory);
  EXPECT_EQ(std::get<ServiceError>(result).refused_indices, std::vector<std::size_t>{1});
  EXPECT_EQ(get_value(cluster.submit_jobs(1, {known_submission})).at(0).id, id);
  memory_bytes = original_bytes;
  cluster.simulator.run_for(3s);
  EXPECT_EQ(get_error(cluster.submit_jobs(0, {new_submission})), std::nullopt);
}

TEST(JobServiceTest, LimitsTheQueueToAQuarterOfTheMemoryOfTheSmallestNode) {
  TestCluster cluster(3);
  cluster.simulator.get_environment(2).memory_limit_bytes = std::size_t{64} << 20;
  cluster.simulator.run_for(3s);
  const auto result = cluster.submit_jobs(0, create_pack(std::string(1 << 20, 'x'), 17));
  EXPECT_EQ(std::get<ServiceError>(result).refused_indices, (std::vector<std::size_t>{15, 16}));
}

TEST(JobServiceTest, ListsEveryAcceptedJobNewestFirstOnANodeThatMissedThem) {
  TestCluster cluster(3);
  cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
  const std::vector<Job> jobs = get_value(cluster.submit_jobs(0, create_pack("held", 6)));
  cluster.simulator.run_for(50ms);
  cluster.simulator.get_network().heal_links();
  cluster.simulator.run_for(50ms);
  ASSERT_EQ(cluster.get_stored_state(2, jobs[0].id), RecordState::kAbsent);

  std::string cursor;
  for (std::size_t end = jobs.size(); end > 0; end -= 2) {
    const JobPage page = get_value(
        cluster.call_service<JobPage>(2, &JobService::list_jobs, JobQuery{}, cursor, 2, SIZE_MAX));
    ASSERT_EQ(page.jobs.size(), 2);
    EXPECT_EQ(page.jobs[0].id, jobs[end - 1].id);
    EXPECT_EQ(page.jobs[1].id, jobs[end - 2].id);
    cursor = page.next_cursor;
  }
  EXPECT_EQ(cursor, "");
  EXPECT_EQ(get_error(cluster.call_service<JobPage>(2, &JobService::list_jobs, JobQuery{}, "1.zz",
                                                    2, SIZE_MAX)),
            ServiceErrorCode::kInvalidArgument);
}

TEST(JobServiceTest, EndsAPageAtItsByteLimitButNotBeforeOneJob) {
  TestCluster cluster(3);
  const std::vector<Job> jobs = get_value(cluster.submit_jobs(0, create_pack("held", 5)));
  const std::size_t two_job_bytes =
      cluster.get_service(0)
          .select_reply_part(std::vector{jobs[4].id, jobs[3].id}, SIZE_MAX)
          .byte_count;
  const JobPage first_page = get_value(
      cluster.call_service<JobPage>(0, &JobService::list_jobs, JobQuery{}, "", 5, two_job_bytes));
  ASSERT_EQ(first_page.jobs.size(), 2);
  const JobPage second_page = get_value(cluster.call_service<JobPage>(
      0, &JobService::list_jobs, JobQuery{}, first_page.next_cursor, 5, 0));
  ASSERT_EQ(second_page.jobs.size(), 1);
  EXPECT_EQ(second_page.jobs[0].id, jobs[2].id);
  EXPECT_NE(second_page.next_cursor, "");
}

TEST(JobServiceTest, ListsAJobOnceWhileANodeHoldsAnotherSubmissionTime) {
  for (const std::int64_t offset_us : {-1'000'000'000, 1'000'000'000}) {
    TestCluster cluster(3);
    const Job newer = cluster.solve_job(0, "second");
    const std::string older_id = format_job_id({1});
    const auto import_older_job = [&](RecordState state, std::int64_t shift_us) {
      stored::JobRecord fields;
      fields.set_id(encode_job_id({1}));
      fields.set_submitted_at_us((newer.submitted_at.time_since_epoch() / 1us) - 1 + shift_us);
      get_value(cluster.call_service<std::monostate>(0, &JobService::write_records,
                                                     std::vector{encode_record(fields, state)}));
    };
    import_older_job(RecordState::kFailed, offset_us);
    cluster.simulator.run_for(2s);
    cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
    import_older_job(RecordState::kCancelled, 0);
    cluster.simulator.run_for(50ms);
    cluster.simulator.get_network().heal_links();
    cluster.simulator.get_network().partition_nodes({1}, LinkState::kReset);
    cluster.simulator.run_for(50ms);
    ASSERT_EQ(cluster.get_stored_state(2, older_id), RecordState::kFailed);

    std::vector<std::string> listed_ids;
    JobPage page;
    do {
      page = get_value(cluster.call_service<JobPage>(0, &JobService::list_jobs, JobQuery{},
                                                     page.next_cursor, 1, SIZE_MAX));
      for (const Job& job : page.jobs) listed_ids.push_back(job.id);
    } while (!page.next_cursor.empty());
    EXPECT_THAT(listed_ids, testing::ElementsAre(newer.id, older_id)) << "offset_us=" << offset_us;
  }
}

TEST(JobServiceTest, ExportsEachJobOnceAlthoughSubmissionTimesChangeBetweenPages) {
  TestCluster cluster(3);
  const std::vector<Job> jobs =
      get_value(cluster.submit_jobs(0, create_pack("held", kMaxPageSize + 9)));
  const auto export_page = [&](const std::string& cursor) {
    return get_value(
        cluster.call_service<RecordPage>(1, &JobService::export_records, cursor, SIZE_MAX));
  };
  const RecordPage first_page = export_page("");

  std::vector<Record> changed_records;
  for (const Job& job : jobs) {
    stored::JobRecord fields =
        parse_fields(cluster.get_store(0).read_record(parse_job_id(job.id).value()).value());
    fields.set_submitted_at_us(fields.submitted_at_us() + 1'000'000);
    changed_records.push_back(encode_record(fields, RecordState::kCancelled));
  }
  get_value(cluster.call_service<std::monostate>(0, &JobService::write_records, changed_records));

  const RecordPage last_page = export_page(first_page.next_cursor);
  std::set<JobId> ids;
  for (const RecordPage& page : {first_page, last_page}) {
    for (const std::string& line : page.records)
      EXPECT_TRUE(ids.insert(parse_exported_record(line)->id).second);
  }
  EXPECT_EQ(ids.size(), jobs.size());
  EXPECT_EQ(last_page.next_cursor, "");
}

TEST(JobServiceTest, ImportsAnExportIntoASmallerCluster) {
  TestCluster source(5);
  const Job complete = source.solve_job(4, "small");
  const Job unfinished = source.submit_job(4, "held");
  std::vector<Record> records;
  std::ranges::transform(
      get_value(source.call_service<RecordPage>(0, &JobService::export_records, "", SIZE_MAX))
          .records,
      std::back_inserter(records), parse_exported_record);

  TestCluster target(2, 2);
  EXPECT_EQ(get_value(target.call_service<std::size_t>(1, &JobService::import_records, records)),
            2);
  EXPECT_EQ(get_value(target.get_job(0, complete.id)).outcome.value().result,
            complete.outcome->result);
  target.simulator.run_for(2s);
  ASSERT_EQ(target.searches.size(), 1);
  EXPECT_EQ(target.searches[0].request.job_id, unfinished.id);
  EXPECT_EQ(target.searches[0].request.earlier_driver_count, 0);

  stored::JobRecord fields = parse_fields(*records[0]);
  fields.set_canonical_puzzle("another");
  const auto result = target.call_service<std::size_t>(
      1, &JobService::import_records, std::vector{encode_record(fields, RecordState::kCancelled)});
  EXPECT_THAT(std::get<ServiceError>(result).message, HasSubstr("another puzzle"));
}

TEST(JobServiceTest, SearchesAgainInsteadOfReusingAnInvalidResult) {
  TestCluster cluster(3);
  cluster.solve_job(0, "invalid");
  EXPECT_EQ(cluster.solve_job(0, "invalid").reused_job_id, "");
  EXPECT_EQ(cluster.searches.size(), 2);
}

TEST(JobServiceTest, CompletesAnImportedJobWithAnyDriverAndGeneration) {
  TestCluster cluster(3);
  for (const std::uint32_t generation : {1U, ~0U}) {
    const JobId id{static_cast<std::uint8_t>(generation)};
    stored::JobRecord fields;
    fields.set_id(encode_job_id(id));
    fields.set_generation(generation);
    fields.set_driver_id(99);
    get_value(cluster.call_service<std::size_t>(
        0, &JobService::import_records,
        std::vector{encode_record(fields, RecordState::kSubmitted)}));
    EXPECT_EQ(get_value(cluster.get_job(1, format_job_id(id), 5s)).state, JobState::kComplete);
    EXPECT_EQ(cluster.searches.back().request.earlier_driver_count, 0);
  }
}

TEST(JobServiceTest, EndsAStoredJobWithAnyDriverAndGeneration) {
  TestCluster cluster(3);
  for (const auto& [generation, expected_state] :
       {std::pair(1U, JobState::kComplete), std::pair(~0U, JobState::kFailed)}) {
    const JobId id{static_cast<std::uint8_t>(generation)};
    stored::JobRecord fields;
    fields.set_id(encode_job_id(id));
    fields.set_generation(generation);
    fields.set_driver_id(99);
    get_value(cluster.call_service<std::monostate>(
        0, &JobService::write_records,
        std::vector{encode_record(fields, RecordState::kSubmitted)}));
    EXPECT_EQ(get_value(cluster.get_job(1, format_job_id(id), 5s)).state, expected_state);
  }
}

}  // namespace
}  // namespace neroli
