// Which results are committed, which are reused, and what an import may change.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "jobs/job_record.h"
#include "jobs/outcome_codec.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

using testing::HasSubstr;

stored::JobRecord read_job_fields(TestCluster& cluster, const Job& job) {
  return parse_fields(cluster.get_store(0).read_record(parse_job_id(job.id).value()).value());
}

ServiceResult<std::size_t> import_fields(TestCluster& cluster, NodeId node,
                                         const stored::JobRecord& fields, RecordState state) {
  return cluster.call_service<std::size_t>(node, &JobService::import_records,
                                           std::vector{encode_record(fields, state)});
}

void publish_scripted_solution(TestCluster& cluster, const Job& job) {
  cluster.get_host(0).report_solution(job.id, {{"A", "L"}});
  cluster.simulator.run_for(1s);
}

void quarantine_job(TestCluster& cluster, const Job& job) {
  stored::JobRecord fields = read_job_fields(cluster, job);
  fields.mutable_outcome()->mutable_result()->set_goal_positions(1);
  get_value(cluster.call_service<std::monostate>(
      0, &JobService::write_records, std::vector{encode_record(fields, RecordState::kComplete)}));
}

TEST(ResultReuseTest, InvalidOutcomeFailsItsJobAndInvalidSolutionIsNotShown) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held invalid");
  publish_scripted_solution(cluster, job);
  cluster.get_search(0).complete_search(job.id);
  const Job ended = get_value(cluster.get_job(1, job.id, 5s));
  EXPECT_EQ(ended.state, JobState::kFailed);
  EXPECT_THAT(ended.error, HasSubstr("invalid result (scripted)"));
  EXPECT_FALSE(ended.proven_solution);
}

TEST(ResultReuseTest, ResultThatIsTooLargeFailsItsJob) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held");
  SearchOutcome outcome;
  outcome.result.solution = {{std::string(kMaxOutcomeBytes, 'A'), "L"}};
  cluster.get_host(0).report_solution(job.id, *outcome.result.solution);
  cluster.simulator.run_for(1s);
  cluster.get_host(0).complete_search(job.id, outcome);
  const Job ended = get_value(cluster.get_job(1, job.id, 5s));
  EXPECT_THAT(ended.error, HasSubstr("too large"));
  EXPECT_FALSE(ended.proven_solution);
}

TEST(ResultReuseTest, ReusesNeitherAQuarantinedResultNorItsCopyNorItsSolution) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held");
  publish_scripted_solution(cluster, job);
  cluster.get_search(0).complete_search(job.id);
  cluster.simulator.run_for(1s);
  ASSERT_EQ(cluster.submit_job(1, "held").reused_job_id, job.id);

  quarantine_job(cluster, job);
  cluster.simulator.run_for(3s);
  ASSERT_EQ(cluster.count_holders(job.id, RecordState::kQuarantined), 3);
  for (const JobOptions options : {JobOptions{}, JobOptions{.solution_only = true}}) {
    EXPECT_FALSE(get_value(cluster.submit_jobs(1, {{"", "held", "", options}})).at(0).outcome);
  }
}

TEST(ResultReuseTest, QuarantineReachesTheCopiesOfAResult) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(0, "small");
  const JobSubmission repeated{"", "small", "key", {}};
  const Job copy = cluster.submit_job(0, "small");
  ASSERT_EQ(copy.reused_job_id, job.id);
  ASSERT_EQ(get_value(cluster.submit_jobs(0, {repeated})).at(0).reused_job_id, job.id);
  quarantine_job(cluster, job);
  cluster.simulator.run_for(3s);
  EXPECT_THAT(get_value(cluster.get_job(1, copy.id)).error, HasSubstr("quarantined job " + job.id));
  EXPECT_GE(cluster.count_holders(copy.id, RecordState::kQuarantined), 2);
  EXPECT_EQ(get_value(cluster.submit_jobs(0, {repeated})).at(0).state, JobState::kFailed);
}

TEST(ResultReuseTest, NodeThatHasMissedAQuarantineDoesNotReuseTheResult) {
  for (const JobOptions options : {JobOptions{}, JobOptions{.solution_only = true}}) {
    TestCluster cluster(3);
    const Job job = cluster.submit_job(0, "held");
    publish_scripted_solution(cluster, job);
    cluster.get_search(0).complete_search(job.id);
    cluster.simulator.run_for(1s);
    ASSERT_TRUE(get_value(cluster.get_job(2, job.id)).outcome);
    cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
    quarantine_job(cluster, job);
    cluster.simulator.get_network().heal_links();
    ASSERT_EQ(cluster.get_stored_state(2, job.id), RecordState::kComplete);
    EXPECT_FALSE(get_value(cluster.submit_jobs(2, {{"", "held", "", options}})).at(0).has_ended());
  }
}

TEST(ResultReuseTest, ResultOfAnEarlierReleaseThatArrivesLateQuarantinesNoJob) {
  TestCluster cluster(3);
  const Job searched = cluster.solve_job(0, "small");
  for (const Job& job : {searched, cluster.submit_job(0, "small")}) {
    stored::JobRecord fields = read_job_fields(cluster, job);
    fields.clear_is_reusable();
    fields.set_generation(3);
    fields.mutable_outcome()->mutable_result()->set_goal_positions(1);
    get_value(cluster.call_service<std::monostate>(
        1, &JobService::write_records, std::vector{encode_record(fields, RecordState::kComplete)}));
    cluster.simulator.run_for(3s);
    const Job final_job = get_value(cluster.get_job(2, job.id));
    ASSERT_EQ(final_job.state, JobState::kComplete);
    EXPECT_EQ(final_job.outcome->result, compute_scripted_result("small"));
  }
}

TEST(ResultReuseTest, FalseResultThatIsImportedAsTheSearchEndsIsNeverShown) {
  for (std::uint64_t seed = 1; seed <= 70; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster(3, seed);
    const Job job = cluster.submit_job(0, "held");
    cluster.simulator.run_for(100ms);
    stored::JobRecord fields = read_job_fields(cluster, job);
    fields.set_generation(seed % 3);
    fields.mutable_outcome()->mutable_result()->set_reachable_positions(1);
    const bool is_driver_cut_off = seed > 60;
    cluster.simulator.schedule_action((is_driver_cut_off ? 0 : seed * seed) * 1us, [&] {
      if (cluster.get_search(0).get_progress(job.id)) cluster.get_search(0).complete_search(job.id);
    });
    // This delays the searched result until after the first read.
    if (is_driver_cut_off) cluster.simulator.get_network().partition_nodes({0}, LinkState::kReset);
    EXPECT_EQ(get_error(import_fields(cluster, 1, fields, RecordState::kComplete)),
              ServiceErrorCode::kInvalidArgument);
    const Job first_read = get_value(cluster.get_job(1, job.id));
    cluster.simulator.get_network().heal_links();
    cluster.simulator.run_for(3s);
    const Job ended = get_value(cluster.get_job(2, job.id));
    ASSERT_EQ(ended.state, JobState::kComplete);
    EXPECT_EQ(ended.outcome->result, compute_scripted_result("held"));
    EXPECT_TRUE(!first_read.outcome || first_read.outcome->result == ended.outcome->result)
        << "the result has changed";
  }
}

TEST(ResultReuseTest, ImportIntoACancelledJobFailsIfItsWriteFindsTheSearchedResult) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held");
  cluster.simulator.run_for(100ms);
  stored::JobRecord fields = read_job_fields(cluster, job);
  stored::JobRecord searched_fields = fields;
  encode_result(compute_scripted_result("held"),
                *searched_fields.mutable_outcome()->mutable_result());
  searched_fields.set_generation(kSearchedGenerationBit);
  searched_fields.set_error("marker");
  fields.mutable_outcome()->mutable_result()->set_reachable_positions(1);
  ASSERT_EQ(get_value(cluster.cancel_job(1, job.id)).state, JobState::kCancelled);
  cluster.simulator.run_for(100ms);

  // The import's read and check find the cancellation. Its write needs a node that has the result.
  auto& network = cluster.simulator.get_network();
  network.set_message_hook([](const simulation::Message& message) {
    const bool is_dropped =
        message.receiver == 1 && message.payload.find("marker") != std::string::npos;
    return simulation::MessageAction{.copy_count = is_dropped ? 0U : 1U};
  });
  std::optional<ServiceResult<std::size_t>> reply;
  cluster.get_service(1).import_records({encode_record(fields, RecordState::kComplete)},
                                        [&](const auto& value) { reply = value; });
  const JobId claim_id = compute_result_claim_id(parse_job_id(job.id).value());
  const auto has_claim = [&](NodeId node) { return cluster.get_store(node).read_record(claim_id); };
  ASSERT_TRUE(cluster.simulator.run_until([&] { return has_claim(0) && has_claim(2); }, 1s));
  for (const NodeId node : {0, 2}) cluster.set_store_hung(node, true);
  cluster.get_service(0).write_records({encode_record(searched_fields, RecordState::kComplete)},
                                       [](const auto&) {});
  cluster.simulator.run_for(100ms);
  EXPECT_EQ(cluster.get_stored_state(1, job.id), RecordState::kComplete) << "the write has begun";
  network.set_message_hook(nullptr);
  for (const NodeId node : {0, 2}) cluster.set_store_hung(node, false);
  ASSERT_TRUE(cluster.wait_until([&] { return reply.has_value(); }, 10s));
  const ServiceResult<std::size_t>& result = *reply;
  ASSERT_EQ(get_error(result), ServiceErrorCode::kInvalidArgument);
  EXPECT_THAT(std::get<ServiceError>(result).message, HasSubstr("another result"));
  EXPECT_EQ(get_value(cluster.get_job(1, job.id)).outcome.value().result,
            compute_scripted_result("held"));
}

TEST(ResultReuseTest, ResultThatIsImportedIntoACancelledJobNeverChanges) {
  for (const std::string_view fault : {"partition", "crash", "store"}) {
    SCOPED_TRACE(fault);
    TestCluster cluster(3);
    const Job job = cluster.submit_job(0, "held");
    cluster.simulator.run_for(100ms);
    stored::JobRecord fields = read_job_fields(cluster, job);
    fields.mutable_outcome()->mutable_result()->set_reachable_positions(1);
    cluster.simulator.get_network().partition_nodes({0}, LinkState::kReset);
    cluster.get_store(0).set_faulty(fault == "store");
    cluster.get_search(0).complete_search(job.id);
    ASSERT_EQ(get_value(cluster.cancel_job(1, job.id)).state, JobState::kCancelled);
    if (fault == "crash") cluster.simulator.crash_node(0);
    const auto result = import_fields(cluster, 1, fields, RecordState::kComplete);
    ASSERT_EQ(get_error(result), ServiceErrorCode::kInvalidArgument);
    EXPECT_THAT(std::get<ServiceError>(result).message, HasSubstr("node 0"));
    EXPECT_FALSE(get_value(cluster.get_job(2, job.id)).outcome);
    if (fault == "crash") cluster.simulator.start_node(0);
    cluster.get_store(0).set_faulty(false);
    cluster.simulator.get_network().heal_links();
    cluster.simulator.run_for(3s);
    const Job ended = get_value(cluster.get_job(2, job.id));
    ASSERT_EQ(ended.state, JobState::kComplete) << "a false result must not quarantine the job";
    EXPECT_EQ(ended.outcome->result, compute_scripted_result("held"));
  }
}

// The driver's links return at any time before or during the import.
TEST(ResultReuseTest, ImportIntoACancelledJobSucceedsOnlyIfNoSearchedResultFollows) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster(3, seed);
    const Job job = cluster.submit_job(0, "held");
    cluster.simulator.run_for(100ms);
    stored::JobRecord fields = read_job_fields(cluster, job);
    fields.mutable_outcome()->mutable_result()->set_reachable_positions(1);
    cluster.simulator.get_network().partition_nodes({0}, LinkState::kReset);
    const bool is_searched = seed % 3 != 0;
    if (is_searched) cluster.get_search(0).complete_search(job.id);
    get_value(cluster.cancel_job(1, job.id));
    if (seed % 3 == 2) cluster.simulator.restart_node(0);
    cluster.simulator.get_network().heal_links();
    cluster.simulator.run_for(is_searched ? seed * seed * 100us : 5s);
    EXPECT_EQ(get_error(import_fields(cluster, 1, fields, RecordState::kComplete)).has_value(),
              is_searched);
    const Job first_read = get_value(cluster.get_job(2, job.id));
    cluster.simulator.run_for(10s);
    const PuzzleResult result = get_value(cluster.get_job(2, job.id)).outcome.value().result;
    EXPECT_TRUE(!first_read.outcome || first_read.outcome->result == result);
  }
}

// Returns a solution record of `job` whose solution differs from the scripted one.
stored::JobRecord create_false_solution(const Job& job) {
  const JobId id = parse_job_id(job.id).value();
  stored::JobRecord fields;
  fields.set_id(encode_job_id(compute_solution_record_id(id)));
  fields.set_solved_job_id(encode_job_id(id));
  fields.set_canonical_puzzle(job.canonical_puzzle);
  fields.set_solution_only(true);
  PuzzleResult result;
  result.solution = std::vector<Move>{{"A", "R"}};
  encode_result(result, *fields.mutable_outcome()->mutable_result());
  return fields;
}

TEST(ResultReuseTest, JobOfThisClusterShowsNoImportedSolution) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held");
  stored::JobRecord fields = create_false_solution(job);
  fields.set_canonical_puzzle("small");
  EXPECT_THAT(
      std::get<ServiceError>(import_fields(cluster, 1, fields, RecordState::kComplete)).message,
      HasSubstr("another puzzle"));
  get_value(import_fields(cluster, 1, create_false_solution(job), RecordState::kComplete));
  EXPECT_FALSE(get_value(cluster.get_job(2, job.id)).proven_solution);
  get_value(import_fields(cluster, 1, read_job_fields(cluster, job), RecordState::kFailed));
  const Job failed = get_value(cluster.get_job(2, job.id));
  EXPECT_EQ(failed.state, JobState::kFailed);
  EXPECT_FALSE(failed.proven_solution);
}

// Imports a false solution of `puzzle`, and then its job in `state` with the puzzle "held".
Job import_job_after_false_solution(TestCluster& cluster, const std::string& puzzle,
                                    RecordState state = RecordState::kSubmitted) {
  TestCluster source(1, 2);
  const Job job = source.submit_job(0, "held");
  stored::JobRecord fields = create_false_solution(job);
  fields.set_canonical_puzzle(puzzle);
  get_value(import_fields(cluster, 0, fields, RecordState::kComplete));
  fields = read_job_fields(source, job);
  fields.set_is_imported(true);  // An edited backup can have any field.
  get_value(import_fields(cluster, 0, fields, state));
  if (state == RecordState::kSubmitted) cluster.wait_for_search_count(1);
  return get_value(cluster.get_job(0, job.id));
}

TEST(ResultReuseTest, ImportedJobShowsNoSolutionOfAnotherPuzzle) {
  TestCluster cluster(1);
  EXPECT_FALSE(
      import_job_after_false_solution(cluster, "small", RecordState::kFailed).proven_solution);
}

TEST(ResultReuseTest, SolutionOfAnImportedUnfinishedJobNeverChanges) {
  TestCluster cluster(3);
  const Job job = import_job_after_false_solution(cluster, "held");
  EXPECT_FALSE(job.proven_solution);
  cluster.simulator.run_for(100ms);
  EXPECT_FALSE(get_value(cluster.get_job(2, job.id)).proven_solution);
  // Node 2 misses the searched solution, and holds the imported one as committed.
  cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
  cluster.get_host(0).report_solution(job.id, {{"A", "L"}});
  cluster.simulator.run_for(100ms);
  cluster.simulator.get_network().heal_links();
  for (const NodeId node : {0, 2}) {
    EXPECT_EQ(get_value(cluster.get_job(node, job.id)).proven_solution,
              (std::vector<Move>{{"A", "L"}}));
  }
}

TEST(ResultReuseTest, ExportHasTheImportedSolutionThatAJobDoesNotShow) {
  TestCluster cluster(1);
  const Job job = import_job_after_false_solution(cluster, "held");
  EXPECT_FALSE(get_value(cluster.cancel_job(0, job.id)).proven_solution);
  const RecordPage page =
      get_value(cluster.call_service<RecordPage>(0, &JobService::export_records, "", SIZE_MAX));
  EXPECT_THAT(page.records, testing::Contains(format_exported_record(*encode_record(
                                create_false_solution(job), RecordState::kComplete))));
}

TEST(ResultReuseTest, JobThatIsImportedAsEndedKeepsItsSolution) {
  TestCluster cluster(1);
  const Job job = import_job_after_false_solution(cluster, "held", RecordState::kFailed);
  ASSERT_TRUE(job.proven_solution);
  get_value(import_fields(cluster, 0, read_job_fields(cluster, job), RecordState::kCancelled));
  EXPECT_EQ(get_value(cluster.get_job(0, job.id)).proven_solution, job.proven_solution);
}

// Such a record is neither reusable nor marked as imported.
TEST(ResultReuseTest, SolutionThatAnEarlierReleaseHasStoredStaysProven) {
  TestCluster cluster(1);
  const Job job = cluster.submit_job(0, "held");
  const stored::JobRecord fields = create_false_solution(job);
  get_value(cluster.call_service<std::monostate>(
      0, &JobService::write_records, std::vector{encode_record(fields, RecordState::kComplete)}));
  get_value(import_fields(cluster, 0, fields, RecordState::kComplete));
  EXPECT_TRUE(get_value(cluster.get_job(0, job.id)).proven_solution);
}

TEST(ResultReuseTest, ImportedQuarantineDoesNotReplaceASearchedSolution) {
  TestCluster cluster(1);
  const Job job = cluster.submit_job(0, "held");
  get_value(import_fields(cluster, 0, create_false_solution(job), RecordState::kQuarantined));
  publish_scripted_solution(cluster, job);
  EXPECT_TRUE(get_value(cluster.get_job(0, job.id)).proven_solution);
}

TEST(ResultReuseTest, OnlyTheFirstOfConsecutiveImportsWaitsForAnUnreadyNode) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held");
  cluster.get_store(2).set_faulty(true);
  get_value(cluster.cancel_job(0, job.id));
  cluster.simulator.run_for(5s);
  stored::JobRecord fields = read_job_fields(cluster, job);
  fields.mutable_outcome()->mutable_result()->set_reachable_positions(1);
  const auto is_refused = [&] {
    return get_error(import_fields(cluster, 1, fields, RecordState::kComplete)).has_value();
  };
  ASSERT_TRUE(is_refused());
  for (int request_index = 0; request_index < 10; ++request_index) {
    const Duration start_time = cluster.simulator.get_time();
    EXPECT_TRUE(is_refused());
    EXPECT_LT(cluster.simulator.get_time() - start_time, 100ms);
    cluster.simulator.run_for(1s);
  }
  cluster.simulator.run_for(3s);
  cluster.get_store(2).set_faulty(false);
  ASSERT_FALSE(cluster.get_service(1).get_cluster_status().nodes[2].is_ready);
  EXPECT_FALSE(is_refused()) << "a later import waits for node 2 again";
}

TEST(ResultReuseTest, SolutionThatIsImportedIntoACancelledJobNeverChanges) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held");
  cluster.simulator.get_network().partition_nodes({0}, LinkState::kReset);
  cluster.get_host(0).report_solution(job.id, {{"A", "L"}});
  get_value(cluster.cancel_job(1, job.id));
  get_value(import_fields(cluster, 1, create_false_solution(job), RecordState::kComplete));
  EXPECT_FALSE(get_value(cluster.get_job(2, job.id)).proven_solution);
  cluster.simulator.get_network().heal_links();
  cluster.simulator.run_for(3s);
  EXPECT_EQ(get_value(cluster.get_job(2, job.id)).proven_solution, (std::vector<Move>{{"A", "L"}}));
}

TEST(ResultReuseTest, ReusesAResultWithMoreFieldsWithoutThem) {
  TestCluster cluster(1);
  const JobOptions options{.find_hardest_start = true, .analyze = true};
  const Job source = get_value(cluster.submit_jobs(0, {{"", "held", "", options}})).at(0);
  cluster.get_host(0).complete_search(source.id, {compute_scripted_result("held"),
                                                  HardestStart{},
                                                  {},
                                                  PuzzleAnalysis{0, {}, OptimalSolutions{}}});
  cluster.simulator.run_for(1s);
  const Job job = get_value(cluster.submit_jobs(0, {{"", "held", "", {.analyze = true}}})).at(0);
  EXPECT_EQ(job.reused_job_id, source.id);
  EXPECT_TRUE(job.outcome.value().analysis);
  EXPECT_FALSE(job.outcome->hardest_start);
  EXPECT_FALSE(cluster.submit_job(0, "held").outcome.value().analysis);
}

TEST(ResultReuseTest, ReusesAnAnalysisWithoutASolutionCountOnlyForOtherFields) {
  TestCluster cluster(1);
  const JobSubmission submission{"", "held", "", {.analyze = true}};
  const Job source = get_value(cluster.submit_jobs(0, {submission})).at(0);
  cluster.get_host(0).complete_search(
      source.id, {compute_scripted_result("held"), {}, {}, PuzzleAnalysis{7, {}}});
  cluster.simulator.run_for(1s);
  EXPECT_EQ(get_value(cluster.get_job(0, source.id)).outcome.value().analysis,
            (PuzzleAnalysis{7, {}}));
  EXPECT_EQ(cluster.submit_job(0, "held").reused_job_id, source.id);
  const Job searched = get_value(cluster.submit_jobs(0, {submission})).at(0);
  EXPECT_EQ(searched.reused_job_id, "");
  cluster.get_host(0).complete_search(
      searched.id,
      {compute_scripted_result("held"), {}, {}, PuzzleAnalysis{7, {}, OptimalSolutions{}}});
  cluster.simulator.run_for(1s);
  EXPECT_EQ(get_value(cluster.submit_jobs(0, {submission})).at(0).reused_job_id, searched.id);
}

TEST(ResultReuseTest, ReusesItsOwnSearchButNoImportedResult) {
  TestCluster source(1);
  const Job imported = source.solve_job(0, "small");
  const stored::JobRecord fields = read_job_fields(source, imported);
  ASSERT_TRUE(fields.is_reusable());

  TestCluster cluster(1, 2);
  get_value(import_fields(cluster, 0, fields, RecordState::kComplete));
  EXPECT_EQ(get_value(cluster.get_job(0, imported.id)).state, JobState::kComplete);
  const Job searched = cluster.solve_job(0, "small");
  EXPECT_EQ(searched.reused_job_id, "");
  EXPECT_EQ(cluster.submit_job(0, "small").reused_job_id, searched.id);
}

TEST(ResultReuseTest, ReusesNoImportedSolutionAndNoResultThatCompletesAJob) {
  TestCluster source(1);
  const Job job = source.submit_job(0, "held");
  const stored::JobRecord submitted_fields = read_job_fields(source, job);
  publish_scripted_solution(source, job);
  source.get_search(0).complete_search(job.id);
  source.simulator.run_for(1s);
  const JobId solution_id = compute_solution_record_id(parse_job_id(job.id).value());
  const stored::JobRecord solution_fields =
      parse_fields(source.get_store(0).read_record(solution_id).value());

  for (const stored::JobRecord& fields : {read_job_fields(source, job), solution_fields}) {
    ASSERT_TRUE(fields.is_reusable());
    TestCluster cluster(1, 2);
    get_value(import_fields(cluster, 0, submitted_fields, RecordState::kCancelled));
    get_value(import_fields(cluster, 0, fields, RecordState::kComplete));
    const JobSubmission submission{"", "held", "", {.solution_only = true}};
    EXPECT_FALSE(get_value(cluster.submit_jobs(0, {submission})).at(0).outcome);
  }
}

TEST(ResultReuseTest, ImportRefusesAnotherPuzzleOrOtherOptionsUnderTheIdOfAJob) {
  TestCluster cluster(1);
  const Job job = cluster.submit_job(0, "held");
  std::vector<stored::JobRecord> other_jobs(2, read_job_fields(cluster, job));
  other_jobs[0].set_canonical_puzzle("small");
  other_jobs[1].set_max_positions(1);
  for (const stored::JobRecord& fields : other_jobs) {
    EXPECT_THAT(
        std::get<ServiceError>(import_fields(cluster, 0, fields, RecordState::kCancelled)).message,
        HasSubstr("another puzzle or options"));
  }
}

TEST(ResultReuseTest, ImportChangesNoCompleteJobEvenThroughANodeThatLacksIt) {
  for (const RecordState state : {RecordState::kComplete, RecordState::kQuarantined}) {
    TestCluster cluster(3);
    cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
    const Job job = cluster.solve_job(0, "small");
    const stored::JobRecord original = read_job_fields(cluster, job);
    cluster.simulator.run_for(50ms);
    cluster.simulator.get_network().heal_links();
    cluster.simulator.run_for(50ms);
    ASSERT_EQ(cluster.get_stored_state(2, job.id), RecordState::kAbsent);

    stored::JobRecord fields = original;
    fields.mutable_outcome()->mutable_result()->set_goal_positions(1);
    EXPECT_THAT(std::get<ServiceError>(import_fields(cluster, 2, fields, state)).message,
                HasSubstr("another result"));
    fields = original;
    fields.set_generation(5);
    fields.set_submitted_at_us(1);
    EXPECT_EQ(get_value(import_fields(cluster, 2, fields, RecordState::kComplete)), 1);
    cluster.simulator.run_for(3s);
    EXPECT_EQ(read_job_fields(cluster, job).SerializeAsString(), original.SerializeAsString());
  }
}

TEST(ResultReuseTest, ImportChangesNoJobThatAConcurrentSubmissionHasShown) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    TestCluster cluster(3, seed);
    const JobSubmission submission{"", "small", "key", {}};
    stored::JobRecord fields;
    fields.set_id(encode_job_id(compute_job_id(submission)));
    fields.set_canonical_puzzle(submission.canonical_puzzle);
    fields.mutable_outcome()->mutable_result()->set_reachable_positions(1);
    cluster.simulator.schedule_action(seed * seed * 3us, [&] {
      cluster.get_service(1).import_records({encode_record(fields, RecordState::kComplete)},
                                            [](const auto&) {});
    });
    const Job accepted = get_value(cluster.submit_jobs(0, {submission})).at(0);
    cluster.simulator.run_for(5s);
    const Job job = get_value(cluster.get_job(2, accepted.id));
    EXPECT_EQ(job.state, JobState::kComplete) << "seed=" << seed;
    EXPECT_EQ(job.submitted_at, accepted.submitted_at) << "seed=" << seed;
  }
}

TEST(ResultReuseTest, RefusedResultIsImportedAfterTheRepeatedSubmissionIsCancelled) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held");
  stored::JobRecord fields = read_job_fields(cluster, job);
  fields.set_submitted_at_us(1);
  fields.set_tag("another");
  fields.set_priority(static_cast<int>(JobPriority::kHigh));
  fields.mutable_outcome()->mutable_result()->set_reachable_positions(1);
  EXPECT_TRUE(std::holds_alternative<ServiceError>(
      import_fields(cluster, 1, fields, RecordState::kComplete)));
  get_value(cluster.cancel_job(0, job.id));
  EXPECT_EQ(get_value(import_fields(cluster, 1, fields, RecordState::kComplete)), 1);
  const Job complete = get_value(cluster.get_job(2, job.id));
  EXPECT_EQ(complete.state, JobState::kComplete);
  EXPECT_EQ(complete.submitted_at, job.submitted_at);
  EXPECT_EQ(complete.tag, job.tag);
  EXPECT_EQ(complete.priority, job.priority);
}

TEST(ResultReuseTest, ImportKeepsTheSubmissionAndTheProvenSolutionOfACancelledJob) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held");
  publish_scripted_solution(cluster, job);
  stored::JobRecord fields = read_job_fields(cluster, job);
  fields.set_generation(5);
  fields.set_submitted_at_us(1);
  fields.set_name("another");
  get_value(import_fields(cluster, 1, fields, RecordState::kSubmitted));
  EXPECT_EQ(read_job_fields(cluster, job).generation(), 0);

  fields.mutable_outcome();
  EXPECT_THAT(
      std::get<ServiceError>(import_fields(cluster, 1, fields, RecordState::kComplete)).message,
      HasSubstr(job.id + " is unfinished"));
  EXPECT_FALSE(get_value(cluster.get_job(2, job.id)).has_ended()) << "another submission's result";

  get_value(cluster.cancel_job(0, job.id));
  stored::Result& result = *fields.mutable_outcome()->mutable_result();
  stored::Solution solution;
  stored::Move& move = *solution.add_moves();
  move.set_piece("A");
  move.set_path("R");
  result.set_solution(solution.SerializeAsString());
  EXPECT_THAT(
      std::get<ServiceError>(import_fields(cluster, 1, fields, RecordState::kComplete)).message,
      HasSubstr("another proven solution"));
  move.set_path("L");
  result.set_solution(solution.SerializeAsString());
  get_value(import_fields(cluster, 1, fields, RecordState::kComplete));
  const Job complete = get_value(cluster.get_job(2, job.id));
  EXPECT_EQ(complete.state, JobState::kComplete);
  EXPECT_EQ(complete.submitted_at, job.submitted_at);
  EXPECT_EQ(complete.name, job.name);
}

}  // namespace
}  // namespace neroli
