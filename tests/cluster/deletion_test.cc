// What a deletion erases, who confirms it, and that nothing undoes it.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/errors.h"
#include "jobs/record_validation.h"
#include "jobs/tombstone.h"
#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

ServiceResult<Deletion> delete_jobs(TestCluster& cluster, NodeId node,
                                    const std::vector<std::string>& job_ids,
                                    std::size_t max_bytes = SIZE_MAX) {
  return cluster.call_service<Deletion>(node, &JobService::delete_jobs, job_ids, max_bytes);
}

std::vector<NodeId> list_unconfirmed_nodes(TestCluster& cluster, NodeId node,
                                           const std::vector<std::string>& job_ids) {
  return get_value(delete_jobs(cluster, node, job_ids)).unconfirmed_node_ids;
}

Record read_stored_record(TestCluster& cluster, NodeId node, const Job& job) {
  return decode_record(cluster.get_store(node).read_record(*parse_job_id(job.id)).value().bytes);
}

bool has_stored_text(TestCluster& cluster, NodeId node, const std::string& text) {
  bool has_text = cluster.get_store(node).has_residue();
  cluster.get_store(node).scan_records(
      [&](const StoredRecord& row) { has_text |= row.bytes.find(text) != std::string::npos; });
  return has_text;
}

ServiceResult<std::size_t> import_lines(TestCluster& cluster,
                                        const std::vector<std::string>& lines) {
  std::vector<Record> records(lines.size());
  std::ranges::transform(lines, records.begin(), parse_exported_record);
  return cluster.call_service<std::size_t>(0, &JobService::import_records, records);
}

std::vector<std::string> export_lines(TestCluster& cluster) {
  return get_value(cluster.call_service<RecordPage>(0, &JobService::export_records, "", SIZE_MAX))
      .records;
}

TEST(DeletionTest, ErasesARunningJobAndItsSolutionOnEveryNode) {
  TestCluster cluster(3);
  const JobSubmission submission{"secret name", "held secret", "key", {}, "secret tag"};
  const Job job = get_value(cluster.submit_jobs(0, {submission})).at(0);
  cluster.get_host(0).report_solution(job.id, {{"secret piece", "L"}});
  cluster.simulator.run_for(1s);
  const std::string solution_id = format_job_id(compute_solution_record_id(*parse_job_id(job.id)));

  const Deletion deletion =
      get_value(delete_jobs(cluster, 1, {"bad", job.id, solution_id, job.id}));
  EXPECT_THAT(deletion.is_deleted, ElementsAre(false, true, false, true));
  EXPECT_THAT(deletion.unconfirmed_node_ids, IsEmpty());
  EXPECT_FALSE(cluster.get_search(0).get_progress(job.id));
  for (const NodeId node : cluster.list_running_nodes()) {
    EXPECT_FALSE(has_stored_text(cluster, node, "secret"));
    EXPECT_EQ(get_error(cluster.get_job(node, job.id)), ServiceErrorCode::kDeleted);
    EXPECT_EQ(get_error(cluster.cancel_job(node, job.id)), ServiceErrorCode::kDeleted);
    EXPECT_TRUE(get_value(cluster.submit_jobs(node, {submission})).at(0).is_deleted);
    EXPECT_THAT(get_value(cluster.call_service<JobPage>(node, &JobService::list_jobs, JobQuery{},
                                                        "", kMaxPageSize, SIZE_MAX))
                    .jobs,
                IsEmpty());
    EXPECT_EQ(get_value(cluster.call_service<std::string>(node, &JobService::resolve_job_id,
                                                          job.id.substr(0, 8))),
              job.id);
  }
  EXPECT_EQ(cluster.searches.size(), 1);
}

TEST(DeletionTest, ReadsManyJobsInParts) {
  TestCluster cluster(3);
  std::vector<std::string> ids;
  for (const Job& job : get_value(cluster.submit_jobs(0, create_pack("held secret", 50))))
    ids.push_back(job.id);
  EXPECT_THAT(get_value(delete_jobs(cluster, 1, ids, /*max_bytes=*/20'000)).is_deleted,
              testing::AllOf(testing::SizeIs(50), testing::Each(true)));
  EXPECT_FALSE(has_stored_text(cluster, 2, "secret"));
  EXPECT_EQ(cluster.get_service(0).get_metrics().unfinished_job_count, 0);
}

TEST(DeletionTest, NamesACutOffDriverWhoseLateRecordsUndoNothing) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held secret");
  cluster.simulator.get_network().partition_nodes({0}, LinkState::kReset);
  EXPECT_EQ(get_error(delete_jobs(cluster, 0, {job.id})), ServiceErrorCode::kUnavailable);
  EXPECT_EQ(get_error(delete_jobs(cluster, 0, {})), ServiceErrorCode::kUnavailable);
  EXPECT_EQ(cluster.count_holders(job.id, RecordState::kDeleted), 0);
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 1, {job.id}), ElementsAre(0));
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 2, {}), ElementsAre(0));

  cluster.get_host(0).report_solution(job.id, {{"secret piece", "L"}});
  cluster.simulator.run_for(1s);
  cluster.get_search(0).complete_search(job.id);
  cluster.simulator.run_for(1s);
  ASSERT_TRUE(has_stored_text(cluster, 0, "secret piece"));
  cluster.simulator.get_network().heal_links();
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 1, {job.id}), IsEmpty());
  cluster.simulator.run_for(5s);
  for (const NodeId node : cluster.list_running_nodes())
    EXPECT_FALSE(has_stored_text(cluster, node, "secret")) << "node=" << node;
}

TEST(DeletionTest, ReadOfACommittedResultDoesNotReportAnUncommittedTombstone) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(0, "small");
  cluster.simulator.run_for(1s);
  cluster.simulator.get_network().partition_nodes({0}, LinkState::kReset);
  // The store is ahead of the index, as between a write and its completion.
  cluster.get_store(0).write_records({*create_tombstone(*read_stored_record(cluster, 0, job))});
  EXPECT_EQ(get_error(cluster.get_job(0, job.id)), ServiceErrorCode::kUnavailable);
}

TEST(DeletionTest, RequestWithoutIdsConfirmsOnlyNodesThatHaveErasedEveryJob) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(0, "secret");
  cluster.get_store(2).set_faulty(true);
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 0, {job.id}), ElementsAre(2));
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 0, {}), ElementsAre(2));
  cluster.get_store(2).set_faulty(false);
  cluster.get_search(1).file_job_ids = {job.id};
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 0, {}), ElementsAre(1));
  EXPECT_FALSE(has_stored_text(cluster, 2, "secret"));

  const Job other_job = cluster.solve_job(0, "other secret");
  cluster.get_search(1).file_job_ids.clear();
  cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 0, {other_job.id}), ElementsAre(2));
  cluster.simulator.get_network().heal_links();
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 2, {}), IsEmpty());
  EXPECT_FALSE(has_stored_text(cluster, 2, "secret"));
}

TEST(DeletionTest, NodeWithAnOldDiskErasesBeforeItIsHealthy) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(0, "secret");
  cluster.simulator.run_for(1s);
  const MemoryRecordStore old_store = cluster.get_store(2);
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 0, {job.id}), IsEmpty());
  cluster.get_search(2).file_job_ids = {job.id};
  cluster.get_store(2).overwrite_files(old_store);
  cluster.simulator.run_for(10s);
  EXPECT_FALSE(has_stored_text(cluster, 2, "secret"));
  EXPECT_FALSE(cluster.get_service(2).is_healthy()) << "it has a position file";
  cluster.get_search(2).file_job_ids.clear();
  cluster.wait_until_healthy();
  EXPECT_EQ(get_error(cluster.get_job(2, job.id)), ServiceErrorCode::kDeleted);
}

TEST(DeletionTest, NamesANodeUntilItsCorruptFilesAreRemoved) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(0, "small secret");
  cluster.get_store(2).corrupt_store();
  cluster.simulator.run_for(5s);
  cluster.wait_until_healthy();
  for (const NodeId node : {0, 2}) {
    EXPECT_THAT(list_unconfirmed_nodes(cluster, node, {job.id}), ElementsAre(2));
    EXPECT_THAT(list_unconfirmed_nodes(cluster, node, {}), ElementsAre(2));
  }
  cluster.get_store(2).remove_corrupt_files();
  EXPECT_THAT(list_unconfirmed_nodes(cluster, 0, {}), IsEmpty());
}

TEST(DeletionTest, NodeThatCannotStoreTheTombstoneShowsNothingOfTheJob) {
  for (const bool misses_tombstone : {false, true}) {
    SCOPED_TRACE(misses_tombstone);
    TestCluster cluster(3);
    const Job job = cluster.solve_job(0, "small secret");
    cluster.get_store(0).set_faulty(true);
    cluster.solve_job(1, "small other");
    auto& network = cluster.simulator.get_network();
    if (misses_tombstone) network.partition_nodes({0}, LinkState::kReset);
    EXPECT_THAT(list_unconfirmed_nodes(cluster, 1, {job.id}), ElementsAre(0));
    network.heal_links();
    cluster.simulator.run_for(3s);
    EXPECT_EQ(get_error(cluster.get_job(0, job.id)), ServiceErrorCode::kDeleted);
    for (const std::string& line : export_lines(cluster))
      EXPECT_THAT(parse_exported_record(line)->bytes, testing::Not(HasSubstr("secret")));
    if (misses_tombstone) continue;
    network.partition_nodes({0}, LinkState::kReset);
    cluster.simulator.run_for(5s);
    EXPECT_EQ(get_error(cluster.get_job(0, job.id)), ServiceErrorCode::kUnavailable);
  }
}

TEST(DeletionTest, NodeThatHasJustReturnedNeitherListsNorExportsTheJob) {
  for (const bool exports : {false, true}) {
    TestCluster cluster(3);
    const Job job = cluster.solve_job(0, "small secret");
    cluster.simulator.get_network().partition_nodes({0}, LinkState::kReset);
    get_value(delete_jobs(cluster, 1, {job.id}));
    cluster.simulator.get_network().heal_links();
    if (exports) {
      EXPECT_TRUE(is_tombstone(parse_exported_record(export_lines(cluster).at(0))));
      continue;
    }
    const auto page =
        cluster.call_service<JobPage>(0, &JobService::list_jobs, JobQuery{}, "", 10, SIZE_MAX);
    EXPECT_THAT(get_value(page).jobs, IsEmpty());
  }
}

TEST(DeletionTest, NodeThatHasMissedADeletionDoesNotReuseTheResult) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(2, "small");
  const Job copy = cluster.submit_job(0, "small");
  cluster.simulator.get_network().partition_nodes({2}, LinkState::kReset);
  get_value(delete_jobs(cluster, 0, {job.id}));
  cluster.simulator.get_network().heal_links();
  ASSERT_EQ(cluster.get_stored_state(2, job.id), RecordState::kComplete);
  EXPECT_EQ(cluster.solve_job(2, "small").reused_job_id, "");
  EXPECT_TRUE(get_value(cluster.get_job(1, copy.id)).outcome);
}

TEST(DeletionTest, QuarantineOfADeletedJobReachesTheCopiesOfItsResult) {
  TestCluster cluster(3);
  const Job job = cluster.solve_job(0, "small");
  const Job copy = cluster.submit_job(0, "small");
  const Record complete = read_stored_record(cluster, 0, job);
  const Record quarantined = encode_record(parse_fields(*complete), RecordState::kQuarantined);
  EXPECT_EQ(merge_record_pair(quarantined, create_tombstone(*complete))->bytes,
            create_tombstone(*quarantined)->bytes);
  get_value(cluster.call_service<std::monostate>(0, &JobService::write_records,
                                                 std::vector{quarantined}));
  get_value(delete_jobs(cluster, 0, {job.id}));
  EXPECT_EQ(cluster.get_service(1).get_metrics().quarantined_job_count, 0);
  EXPECT_THAT(get_value(cluster.get_job(1, copy.id)).error, HasSubstr("quarantined"));
}

TEST(DeletionTest, ImportNeitherRevivesNorDeletesAJob) {
  TestCluster cluster(3);
  const Job job = cluster.submit_job(0, "held secret");
  cluster.get_host(0).report_solution(job.id, {{"A", "L"}});
  cluster.simulator.run_for(1s);
  const std::vector<std::string> old_backup = export_lines(cluster);
  ASSERT_EQ(old_backup.size(), 2);
  get_value(delete_jobs(cluster, 0, {job.id}));
  const std::vector<std::string> new_backup = export_lines(cluster);
  ASSERT_EQ(new_backup.size(), 1);

  TestCluster restored(3);
  EXPECT_EQ(get_value(import_lines(restored, new_backup)), 0);
  for (TestCluster* destination : {&cluster, &restored}) {
    EXPECT_EQ(get_value(import_lines(*destination, old_backup)), 0);
    EXPECT_EQ(get_error(destination->get_job(1, job.id)), ServiceErrorCode::kDeleted);
    EXPECT_FALSE(has_stored_text(*destination, 0, "secret"));
  }

  TestCluster other(3);
  EXPECT_EQ(get_value(import_lines(other, old_backup)), 1);
  EXPECT_EQ(get_error(import_lines(other, new_backup)), ServiceErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error(other.get_job(1, job.id)), std::nullopt);
}

TEST(DeletionTest, BackupCanHoldOnlyThePlainTombstoneOfAJob) {
  stored::JobRecord fields;
  fields.set_id(std::string(sizeof(JobId), 'i'));
  fields.set_owner("designer");
  fields.set_name("name");
  const Record tombstone = create_tombstone(*encode_record(fields, RecordState::kFailed));
  EXPECT_EQ(parse_valid_record(format_exported_record(*tombstone))->summary.owner, "designer");
  EXPECT_THROW(validate_record(*encode_record(fields, RecordState::kDeleted)), InputError);
  EXPECT_THROW(validate_record(*create_paired_tombstone(*tombstone)), InputError);
}

}  // namespace
}  // namespace neroli
