// A job is deleted while a worker that has its position files is absent.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <optional>

#include "jobs/holder_record.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr NodeId kAbsentWorkerId = 3;

enum class WorkerAbsence : std::uint8_t { kCrash, kPause, kPartition };

class WorkerDeletionTest : public testing::TestWithParam<WorkerAbsence> {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_long_job_scenario(kAbsentWorkerId + 1, /*seed=*/1);
    scenario.options.worker_count = 1;
    return scenario;
  }

  // Returns once the worker is unlisted.
  void start_absence(bool has_file = true) {
    if (GetParam() == WorkerAbsence::kCrash) job_.simulator.crash_node(kAbsentWorkerId);
    if (GetParam() == WorkerAbsence::kPause) job_.simulator.pause_node(kAbsentWorkerId);
    if (GetParam() == WorkerAbsence::kPartition) job_.network.partition_nodes({kAbsentWorkerId});
    ASSERT_TRUE(job_.simulator.run_until([this] { return !is_worker_listed(); }, 20s));
    ASSERT_EQ(has_worker_file(), has_file);
  }

  // Returns once the worker is listed.
  void end_absence() {
    job_.simulator.start_node(kAbsentWorkerId);
    job_.simulator.resume_node(kAbsentWorkerId);
    job_.network.heal_links();
    ASSERT_TRUE(job_.simulator.run_until([this] { return is_worker_listed(); }, 20s));
  }

  Deletion delete_jobs(const std::vector<std::string>& job_ids) {
    std::optional<ServiceResult<Deletion>> deletion;
    job_.cluster.get_service(0).delete_jobs(job_ids, SIZE_MAX,
                                            [&](const auto& result) { deletion = result; });
    job_.simulator.run_until([&] { return deletion.has_value(); }, 20s);
    return std::get<Deletion>(deletion.value());
  }

  bool is_worker_listed() {
    return job_.simulator.get_environment(0).roster->find_worker(kAbsentWorkerId) != nullptr;
  }

  bool has_worker_file() {
    return std::ranges::any_of(job_.simulator.get_disk(kAbsentWorkerId).take_snapshot(),
                               [this](const auto& file) { return file.first.starts_with(id_); });
  }

  RunningJob job_{create_scenario()};
  std::string id_ = job_.wait_for_depth(0, kFaultDepth).id;
};

TEST_P(WorkerDeletionTest, WorkerErasesTheFilesBeforeItIsListedAgain) {
  start_absence();
  const Deletion deletion = delete_jobs({id_});
  EXPECT_THAT(deletion.is_deleted, testing::ElementsAre(true));
  ASSERT_TRUE(has_worker_file());
  EXPECT_THAT(deletion.unconfirmed_worker_ids, testing::ElementsAre(kAbsentWorkerId));
  EXPECT_THAT(delete_jobs({}).unconfirmed_worker_ids, testing::ElementsAre(kAbsentWorkerId));
  end_absence();
  EXPECT_FALSE(has_worker_file());
  EXPECT_THAT(delete_jobs({}).unconfirmed_worker_ids, testing::IsEmpty());
}

TEST_P(WorkerDeletionTest, AbsentWorkerIsNamedAfterARestartOfAllNodesUntilItIsForgotten) {
  start_absence();
  for (NodeId node = 0; node < kAbsentWorkerId; ++node) job_.simulator.restart_node(node);
  job_.simulator.run_for(10s);
  EXPECT_THAT(delete_jobs({id_}).unconfirmed_worker_ids, testing::ElementsAre(kAbsentWorkerId));
  job_.cluster.get_service(1).forget_absent_machines([](const auto&) {});
  job_.simulator.run_for(2s);
  EXPECT_THAT(delete_jobs({id_}).unconfirmed_worker_ids, testing::IsEmpty());
}

// A known issue: release 0.5.0 has no holder record.
TEST_P(WorkerDeletionTest, WorkerThatLeftBeforeTheUpgradeIsNamed) {
  start_absence();
  for (NodeId node = 0; node < kAbsentWorkerId; ++node) job_.simulator.crash_node(node);
  for (NodeId node = 0; node < kAbsentWorkerId; ++node) {
    job_.cluster.stores[node].erase_record(kHolderRecordId);
    job_.simulator.start_node(node);
  }
  job_.simulator.run_for(10s);
  const Deletion deletion = delete_jobs({id_});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(deletion.unconfirmed_worker_ids.size(), 1), "unconfirmed");
}

TEST_P(WorkerDeletionTest, WorkerThatLeavesAfterTheRemovalOfItsFilesIsNotNamed) {
  job_.verify_result(0);
  job_.simulator.run_for(10s);
  start_absence(/*has_file=*/false);
  EXPECT_THAT(delete_jobs({id_}).unconfirmed_worker_ids, testing::IsEmpty());
}

TEST_P(WorkerDeletionTest, WorkerWithFilesOfAnUndeletedJobIsListedAgain) {
  start_absence();
  end_absence();
  EXPECT_TRUE(has_worker_file());
  job_.verify_result(0);
}

// The coordinator fails before any other node has received a holder record.
TEST(WorkerHolderTest, WorkerThatLeavesWithItsCoordinatorHasNoFileOrIsNamed) {
  Scenario scenario = create_long_job_scenario(kAbsentWorkerId + 1, /*seed=*/1);
  scenario.options.worker_count = 1;
  LargeJob job(scenario, get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  const NodeId coordinator_id = job.get_coordinator_id();
  const NodeId driver_id = (coordinator_id + 1) % kAbsentWorkerId;
  simulator.get_network().set_message_hook([](const Message& message) {
    const bool has_record =
        message.payload.find(encode_job_id(kHolderRecordId) + '\x18') != std::string::npos;
    return MessageAction{.copy_count = has_record ? 0U : 1U};
  });
  const std::string id = job.submit_job(driver_id);
  const auto has_file = [&] {
    return std::ranges::any_of(simulator.get_disk(kAbsentWorkerId).take_snapshot(),
                               [&](const auto& file) { return file.first.starts_with(id); });
  };
  job.wait_for_job(driver_id, [&, end_time = simulator.get_time() + 30s](const Job& /*job*/) {
    return has_file() || simulator.get_time() > end_time;
  });
  simulator.crash_node(coordinator_id);
  simulator.crash_node(kAbsentWorkerId);
  simulator.get_network().set_message_hook(nullptr);
  simulator.run_for(20s);
  std::optional<Deletion> deletion;
  job.cluster.get_service(driver_id).delete_jobs(
      {id}, SIZE_MAX, [&](const auto& result) { deletion = std::get<Deletion>(result); });
  ASSERT_TRUE(simulator.run_until([&] { return deletion.has_value(); }, 20s));
  EXPECT_TRUE(!has_file() || !deletion->unconfirmed_worker_ids.empty());
}

INSTANTIATE_TEST_SUITE_P(Absences, WorkerDeletionTest,
                         testing::Values(WorkerAbsence::kCrash, WorkerAbsence::kPause,
                                         WorkerAbsence::kPartition));

}  // namespace
}  // namespace neroli::simulation
