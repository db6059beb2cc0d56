// What lists and exports show of jobs that change meanwhile.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "tests/cluster/test_cluster.h"

namespace neroli {
namespace {

JobPage read_list_page(TestCluster& cluster, NodeId node, const JobQuery& query,
                       const std::string& cursor, std::size_t page_size) {
  return get_value(cluster.call_service<JobPage>(node, &JobService::list_jobs, query, cursor,
                                                 page_size, SIZE_MAX));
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

TEST(StableListingTest, CursorOmitsTheCompleteJobsOfAPackThatAlternatesThem) {
  std::vector<std::int64_t> times_us;
  for (std::int64_t index = 0; index < 3000; ++index) times_us.push_back(2 * index);
  EXPECT_EQ(compute_unranked_bounds(times_us, 6000).size(), 6001);
}

TEST(StableListingTest, CursorCoversThousandsOfUnfinishedJobsAndStaysShort) {
  std::vector<std::int64_t> times_us;
  for (std::int64_t index = 0; index < 5000; ++index) times_us.push_back(index * index * 1000);
  const std::vector<std::int64_t> bounds = compute_unranked_bounds(times_us, INT64_MAX / 1000);
  const std::string cursor = format_cursor({}, bounds);
  EXPECT_LT(cursor.size(), 7500);
  PageQuery page{.query = {.order = JobOrder::kOptimalMoves}};
  ASSERT_TRUE(apply_cursor(cursor, page));
  EXPECT_EQ(page.query.unranked_bounds_us, bounds);
  for (const std::int64_t time_us : times_us)
    ASSERT_EQ((std::ranges::upper_bound(bounds, time_us) - bounds.begin()) % 2, 1) << time_us;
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
