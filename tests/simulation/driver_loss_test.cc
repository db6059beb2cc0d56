// Durations are simulated time, so these tests do not depend on the machine's speed.

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr Duration kDetectionTime = 1s;

// Members find a silent peer before the coordinator or an election does.
Scenario create_fast_detection_scenario(std::size_t node_count) {
  Scenario scenario = create_large_job_scenario(node_count, 1);
  scenario.tuning.silence_timeout = kDetectionTime;
  return scenario;
}

// Returns the time from now until any node sends the rounds of a new attempt.
Duration measure_outage(Simulator& simulator) {
  // Pings and their answers have only a trailer.
  constexpr std::size_t kMinRoundMessageSize = 100;
  constexpr Duration kDrainTime = 200ms;
  const Duration start_time = simulator.get_time();
  simulator.run_for(kDrainTime);
  bool is_resumed = false;
  simulator.get_network().set_message_hook([&](const Message& message) {
    is_resumed |=
        message.channel == Channel::kSearchData && message.payload.size() > kMinRoundMessageSize;
    return MessageAction{};
  });
  simulator.run_until([&] { return is_resumed; }, 60s);
  simulator.get_network().set_message_hook(nullptr);
  return simulator.get_time() - start_time;
}

class DriverLossTest : public testing::TestWithParam<std::size_t> {};

TEST_P(DriverLossTest, ResumesSoonAfterTheMembersFindTheDriverSilent) {
  for (const bool is_coordinator : {true, false}) {
    SCOPED_TRACE(testing::Message() << "is_coordinator=" << is_coordinator);
    const Scenario scenario = create_fast_detection_scenario(GetParam());
    LargeJob job(scenario, get_large_job_puzzle());
    const NodeId driver_id = (job.get_coordinator_id() + (is_coordinator ? 0 : 1)) % GetParam();
    job.submit_job(driver_id);
    job.wait_for_depth(driver_id, kFaultDepth);
    job.cluster.simulator.power_off_node(driver_id);

    const Duration outage = measure_outage(job.cluster.simulator);
    EXPECT_LT(outage / 1ms, (kDetectionTime + 400ms) / 1ms);
    const SearchOutcome outcome = job.wait_for_end((driver_id + 1) % GetParam()).outcome.value();
    EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
    EXPECT_EQ(outcome.statistics.recoveries, 1);
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, DriverLossTest, testing::Values(3, 9, 64));

TEST(DriverHandoverTest, CutOffMembersDoNotReplaceTheDriver) {
  for (NodeId first_id = 1; first_id <= 5; ++first_id) {
    RunningJob job(create_fast_detection_scenario(9));
    job.network.partition_nodes({first_id, first_id + 1, first_id + 2, first_id + 3});
    job.verify_result(0);
    job.simulator.run_for(10s);
    for (NodeId node_id = 1; node_id < 9; ++node_id) {
      EXPECT_EQ(job.cluster.get_service(node_id).get_metrics().searches_started, 0)
          << "first_id=" << first_id << " node_id=" << node_id;
    }
  }
}

TEST(DriverHandoverTest, JobEndsAlthoughItsDriverAnswersOnlyHeartbeatsInTime) {
  RunningJob job(create_large_job_scenario(40, 1));
  job.network.set_message_hook([](const Message& message) {
    const bool is_delayed =
        message.channel == Channel::kSearchData && message.sender == 0 && message.receiver != 0;
    return MessageAction{.extra_delay = is_delayed ? 10s : 0s};
  });
  const Duration start_time = job.simulator.get_time();
  job.verify_result(1);
  EXPECT_LT((job.simulator.get_time() - start_time) / 1s, 30);
}

// The driver loses its power, and all nodes lose their job stores. The members keep the work of
// that search, and the repeated submission starts another one, without a recovery.
TEST(DriverLossTest, ResubmissionOfALostRecordCountsOnlyItsOwnExpansions) {
  const SolvedPuzzle& puzzle = get_large_job_puzzle();
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.options.work_duration = scenario.options.message_latency = {10us, 100us, 0, 100us};
  scenario.tuning.min_cached_step_time = {};
  LargeJob job(scenario, puzzle);
  Simulator& simulator = job.cluster.simulator;
  JobSubmission submission{puzzle.name, puzzle.canonical_puzzle, "key", {}};
  submission.wait_timeout = 1min;
  const std::uint64_t earlier_count = get_probe_counts()["engine.rebalance"];
  job.cluster.get_service(0).submit_jobs({submission}, SIZE_MAX, [](const auto& /*result*/) {});
  ASSERT_TRUE(simulator.run_until(
      [&] { return get_probe_counts()["engine.rebalance"] > earlier_count + 9; }, 10s));
  simulator.pause_node(0);  // The others then finish their tasks of the open step.
  simulator.run_for(5ms);
  simulator.power_off_node(0);
  for (MemoryRecordStore& store : job.cluster.stores) store.overwrite_files({});
  simulator.start_node(0);
  ASSERT_TRUE(simulator.run_until([&] { return job.cluster.is_healthy(0); }, 60s));

  std::string job_id;
  job.cluster.get_service(0).submit_jobs({submission}, SIZE_MAX, [&](const auto& result) {
    job_id = std::get<std::vector<Job>>(result).at(0).id;
  });
  ASSERT_TRUE(simulator.run_until([&] { return !job_id.empty(); }, 60s));
  job.select_job(job_id);
  const SearchStatistics statistics = job.wait_for_end(0).outcome.value().statistics;
  EXPECT_EQ(statistics.recoveries, 0);
  EXPECT_EQ(statistics.positions_expanded, puzzle.result.reachable_positions);
}

}  // namespace
}  // namespace neroli::simulation
