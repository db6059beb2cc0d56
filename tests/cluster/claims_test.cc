// A record that only a minority has stored changes no job that the cluster has shown since.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "base/probe.h"
#include "cluster/replication/store_operations.h"
#include "jobs/outcome_codec.h"
#include "jobs/tombstone.h"
#include "tests/cluster/message_faults.h"

namespace neroli {
namespace {

constexpr std::array kEndedStates{RecordState::kFailed, RecordState::kCancelled,
                                  RecordState::kComplete, RecordState::kDeleted};

class ClaimsTest : public testing::Test {
 protected:
  // Returns a record of the job from another submission, as a backup or an earlier release has it.
  [[nodiscard]] Record create_other_record(RecordState state,
                                           std::uint64_t position_count = 1) const {
    stored::JobRecord fields;
    fields.set_id(encode_job_id(id_));
    fields.set_submitted_at_us(1);
    if (state == RecordState::kDeleted) return encode_record(fields, state);
    fields.set_name("other");
    fields.set_canonical_puzzle(submission_.canonical_puzzle);
    if (state == RecordState::kComplete)
      fields.mutable_outcome()->mutable_result()->set_reachable_positions(position_count);
    return encode_record(fields, state);
  }

  ServiceResult<std::size_t> import_record(NodeId node, const Record& record) {
    return cluster_->call_service<std::size_t>(node, &JobService::import_records,
                                               std::vector{record});
  }

  Job read_job(NodeId node) {
    return get_value(cluster_->call_service<std::vector<std::optional<Job>>>(
                         node, &JobService::get_jobs, std::vector{format_job_id(id_)}, Duration{}))
        .at(0)
        .value();
  }

  void cut_off_node_0() {
    cluster_->simulator.get_network().partition_nodes({0}, LinkState::kReset);
    cluster_->simulator.get_network().set_message_hook(nullptr);
  }

  // Ends the partition, and expects every node to show the job as `shown` afterward.
  void expect_unchanged_job(const Job& shown) {
    cluster_->simulator.get_network().heal_links();
    cluster_->simulator.run_for(20s);
    const auto describe_job = [](const Job& job) {
      return std::tuple(job.is_deleted, job.has_ended() ? job.state : JobState::kQueued, job.name,
                        job.tag, job.priority, job.submitted_at.time_since_epoch().count());
    };
    for (const NodeId node : {0, 1, 2})
      EXPECT_EQ(describe_job(read_job(node)), describe_job(shown));
  }

  // Gives the stopped node `record`, as the last write of an earlier release.
  void store_earlier_record(NodeId node, const Record& record) {
    const StoreContents contents = load_store(cluster_->get_store(node));
    StoreUpdate update;
    update.marked_digests = {contents.index.get_root_digest(),
                             contents.state.boot_table.compute_digest()};
    update.merges[id_] = {record, {}};
    if (is_tombstone(record))
      update.merges[compute_solution_record_id(id_)] = {create_paired_tombstone(*record), {}};
    apply_update(cluster_->get_store(node), update);
  }

  std::optional<TestCluster> cluster_{std::in_place, 3};
  JobSubmission submission_{"name", "held", "key", {}};
  const JobId id_ = compute_job_id(submission_);
};

TEST_F(ClaimsTest, UncontendedClaimTakesOneWriteOnAnyNode) {
  get_value(cluster_->submit_jobs(0, {{"", "held first", "commits the term", {}}}));
  cluster_->simulator.run_for(100ms);
  const auto probe_count = get_probe_counts()["claim_promises_confirmed_separately"];
  get_value(cluster_->submit_jobs(1, {submission_}));
  EXPECT_EQ(cluster_->get_service(1).get_metrics().replication_rounds, 4) << "also the job's write";
  EXPECT_EQ(get_probe_counts()["claim_promises_confirmed_separately"], probe_count);
}

// Node 1 has the claim record without the promise, and node 2 the promise without the record. If
// node 2 confirmed, a later ballot of nodes that report no record could omit its read.
TEST_F(ClaimsTest, NodeWithoutTheClaimRecordConfirmsNoPromise) {
  // These bytes of a PromiseRequest are the ID, with or without is_confirmation before it.
  const std::string promise = "\x1a\x20" + encode_job_id(id_);
  const std::string confirmation = "\x10\x01" + promise;
  cluster_->simulator.get_network().set_message_hook([&](const simulation::Message& message) {
    const bool is_promise = message.payload.find(promise) != std::string::npos &&
                            message.payload.find(confirmation) == std::string::npos;
    const bool is_dropped = (message.receiver == 1 && is_promise) ||
                            (message.receiver == 2 && has_claim_record(message, id_));
    return simulation::MessageAction{is_dropped ? 0U : 1U};
  });
  const auto probe_count = get_probe_counts()["claim_promises_confirmed_separately"];
  EXPECT_EQ(get_error(cluster_->submit_jobs(0, {submission_})), ServiceErrorCode::kUnavailable);
  EXPECT_GT(get_probe_counts()["claim_promises_confirmed_separately"], probe_count);
  EXPECT_TRUE(cluster_->searches.empty());
}

TEST_F(ClaimsTest, RefusedImportEndsNoAcceptedJob) {
  for (const RecordState state : kEndedStates) {
    for (const bool is_claim_lost : {false, true}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(state) << " " << is_claim_lost);
      cluster_.emplace(3);
      drop_records(*cluster_, {id_}, {.includes_claims = is_claim_lost});
      ASSERT_EQ(get_error(import_record(0, create_other_record(state))),
                ServiceErrorCode::kUnavailable);
      cut_off_node_0();
      const Job shown = get_value(cluster_->submit_jobs(1, {submission_})).at(0);
      EXPECT_EQ(shown.has_ended(), !is_claim_lost);
      expect_unchanged_job(shown);
    }
  }
}

TEST_F(ClaimsTest, RefusedSubmissionRenamesNoAcceptedJob) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    cluster_.emplace(3, seed);
    JobSubmission refused = submission_;
    refused.name = "draft";
    refused.tag = "trial";
    refused.priority = JobPriority::kLow;
    drop_records(*cluster_, {id_}, {.includes_claims = seed % 4 == 0});
    ASSERT_EQ(get_error(cluster_->submit_jobs(0, {refused})), ServiceErrorCode::kUnavailable);
    cut_off_node_0();
    expect_unchanged_job(get_value(cluster_->submit_jobs(1, {submission_})).at(0));
  }
}

TEST_F(ClaimsTest, SearchOfARefusedSubmissionFailsNoAcceptedJob) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    cluster_.emplace(3, seed);
    drop_records(*cluster_, {id_});
    ASSERT_EQ(get_error(cluster_->submit_jobs(0, {submission_})), ServiceErrorCode::kUnavailable);
    cut_off_node_0();
    cluster_->get_host(0).fail_search(format_job_id(id_), "max_seconds", {});
    expect_unchanged_job(get_value(cluster_->submit_jobs(1, {submission_})).at(0));
  }
}

TEST_F(ClaimsTest, RecordOfAnEarlierReleaseChangesNoLaterJob) {
  for (const RecordState state : kEndedStates) {
    SCOPED_TRACE(static_cast<int>(state));
    cluster_.emplace(3);
    cluster_->simulator.crash_node(0);
    store_earlier_record(0, create_other_record(state));
    const Job shown = get_value(cluster_->submit_jobs(1, {submission_})).at(0);
    cluster_->simulator.start_node(0);
    expect_unchanged_job(shown);
    ASSERT_EQ(cluster_->get_service(0).get_metrics().unfinished_job_count, 1);

    const auto page =
        get_value(cluster_->call_service<RecordPage>(0, &JobService::export_records, "", SIZE_MAX));
    ASSERT_EQ(page.records.size(), 1);
    const Deletion deletion = get_value(cluster_->call_service<Deletion>(
        0, &JobService::delete_jobs, std::vector<std::string>{}, SIZE_MAX));
    EXPECT_THAT(deletion.unconfirmed_node_ids, testing::IsEmpty());
    cluster_->get_host(1).report_solution(shown.id, {{"A", "L"}});
    cluster_->simulator.run_for(1s);
    EXPECT_TRUE(read_job(0).proven_solution);
  }
}

TEST_F(ClaimsTest, RecordOfAnEarlierReleaseReturnsAfterTheLossOfAMajority) {
  for (const RecordState state : kEndedStates) {
    for (const bool is_imported : {false, true}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(state) << " " << is_imported);
      cluster_.emplace(3);
      for (const NodeId node : {0, 1, 2}) cluster_->simulator.crash_node(node);
      store_earlier_record(2, create_other_record(state));
      cluster_->may_bootstrap = false;
      for (const NodeId node : {0, 1}) {
        cluster_->get_store(node) = {};
        cluster_->simulator.start_node(node);
      }
      cluster_->simulator.run_for(5s);
      for (const NodeId node : {0, 1})
        cluster_->get_service(node).recover_without_nodes({2}, /*may_bootstrap=*/true);
      cluster_->simulator.run_for(5s);
      if (is_imported) {
        get_value(import_record(0, create_other_record(RecordState::kFailed)));
      } else {
        get_value(cluster_->submit_jobs(0, {submission_}));
      }
      cluster_->simulator.start_node(2);
      cluster_->simulator.run_for(10s);
      expect_unchanged_job(convert_to_job(*create_other_record(state)));
    }
  }
}

// A known issue; journal/claims.md shows why no order of the records avoids it.
TEST_F(ClaimsTest, ShownRecordOfAnEarlierReleaseOutlastsARefusedSubmission) {
  cluster_->simulator.crash_node(2);
  store_earlier_record(2, create_other_record(RecordState::kCancelled));
  drop_records(*cluster_, {id_});
  ASSERT_EQ(get_error(cluster_->submit_jobs(0, {submission_})), ServiceErrorCode::kUnavailable);
  cluster_->simulator.crash_node(0);
  cluster_->simulator.get_network().set_message_hook(nullptr);
  cluster_->simulator.start_node(2);
  cluster_->wait_until_healthy();
  ASSERT_EQ(read_job(1).name, "other");
  cluster_->simulator.start_node(0);
  cluster_->simulator.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_job(1).name, "other"), "other");
}

TEST_F(ClaimsTest, JobOfAnEarlierReleaseCanBeCancelledAndDeleted) {
  get_value(cluster_->call_service<std::monostate>(
      0, &JobService::write_records, std::vector{create_other_record(RecordState::kSubmitted)}));
  EXPECT_EQ(get_value(cluster_->submit_jobs(1, {submission_})).at(0).name, "other");
  EXPECT_EQ(get_value(cluster_->cancel_job(2, format_job_id(id_))).state, JobState::kCancelled);
  get_value(cluster_->call_service<Deletion>(0, &JobService::delete_jobs,
                                             std::vector{format_job_id(id_)}, SIZE_MAX));
  EXPECT_TRUE(read_job(1).is_deleted);
}

TEST_F(ClaimsTest, ConcurrentImportsOfDifferentResultsQuarantineNoJob) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    cluster_.emplace(3, seed);
    if (seed % 2 == 0) get_value(import_record(0, create_other_record(RecordState::kCancelled)));
    cluster_->simulator.run_for(100ms);
    std::vector<std::uint64_t> confirmed_counts;
    for (const NodeId node : {1, 2}) {
      cluster_->get_service(node).import_records(
          {create_other_record(RecordState::kComplete, /*position_count=*/node)},
          [&confirmed_counts, node](const auto& result) {
            if (!get_error(result)) confirmed_counts.push_back(node);
          });
      cluster_->simulator.run_for(seed * 20us);
    }
    cluster_->simulator.run_for(10s);
    const Job job = read_job(0);
    ASSERT_EQ(job.state, JobState::kComplete) << job.error;
    EXPECT_THAT(confirmed_counts, testing::ElementsAre(job.outcome->result.reachable_positions));
  }
}

TEST_F(ClaimsTest, ImportThatLosesTheClaimOfAResultAddsNoOtherJob) {
  get_value(import_record(0, create_other_record(RecordState::kCancelled)));
  cluster_->simulator.run_for(100ms);
  drop_records(*cluster_, {id_}, {.spares_sender = false});
  ASSERT_EQ(get_error(import_record(0, create_other_record(RecordState::kComplete))),
            ServiceErrorCode::kUnavailable);
  cluster_->simulator.get_network().set_message_hook(nullptr);
  stored::JobRecord fields;
  fields.set_id(std::string(sizeof(JobId), 'i'));
  const std::vector records{encode_record(fields, RecordState::kCancelled),
                            create_other_record(RecordState::kComplete, /*position_count=*/2)};
  EXPECT_EQ(get_error(cluster_->call_service<std::size_t>(1, &JobService::import_records, records)),
            ServiceErrorCode::kInvalidArgument);
  cluster_->simulator.run_for(20s);
  EXPECT_EQ(get_error(cluster_->get_job(2, format_job_id(records[0]->id))),
            ServiceErrorCode::kNotFound);
  get_value(import_record(2, create_other_record(RecordState::kComplete)));
}

TEST_F(ClaimsTest, ImportThatASubmissionContradictsIsInvalidOnlyIfItAddsNothing) {
  stored::JobRecord fields;
  fields.set_id(std::string(sizeof(JobId), 'i'));
  const std::vector records{encode_record(fields, RecordState::kDeleted),
                            create_other_record(RecordState::kDeleted)};
  std::set<std::optional<ServiceErrorCode>> errors;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    cluster_.emplace(3, seed);
    cluster_->get_service(1).submit_jobs({submission_}, SIZE_MAX, [](const auto&) {});
    cluster_->simulator.run_for(seed * seed * 20us);
    const auto error =
        get_error(cluster_->call_service<std::size_t>(0, &JobService::import_records, records));
    errors.insert(error);
    cluster_->simulator.run_for(20s);
    if (error != ServiceErrorCode::kInvalidArgument) continue;
    EXPECT_EQ(get_error(cluster_->get_job(2, format_job_id(records[0]->id))),
              ServiceErrorCode::kNotFound)
        << "seed=" << seed;
  }
  EXPECT_THAT(errors, testing::IsSupersetOf(
                          {ServiceErrorCode::kInvalidArgument, ServiceErrorCode::kUnavailable}));
}

TEST_F(ClaimsTest, CoordinatorDoesNotInterruptTheClaimsOfALongImport) {
  std::vector<Record> records;
  for (char index = 1; index <= 28; ++index) {
    stored::JobRecord fields;
    fields.set_id(std::string(sizeof(JobId), index));
    fields.set_canonical_puzzle(std::string(std::size_t{1} << 20, 'p'));
    records.push_back(encode_record(fields, RecordState::kCancelled));
  }
  cluster_->simulator.get_network().set_message_hook([](const simulation::Message& message) {
    return simulation::MessageAction{.extra_delay = std::ssize(message.payload) * 900ns};
  });
  EXPECT_EQ(get_value(cluster_->call_service<std::size_t>(1, &JobService::import_records, records)),
            records.size());
}

TEST_F(ClaimsTest, RefusedImportOfASolutionHidesNoConfirmedOne) {
  get_value(import_record(0, create_other_record(RecordState::kCancelled)));
  const auto create_solution = [this](const char* path) {
    stored::JobRecord fields;
    fields.set_id(encode_job_id(compute_solution_record_id(id_)));
    fields.set_solved_job_id(encode_job_id(id_));
    fields.set_canonical_puzzle(submission_.canonical_puzzle);
    PuzzleResult result;
    result.solution = std::vector<Move>{{"A", path}};
    encode_result(result, *fields.mutable_outcome()->mutable_result());
    return encode_record(fields, RecordState::kComplete);
  };
  drop_records(*cluster_, {compute_solution_record_id(id_)}, {.includes_claims = true});
  ASSERT_EQ(get_error(import_record(0, create_solution("L"))), ServiceErrorCode::kUnavailable);
  cut_off_node_0();
  get_value(import_record(1, create_solution("R")));
  expect_unchanged_job(read_job(1));
  EXPECT_EQ(read_job(0).proven_solution, (std::vector<Move>{{"A", "R"}}));
}

TEST_F(ClaimsTest, AbandonedClaimBecomesAJobThatCanBeDeleted) {
  drop_records(*cluster_, {id_}, {.spares_sender = false});
  cluster_->get_service(0).submit_jobs({submission_}, SIZE_MAX, [](const auto&) {});
  cluster_->simulator.run_for(100ms);
  ASSERT_TRUE(is_claim_record(cluster_->get_store(1).read_record(id_).value()));
  for (const NodeId node : {0, 1, 2}) cluster_->simulator.crash_node(node);
  cluster_->simulator.get_network().set_message_hook(nullptr);
  for (const NodeId node : {0, 1, 2}) cluster_->simulator.start_node(node);
  cluster_->simulator.run_for(20s);
  EXPECT_EQ(read_job(2).state, JobState::kRunning);
  get_value(cluster_->call_service<Deletion>(0, &JobService::delete_jobs,
                                             std::vector{format_job_id(id_)}, SIZE_MAX));
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_THAT(cluster_->get_store(node).read_record(id_)->bytes,
                testing::Not(testing::HasSubstr("held")));
  }
}

}  // namespace
}  // namespace neroli
