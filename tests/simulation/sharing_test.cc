#include <gmock/gmock.h>

#include <algorithm>
#include <tuple>

#include "runtime/gather/gather.pb.h"
#include "runtime/gather/gatherer.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

Scenario create_worker_scenario(std::size_t worker_count) {
  Scenario scenario = create_large_job_scenario(3 + worker_count, /*seed=*/1);
  scenario.options.worker_count = worker_count;
  scenario.tuning.share_change_delay = 1ms;
  return scenario;
}

// Depths take much longer than submissions and polls.
Scenario create_slow_scenario(std::size_t worker_count) {
  Scenario scenario = create_worker_scenario(worker_count);
  scenario.options.work_duration = {100ms, 200ms, 0, 200ms};
  return scenario;
}

// Returns the job's statistics, once it has completed without any repeated work.
SearchStatistics verify_single_expansion(LargeJob& job) {
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
  EXPECT_EQ(outcome.statistics.positions_expanded, outcome.result.reachable_positions);
  EXPECT_EQ(outcome.statistics.recoveries, 0);
  return outcome.statistics;
}

std::uint32_t find_max_width(const SearchStatistics& statistics) {
  std::uint32_t width = 1;
  for (const DepthTiming& timing : statistics.timeline) width = std::max(width, timing.node_count);
  return width;
}

struct WideJobTimes {
  double job_seconds = 0;
  double round_seconds = 0;  // Per round with several members.
};

// Precondition: `scenario` has 100 machines.
WideJobTimes measure_wide_job(const Scenario& scenario) {
  LargeJob job(scenario, get_large_job_puzzle());
  EXPECT_EQ(job.cluster.get_service(0).get_cluster_status().workers.size(),
            scenario.options.worker_count);
  job.submit_job(0);
  const SearchStatistics statistics = verify_single_expansion(job);
  EXPECT_EQ(find_max_width(statistics), 100);
  const double seconds = job.wait_for_end(0).elapsed_seconds;
  return {seconds, seconds / static_cast<double>(statistics.timeline.size())};
}

TEST(WorkerTest, RunsRoundsAsFastAsTheSameNumberOfNodes) {
  EXPECT_LT(measure_wide_job(create_worker_scenario(97)).round_seconds,
            1.1 * measure_wide_job(create_large_job_scenario(100, 1)).round_seconds);
}

// The driver searches alone until the slowest machine has joined, and its rounds need no message.
// One latency outlier can thus halve the job's time.
TEST(WorkerTest, SearchesAsFastAsTheSameNumberOfNodes) {
  const auto measure_job_seconds = [](Scenario scenario) {
    scenario.options.message_latency.outlier_probability = 0;
    scenario.options.work_duration.outlier_probability = 0;
    return measure_wide_job(scenario).job_seconds;
  };
  EXPECT_LT(measure_job_seconds(create_worker_scenario(97)),
            1.1 * measure_job_seconds(create_large_job_scenario(100, 1)));
}

TEST(WorkerTest, JoinsARunningSearch) {
  LargeJob job(create_worker_scenario(12), get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  for (NodeId id = 3; id < 15; ++id) simulator.crash_node(id);
  simulator.run_for(10s);
  job.submit_job(0);
  job.wait_for_depth(0, 20);
  for (NodeId id = 3; id < 15; ++id) simulator.start_node(id);
  EXPECT_EQ(find_max_width(verify_single_expansion(job)), 15);
}

TEST(WorkerTest, LossOfAllWorkersFailsNoRead) {
  LargeJob job(create_worker_scenario(60), get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  const std::string job_id = job.submit_job(0);
  job.wait_for_depth(0, kFaultDepth);
  for (NodeId id = 3; id < 63; ++id) simulator.power_off_node(id);
  NodeId success_count = 0;
  for (NodeId index = 0; index < 200; ++index) {
    JobService& service = job.cluster.get_service(index % 3);
    service.get_job(job_id, {}, [&](const ServiceResult<Job>& result) {
      if (std::holds_alternative<Job>(result)) ++success_count;
    });
    simulator.run_for(100ms);
    ASSERT_TRUE(service.is_healthy());
    ASSERT_EQ(success_count, index + 1);
  }
  EXPECT_EQ(job.wait_for_end(0).outcome.value().result, get_large_job_puzzle().result);
  EXPECT_THAT(job.cluster.get_service(0).get_cluster_status().workers, testing::IsEmpty());
}

TEST(WorkerTest, HandsItsRangesOverBeforeItStops) {
  RunningJob job(create_worker_scenario(3));
  bool is_released = false;
  job.simulator.get_software<MemberService>(4).hand_over_searches([&] { is_released = true; });
  ASSERT_TRUE(job.simulator.run_until([&] { return is_released; }, 10s));
  job.simulator.crash_node(4);
  verify_single_expansion(job);
  EXPECT_GT(job.count_probes("engine.remove_member"), 0);
  EXPECT_EQ(job.count_probes("engine.handover"), 0);
}

TEST(SharingTest, RunsMoreJobsThanMachinesFromOneDriver) {
  LargeJob job(create_worker_scenario(5), get_large_job_puzzle());
  std::vector<std::string> job_ids(12);
  for (std::string& id : job_ids) id = job.submit_job(0, {.force = true});
  for (const std::string& id : job_ids) {
    job.select_job(id);
    verify_single_expansion(job);
  }
}

TEST(SharingTest, ShrinksAShareForAHigherPriorityAndGrowsItAgain) {
  LargeJob job(create_slow_scenario(5), get_workload("small-huarong-dao-step"));
  const auto wait_for_width = [&](std::uint32_t width) {
    return !job.wait_for_job(0,
                             [=](const Job& reply) {
                               return reply.has_ended() ||
                                      (reply.progress && reply.progress->node_count == width);
                             })
                .has_ended();
  };
  const std::string first_id = job.submit_job(0, {}, JobPriority::kLow);
  ASSERT_TRUE(wait_for_width(8));
  const std::string second_id = job.submit_job(1, {}, JobPriority::kHigh);
  job.select_job(first_id);
  ASSERT_TRUE(wait_for_width(1));
  job.cluster.get_service(0).cancel_job(second_id, [](const ServiceResult<Job>&) {});
  ASSERT_TRUE(wait_for_width(8));
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.statistics.positions_expanded, outcome.result.reachable_positions);
}

TEST(SharingTest, PausesADistributedSearchForLongWithoutLosingWork) {
  LargeJob job(create_slow_scenario(0), get_large_job_puzzle());
  const std::string first_id = job.submit_job(0, {.force = true}, JobPriority::kLow);
  job.wait_for_depth(0, kFaultDepth);
  for (NodeId id = 0; id < 3; ++id) job.submit_job(id, {.force = true});
  job.select_job(first_id);
  const Job paused =
      job.wait_for_job(0, [](const Job& reply) { return reply.state != JobState::kRunning; });
  EXPECT_THAT(paused.waiting_reason, testing::ContainsRegex("such as [0-9a-f]{64}"));
  verify_single_expansion(job);
}

TEST(SharingTest, EveryMemberOfAPausedSearchCanEvictItsPlan) {
  Scenario scenario = create_slow_scenario(0);
  constexpr std::uint64_t kCapacityBytes = 64 << 20;
  for (NodeId id = 0; id < 3; ++id) scenario.memory_capacities[id] = kCapacityBytes;
  SolvedPuzzle puzzle = get_large_job_puzzle();
  LargeJob job(scenario, puzzle);
  Simulator& simulator = job.cluster.simulator;
  const std::string first_id =
      job.submit_job(0, {.representation = RepresentationKind::kMatrices}, JobPriority::kLow);
  ASSERT_EQ(job.wait_for_depth(0, kFaultDepth).progress.value().node_count, 3);
  puzzle = get_workload("small-huarong-dao-step");
  for (NodeId id = 0; id < 3; ++id) job.submit_job(id, {.force = true});
  job.select_job(first_id);
  const auto is_queued = [](const Job& reply) { return reply.state == JobState::kQueued; };
  job.wait_for_job(0, is_queued);
  simulator.run_for(5s);
  job.wait_for_job(0, is_queued);
  for (NodeId id = 0; id < 3; ++id) {
    const std::uint64_t eviction_count = get_probe_counts()["search.evict_representations"];
    std::ignore = simulator.get_environment(id).memory_accountant.reserve_bytes_evicting(
        kCapacityBytes, MemoryClass::kTransient);
    EXPECT_EQ(get_probe_counts()["search.evict_representations"], eviction_count + 1)
        << "node_id=" << id;
  }
  verify_single_expansion(job);
}

TEST(SharingTest, WorkersThatCannotHoldThePlanOfOneJobGoToAnother) {
  Scenario scenario = create_slow_scenario(5);
  for (NodeId id = 3; id < 8; ++id) scenario.memory_capacities[id] = 100'000;
  LargeJob job(scenario, get_large_job_puzzle());
  const std::string first_id =
      job.submit_job(0, {.representation = RepresentationKind::kMatrices}, JobPriority::kHigh);
  job.submit_job(1, {.force = true, .representation = RepresentationKind::kPositions},
                 JobPriority::kLow);
  const std::uint32_t low_priority_width =
      job.wait_for_depth(0, kFaultDepth).progress.value().node_count;
  job.select_job(first_id);
  const Job first = job.wait_for_depth(0, 0);
  ASSERT_FALSE(first.has_ended());
  ASSERT_LE(first.progress.value().node_count, 3);
  EXPECT_GE(low_priority_width, 5);
}

TEST(SharingTest, DriverThatCannotReachTheCoordinatorPassesItsJobOn) {
  constexpr NodeId kNodeCount = 36;
  Scenario scenario = create_large_job_scenario(kNodeCount, 1);
  scenario.tuning.max_waiting_frontier = 10;
  LargeJob job(scenario, get_large_job_puzzle(), {.wait_timeout = 2min});
  const NodeId coordinator_id = job.get_coordinator_id();
  const NodeId driver_id = (coordinator_id + 14) % kNodeCount;
  // A grid's routes are not symmetric: heartbeats can arrive while these requests have no route.
  job.cluster.simulator.get_network().set_message_hook([&](Message& message) {
    wire::GatherMessage gather;
    if (message.receiver == coordinator_id && message.channel == Channel::kGather &&
        gather.ParseFromString(message.payload) && gather.has_call() &&
        gather.call().origin() == driver_id &&
        gather.call().service() == static_cast<std::uint32_t>(GatherService::kScheduler)) {
      message.payload.clear();
    }
    return MessageAction{};
  });
  job.submit_job(driver_id);
  EXPECT_EQ(job.wait_for_end(coordinator_id).outcome.value().result, get_large_job_puzzle().result);
}

TEST(SharingTest, LostMachineDelaysOnlyTheJobThatUsedIt) {
  LargeJob job(create_slow_scenario(6), get_large_job_puzzle());
  const std::vector job_ids{job.submit_job(0), job.submit_job(1), job.submit_job(2)};
  job.wait_for_depth(0, kFaultDepth);
  job.cluster.simulator.power_off_node(6);
  std::vector<bool> has_recovered;
  for (const std::string& id : job_ids) {
    job.select_job(id);
    has_recovered.push_back(job.wait_for_end(0).outcome.value().statistics.recoveries > 0);
  }
  EXPECT_EQ(std::ranges::count(has_recovered, true), 1);
}

}  // namespace
}  // namespace neroli::simulation
