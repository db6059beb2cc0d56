// Planned stops at moments other than an ordinary round. Durations are simulated time.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// Sends SIGTERM, runs `after_signal`, and returns the time until the last of the nodes has stopped.
Duration terminate_nodes(LargeJob& job, const std::vector<NodeId>& node_ids,
                         const std::function<void()>& after_signal = nullptr,
                         Duration timeout = 60s) {
  Simulator& simulator = job.cluster.simulator;
  const Duration start_time = simulator.get_time();
  for (const NodeId node_id : node_ids) {
    job.cluster.get_service(node_id).hand_over_searches([&simulator, node_id] {
      simulator.schedule_action({}, [&simulator, node_id] { simulator.crash_node(node_id); });
    });
  }
  if (after_signal) after_signal();
  const auto is_running = [&](NodeId node_id) { return simulator.is_running(node_id); };
  EXPECT_TRUE(
      simulator.run_until([&] { return std::ranges::none_of(node_ids, is_running); }, timeout));
  return simulator.get_time() - start_time;
}

void restart_node_gracefully(LargeJob& job, NodeId node_id) {
  terminate_nodes(job, {node_id});
  job.cluster.simulator.start_node(node_id);
  ASSERT_TRUE(
      job.cluster.simulator.run_until([&] { return job.cluster.is_healthy(node_id); }, 60s));
}

void expect_no_repeated_work(LargeJob& job, NodeId node_id) {
  const SearchOutcome outcome = job.wait_for_end(node_id).outcome.value();
  EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
  EXPECT_EQ(outcome.statistics.recoveries, 0);
  EXPECT_EQ(outcome.statistics.positions_expanded, outcome.result.reachable_positions);
}

// The nodes of `small_ids` hold runs, but not the matrix plan of get_large_job_puzzle().
Scenario create_unequal_scenario(const std::vector<NodeId>& small_ids) {
  Scenario scenario = create_long_job_scenario(3, 1);
  for (const NodeId node_id : small_ids) scenario.memory_capacities[node_id] = 100'000;
  return scenario;
}

// Returns a scenario in which each round looks ahead, and a thin depth returns to one node.
Scenario create_narrowing_scenario() {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.options.work_duration = {20ms, 40ms, 0, 40ms};
  scenario.tuning.positions_per_thread = 100;
  scenario.tuning.min_lookahead_key_count = 1;
  return scenario;
}

// Returns the depth at which an undisturbed search returns to one node.
std::size_t find_narrowing_depth(const Scenario& scenario) {
  RunningJob job(scenario, 0);
  const auto wait_for_width = [&](bool is_distributed) {
    return job.wait_for_job(0, [=](const Job& running) {
      return running.progress && (running.progress->node_count > 1) == is_distributed;
    });
  };
  wait_for_width(true);
  return wait_for_width(false).progress.value().depth_histogram.size();
}

// A resize and a signal each request a stop. The delays put the second one before the first poll,
// during a poll, and after the release.
TEST(PlannedStopTest, EachOfTwoRequestsCompletesOnce) {
  for (const Duration delay : {0ms, 100ms, 20'000ms}) {
    SCOPED_TRACE(testing::Message() << "delay_milliseconds=" << delay / 1ms);
    RunningJob job(create_long_job_scenario(3, 1));
    job.simulator.pause_node(0);
    job.simulator.schedule_action(200ms, [&] { job.simulator.resume_node(0); });
    int completion_count = 0;
    job.cluster.hand_over_searches(2, [&] { ++completion_count; });
    job.simulator.run_for(delay);
    terminate_nodes(job, {2});
    EXPECT_EQ(completion_count, 1);
    expect_no_repeated_work(job, 0);
  }
}

TEST(PlannedStopTest, SuspensionOfASearchThatNarrowsToOneNodeRepeatsNoLookahead) {
  const std::size_t narrow_depth = find_narrowing_depth(create_narrowing_scenario());
  std::uint64_t suspension_count = 0;
  for (Duration delay{}; delay < 1500ms; delay += 100ms) {
    SCOPED_TRACE(testing::Message() << "delay_milliseconds=" << delay / 1ms);
    RunningJob job(create_narrowing_scenario(), narrow_depth - 3);
    // The driver then waits for the others, and looks ahead.
    for (const NodeId node_id : {1, 2}) job.simulator.slow_down_node(node_id, 4);
    job.simulator.run_for(delay);
    terminate_nodes(job, {2});
    expect_no_repeated_work(job, 0);
    suspension_count += job.count_probes("engine.suspend_alone");
  }
  EXPECT_GT(suspension_count, 0);
}

// Node 1 gets its last markers late, so the driver's next invitation would abort its round, and
// lose that step's trace entry.
TEST(PlannedStopTest, HandoverWaitsForTheLastRoundOfMembersThatANarrowingLeavesOut) {
  Scenario scenario = create_narrowing_scenario();
  scenario.tuning.positions_per_thread = 400;  // It narrows before the goal.
  scenario.tuning.max_trace_interval = 1;
  scenario.tuning.min_hedge_timeout = 1s;
  const std::size_t narrow_depth = find_narrowing_depth(scenario);
  ASSERT_LT(narrow_depth, get_large_job_puzzle().result.optimal_moves);
  std::uint64_t wait_count = 0;
  constexpr int kDelayCount = 6;
  for (int index = 0; index < 4 * kDelayCount; ++index) {
    SCOPED_TRACE(testing::Message() << "index=" << index);
    // Node 1 is late in the last shared round only if the markers' delay begins in it.
    RunningJob job(scenario, narrow_depth - 1 - (index / kDelayCount));
    job.network.set_message_hook([](const Message& message) {
      const bool is_late =
          message.channel == Channel::kSearchData && message.sender == 2 && message.receiver == 1;
      return MessageAction{.extra_delay = is_late ? 300ms : 0ms};
    });
    job.simulator.run_for(index % kDelayCount * 100ms);
    terminate_nodes(job, {2});
    job.network.set_message_hook(nullptr);
    expect_no_repeated_work(job, 0);
    wait_count += job.count_probes("engine.wait_for_round_end");
  }
  EXPECT_GT(wait_count, 0);
}

// Each task of node 1 takes 40 to 80 s.
TEST(PlannedStopTest, TaskThatOutlastsTheHandoverTimeoutCountsNoRecovery) {
  RunningJob job(create_long_job_scenario(3, 1));
  job.simulator.slow_down_compute(1, 400);
  job.simulator.run_for(1s);
  EXPECT_GT(terminate_nodes(job, {2}, nullptr, /*timeout=*/10min), SearchTuning().handover_timeout);
  job.simulator.slow_down_compute(1, 1);
  expect_no_repeated_work(job, 0);
}

// Expected failure; see docs/known-issues.md. The tasks that start in one second take 200 to 400 s.
TEST(PlannedStopTest, TaskOfSeveralMinutesCountsNoRecovery) {
  RunningJob job(create_long_job_scenario(3, 1));
  job.simulator.slow_down_compute(1, 2000);
  job.simulator.run_for(1s);
  job.simulator.slow_down_compute(1, 1);
  terminate_nodes(job, {2}, nullptr, /*timeout=*/10min);
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_LE(statistics.recoveries, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(statistics.recoveries, 0), "recoveries");
}

TEST(PlannedStopTest, StopOutlastsItsTimeoutWhileItsRunsAreBeingSent) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.stop_timeout = 3s;
  RunningJob job(scenario, 50);
  job.simulator.get_options().link_time_per_byte = 100us;
  EXPECT_GT(terminate_nodes(job, {2}), 2 * scenario.tuning.stop_timeout);
  job.simulator.get_options().link_time_per_byte = {};
  expect_no_repeated_work(job, 0);
}

TEST(PlannedStopTest, DriverStopsSoonWithoutAMajority) {
  RunningJob job(create_long_job_scenario(6, 1));
  for (const NodeId node_id : {1, 2, 3}) terminate_nodes(job, {node_id});
  EXPECT_LT(terminate_nodes(job, {0}), 15s);
  for (const NodeId node_id : {0, 1, 2, 3}) job.simulator.start_node(node_id);
  job.verify_result(4);
}

TEST(PlannedStopTest, MatricesPassOverANodeThatCannotHoldThem) {
  for (const NodeId small_id : {1, 2}) {
    SCOPED_TRACE(testing::Message() << "small_id=" << small_id);
    LargeJob job(create_unequal_scenario({small_id}), get_large_job_puzzle());
    job.submit_job(0, {.representation = RepresentationKind::kMatrices});
    job.wait_for_depth(0, kFaultDepth);
    terminate_nodes(job, {0});
    expect_no_repeated_work(job, small_id);
  }
}

TEST(PlannedStopTest, ForcedMatricesWaitForTheOnlyNodeThatCanHoldThem) {
  for (const Duration downtime : {1s, 200s}) {
    SCOPED_TRACE(testing::Message() << "downtime_seconds=" << downtime / 1s);
    LargeJob job(create_unequal_scenario({1, 2}), get_large_job_puzzle());
    job.submit_job(0, {.representation = RepresentationKind::kMatrices});
    job.wait_for_depth(0, kFaultDepth);
    terminate_nodes(job, {0});
    job.cluster.simulator.run_for(downtime);
    job.cluster.simulator.start_node(0);
    expect_no_repeated_work(job, 1);
  }
}

TEST(PlannedStopTest, MatricesResumeSoonAfterARestartOfTheOnlyLargeNode) {
  LargeJob job(create_unequal_scenario({1, 2}), get_large_job_puzzle());
  job.submit_job(0, {.representation = RepresentationKind::kMatrices});
  job.wait_for_depth(0, kFaultDepth);
  terminate_nodes(job, {0});
  Simulator& simulator = job.cluster.simulator;
  simulator.run_for(3s);
  simulator.start_node(0);
  const Duration start_time = simulator.get_time();
  job.wait_for_depth(1, kFaultDepth + 5);
  EXPECT_LT((simulator.get_time() - start_time) / 1s, 15);
}

TEST(PlannedStopTest, SmallNodeStopsAtOnceWhileMatricesWaitForALargeOne) {
  for (const auto kind : {RepresentationKind::kMatrices, RepresentationKind::kAuto}) {
    SCOPED_TRACE(testing::Message() << "representation=" << static_cast<int>(kind));
    Scenario scenario = create_long_job_scenario(5, 1);
    for (const NodeId node_id : {1, 2, 3, 4}) scenario.memory_capacities[node_id] = 100'000;
    scenario.tuning.conversion_depth = 2;
    LargeJob job(scenario, get_large_job_puzzle());
    job.submit_job(0, {.representation = kind});
    job.wait_for_depth(0, 2 * kFaultDepth);
    // The small nodes forget their storage failures of the conversion.
    for (const NodeId node_id : {1, 2, 3, 4}) restart_node_gracefully(job, node_id);
    job.cluster.simulator.crash_node(0);
    job.wait_for_job(1, [](const Job& waiting) {
      return waiting.waiting_reason.find("waits for a larger node") != std::string::npos;
    });
    EXPECT_LT(terminate_nodes(job, {2}) / 1s, 3);
  }
}

TEST(PlannedStopTest, AutoFallsBackOnlyIfTheOnlyLargeNodeStaysDown) {
  for (const bool is_planned : {true, false}) {
    for (const bool is_restarted : {true, false}) {
      SCOPED_TRACE(testing::Message()
                   << "is_planned=" << is_planned << " is_restarted=" << is_restarted);
      Scenario scenario = create_unequal_scenario({1, 2});
      scenario.tuning.conversion_depth = 2;
      RunningJob job(scenario, 2 * kFaultDepth);
      // The small nodes forget their storage failures of the conversion.
      for (const NodeId node_id : {1, 2}) restart_node_gracefully(job, node_id);
      if (is_planned) {
        terminate_nodes(job, {0});
      } else {
        job.simulator.crash_node(0);
      }
      job.simulator.run_for(3s);
      if (is_restarted) job.simulator.start_node(0);
      EXPECT_EQ(job.verify_result(1).representation,
                is_restarted ? RepresentationKind::kMatrices : RepresentationKind::kPositions);
      if (is_restarted) continue;
      // Expected failure: the small nodes start again at depth 0.
      const auto restart_count = job.count_probes("engine.fall_back_to_positions");
      EXPECT_NONFATAL_FAILURE(EXPECT_EQ(restart_count, 0), "restart_count");
    }
  }
}

TEST(PlannedStopTest, AllNodesStopAtOnceAlthoughAWorkerStays) {
  Scenario scenario = create_long_job_scenario(4, 1);
  scenario.options.worker_count = 1;
  RunningJob job(scenario);
  EXPECT_LT(terminate_nodes(job, {0, 1, 2}) / 1ms, 1000);
}

TEST(PlannedStopTest, NewDriverWithoutAShareAlsoWaitsForAHandover) {
  // Only a coordinator grants shares, and no election follows its stop.
  Scenario scenario = create_large_job_scenario(7, 1);
  scenario.options.work_duration = {5ms, 10ms, 0, 10ms};
  LargeJob job(scenario, get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  const NodeId coordinator_id = job.get_coordinator_id();
  const NodeId first_driver_id = (coordinator_id + 6) % 7;
  job.submit_job(first_driver_id);
  job.wait_for_depth(first_driver_id, kFaultDepth);
  simulator.get_network().set_message_hook([](const Message& message) {
    return MessageAction{.copy_count = message.channel == Channel::kMembership ? 0U : 1U};
  });
  terminate_nodes(job, {coordinator_id});
  terminate_nodes(job, {first_driver_id});
  const NodeId reader_id = (coordinator_id + 1) % 7;
  const NodeId driver_id = job.wait_for_depth(reader_id, 50).driver_id.value();
  const NodeId member_id = (reader_id + (driver_id == (reader_id + 1) % 7 ? 2 : 1)) % 7;
  terminate_nodes(job, {member_id});
  simulator.get_network().set_message_hook(nullptr);
  expect_no_repeated_work(job, reader_id);
}

TEST(PlannedStopTest, RollingRestartKeepsTheWorkOfAPausedJob) {
  LargeJob job(create_long_job_scenario(3, 1), get_large_job_puzzle());
  const std::string paused_id = job.submit_job(0, {}, JobPriority::kLow);
  job.wait_for_depth(0, 45);
  for (NodeId node_id = 0; node_id < 3; ++node_id)
    job.submit_job(node_id, {.max_positions = 100'000 + node_id}, JobPriority::kHigh);
  job.select_job(paused_id);
  const auto is_paused = [](const Job& shown) {
    return shown.waiting_reason.starts_with("other large jobs");
  };
  job.wait_for_job(0, is_paused);
  for (const NodeId node_id : {2, 1, 0}) restart_node_gracefully(job, node_id);
  expect_no_repeated_work(job, 0);
}

TEST(PlannedStopTest, JobThatWaitsForItsFirstShareKeepsItsWork) {
  LargeJob job(create_long_job_scenario(3, 1), get_large_job_puzzle());
  for (NodeId index = 0; index < 6; ++index)
    job.submit_job(1 + (index % 2), {.max_positions = 100'000 + index}, JobPriority::kHigh);
  job.cluster.simulator.run_for(5s);
  job.submit_job(0, {}, JobPriority::kLow);
  job.wait_for_job(
      0, [](const Job& reply) { return reply.waiting_reason.starts_with("other large jobs"); });
  terminate_nodes(job, {0});
  expect_no_repeated_work(job, 1);
}

TEST(PlannedStopTest, OnlyNodeResumesWhereItHasStopped) {
  RunningJob job(create_long_job_scenario(1, 1));
  EXPECT_LT(terminate_nodes(job, {0}) / 1s, 3);
  job.simulator.power_off_node(0);
  job.simulator.start_node(0);
  expect_no_repeated_work(job, 0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

TEST(PlannedStopTest, CrashAfterAResumptionFromTheSnapshotOfAStopCountsARecovery) {
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.tuning.solo_snapshot_interval = 1h;
  RunningJob job(scenario);
  restart_node_gracefully(job, 0);
  job.wait_for_depth(0, 2 * kFaultDepth);
  job.simulator.restart_node(0);
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_GE(statistics.positions_expanded, get_large_job_puzzle().result.reachable_positions);
  EXPECT_EQ(
      statistics.recoveries,
      statistics.positions_expanded > get_large_job_puzzle().result.reachable_positions ? 1 : 0);
}

TEST(PlannedStopTest, SuccessorWithoutAFreeSlotResumesTheSearch) {
  // The other jobs exhaust the search memory of nodes 1 and 2.
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.memory_capacities = {{1, 12'000'000}, {2, 12'000'000}};
  LargeJob job(scenario, get_large_job_puzzle());
  const std::string moved_id = job.submit_job(0, {}, JobPriority::kLow);
  job.wait_for_depth(0, 45);
  std::vector<std::string> other_ids(12);
  for (NodeId index = 0; index < other_ids.size(); ++index)
    other_ids[index] = job.submit_job(1 + (index % 2), {.max_positions = 100'000 + index});
  terminate_nodes(job, {0});
  for (const std::string& job_id : other_ids)
    job.cluster.get_service(1).cancel_job(job_id, [](const ServiceResult<Job>&) {});
  job.select_job(moved_id);
  expect_no_repeated_work(job, 1);
}

TEST(PlannedStopTest, HandoverDoesNotWidenAPausedSearch) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.share_change_delay = 1ms;
  LargeJob job(scenario, get_large_job_puzzle());
  const JobOptions options{.force = true, .representation = RepresentationKind::kMatrices};
  const std::string paused_id = job.submit_job(0, options, JobPriority::kLow);
  job.wait_for_depth(0, 10);
  for (const NodeId node_id : {1, 2}) job.submit_job(node_id, options);
  job.select_job(paused_id);
  job.wait_for_job(0, [](const Job& reply) { return reply.progress.value().node_count == 1; });
  for (NodeId index = 0; index < 20; ++index) job.submit_job(1 + (index % 2), options);
  job.select_job(paused_id);
  const auto is_queued = [](const Job& reply) { return reply.state == JobState::kQueued; };
  job.wait_for_job(0, is_queued);
  terminate_nodes(job, {0});
  job.wait_for_job(1, is_queued);
  // Unlike a queued job, a cancelled one shows its progress.
  job.cluster.get_service(1).cancel_job(paused_id, [](const ServiceResult<Job>&) {});
  const SearchProgress progress = job.wait_for_end(1).progress.value();
  EXPECT_GT(progress.depth_histogram.size(), 10);
  EXPECT_EQ(progress.node_count, 1);
}

TEST(PlannedStopTest, NodeThatHasJustAcceptedAnInvitationCausesNoRecovery) {
  RunningJob job(create_long_job_scenario(4, 1));
  terminate_nodes(job, {3});
  job.wait_for_depth(0, 40);
  const std::uint64_t addition_count = job.count_probes("engine.add_members");
  job.simulator.start_node(3);
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.count_probes("engine.add_members") > addition_count; }, 60s));
  terminate_nodes(job, {3});
  expect_no_repeated_work(job, 0);
}

// The replay of a handover is then the last exchange of the leaving node.
TEST(PlannedStopTest, HandoverInNarrowDepthsCausesNoRecovery) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Scenario scenario = create_large_job_scenario(5, seed);
    scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
    scenario.tuning.acknowledgement_interval = 100ms;  // Longer than the polls of a stop are apart.
    scenario.tuning.positions_per_thread = 100;
    RunningJob job(scenario, 5);
    job.wait_for_job(0, [](const Job& reply) { return reply.progress.value().node_count > 1; });
    job.wait_for_job(0, [](const Job& reply) { return reply.progress.value().node_count == 1; });
    terminate_nodes(job, {0});
    expect_no_repeated_work(job, 1);
  }
}

void run_until_last_depth(LargeJob& job, const JobOptions& options) {
  job.submit_job(0, options);
  // The search ends with this empty depth, before a handover could.
  const std::size_t last_depth = get_large_job_puzzle().result.depth_histogram.size();
  Simulator& simulator = job.cluster.simulator;
  ASSERT_TRUE(simulator.run_until(
      [&] { return simulator.get_environment(0).search_metrics.depth == last_depth; }, 1h));
}

void run_until_analysis(LargeJob& job) { run_until_last_depth(job, {.analyze = true}); }

TEST(PlannedStopTest, DriverStoresTheOutcomeOfASearchThatEndsDuringItsStop) {
  LargeJob job(create_long_job_scenario(3, 1), get_large_job_puzzle());
  run_until_last_depth(job, {});
  EXPECT_LT(terminate_nodes(job, {0}) / 1ms, 2000);
  expect_no_repeated_work(job, 1);
}

void run_until_search_end(RunningJob& job) {
  ASSERT_TRUE(job.simulator.run_until(
      [&] { return job.cluster.get_service(0).get_metrics().searches_completed > 0; }, 1h));
}

TEST(PlannedStopTest, DriverStoresTheOutcomeOfASearchThatHasJustEnded) {
  RunningJob job(create_long_job_scenario(3, 1));
  run_until_search_end(job);
  EXPECT_LT(terminate_nodes(job, {0}) / 1ms, 1000);
  expect_no_repeated_work(job, 1);
}

TEST(PlannedStopTest, OutcomeThatCannotBeStoredDelaysTheStopByAtMostThreeSeconds) {
  RunningJob job(create_long_job_scenario(3, 1));
  run_until_search_end(job);
  for (const NodeId node_id : {1, 2}) job.simulator.crash_node(node_id);
  EXPECT_LT(terminate_nodes(job, {0}) / 1ms, 3200);
  for (const NodeId node_id : {0, 1, 2}) job.simulator.start_node(node_id);
  job.verify_result(1);
}

TEST(PlannedStopTest, StopAtTheStartOfAnAnalysisRepeatsNoWork) {
  LargeJob job(create_long_job_scenario(3, 1), get_large_job_puzzle());
  run_until_analysis(job);
  terminate_nodes(job, {0});
  expect_no_repeated_work(job, 1);
}

TEST(RetirementTest, DriverWithAHungDiskPassesOnABlockedAnalysis) {
  LargeJob job(create_long_job_scenario(3, 1), get_large_job_puzzle());
  run_until_analysis(job);
  for (const ExecutorKind kind : {ExecutorKind::kFile, ExecutorKind::kCompute})
    job.cluster.simulator.block_executor(0, kind, 100h);
  const std::string analysis_id = job.wait_for_job(1, [](const Job&) { return true; }).id;
  job.submit_job(0, {.force = true});  // Its attempt makes the node probe its disk.
  job.select_job(analysis_id);
  const Job ended = job.wait_for_end(1);
  EXPECT_TRUE(ended.outcome.value().analysis);
  EXPECT_EQ(ended.outcome->result, get_large_job_puzzle().result);
  EXPECT_EQ(ended.outcome->statistics.recoveries, 1);
  EXPECT_LT(ended.outcome->statistics.positions_expanded,
            3 * ended.outcome->result.reachable_positions / 2)
      << "only the driver's part of the search may be repeated";
  EXPECT_NE(ended.driver_id, 0);
}

TEST(PlannedStopTest, JobThatStartsDuringTheAnalysisIsHandedOver) {
  LargeJob job(create_long_job_scenario(3, 1), get_large_job_puzzle());
  run_until_analysis(job);
  terminate_nodes(job, {0}, [&] {
    job.cluster.simulator.run_for(10ms);
    job.submit_job(0);
  });
  expect_no_repeated_work(job, 1);
}

TEST(PlannedStopTest, JobThatStartsDuringAHandoverIsHandedOver) {
  RunningJob job(create_long_job_scenario(3, 1));
  terminate_nodes(job, {0}, [&] {
    job.simulator.run_for(10ms);
    job.submit_job(0, {.max_positions = 100'000});
  });
  expect_no_repeated_work(job, 1);
}

TEST(PlannedStopTest, JobThatArrivesDuringTheLastHandoverRepeatsNoWork) {
  std::size_t started_job_count = 0;
  // The arrivals cover the whole stop, however long it takes.
  bool has_stopped = false;
  for (Duration delay = 0ms; !has_stopped; delay += 125ms) {
    ASSERT_LT(delay, 60s);
    RunningJob job(create_long_job_scenario(3, 1), 5);
    Simulator& simulator = job.simulator;
    std::size_t depth = 0;  // Of the last job, when the node stops.
    terminate_nodes(job, {0}, [&] {
      // The handover of this job outlasts that of the first.
      simulator.run_for(500ms);
      job.submit_job(0, {.max_positions = 100'000});
      simulator.run_for(delay);
      has_stopped = !simulator.is_running(0);
      if (has_stopped) return;
      std::optional<std::string> last_id;
      job.cluster.get_service(0).submit_jobs(
          {{"", get_large_job_puzzle().canonical_puzzle, "", {.max_positions = 200'000}}}, SIZE_MAX,
          [&](const auto& result) { last_id = std::get<std::vector<Job>>(result).at(0).id; });
      // The node can finish its stop before it replies.
      ASSERT_TRUE(simulator.run_until([&] { return last_id || !simulator.is_running(0); }, 60s));
      if (!last_id) return;
      job.select_job(*last_id);
      job.wait_for_job(1, [&](const Job& current) {
        if (!simulator.is_running(0)) return true;
        if (current.progress) depth = current.progress->depth_histogram.size();
        return false;
      });
    });
    const std::uint64_t recovery_count = job.verify_result(1).recoveries;
    EXPECT_TRUE(depth == 0 || recovery_count == 0) << "delay=" << delay / 1ms << " ms";
    if (depth > 0) ++started_job_count;
  }
  EXPECT_GT(started_job_count, 0);
}

TEST(PlannedStopTest, RecoveriesAreCountedAcrossAStopOfAllNodes) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.snapshot_interval = 1h;
  RunningJob job(scenario);
  job.simulator.restart_node(2);
  job.wait_for_depth(0, 60);
  terminate_nodes(job, {0, 1, 2});
  for (NodeId node_id = 0; node_id < 3; ++node_id) job.simulator.start_node(node_id);
  EXPECT_GE(job.verify_result(0).recoveries, 2);
}

TEST(PlannedStopTest, LaterFaultDoesNotCountEarlierHandoversAsRecoveries) {
  for (const bool crashes_driver : {false, true}) {
    RunningJob job(create_long_job_scenario(3, 1));
    const auto wait_for_driver = [&] {
      const Job running = job.wait_for_job(
          0, [](const Job& reply) { return reply.progress && reply.progress->node_count == 3; });
      return job.wait_for_depth(0, running.progress.value().depth_histogram.size() + 3)
          .driver_id.value();
    };
    for (int restart_count = 0; restart_count < 3; ++restart_count)
      restart_node_gracefully(job, wait_for_driver());
    const NodeId driver_id = wait_for_driver();
    job.simulator.crash_node(crashes_driver ? driver_id : (driver_id + 1) % 3);
    EXPECT_EQ(job.verify_result((driver_id + 2) % 3).recoveries, 1)
        << "crashes_driver=" << crashes_driver;
  }
}

// Submits more jobs to node 0 than it starts. Returns the IDs of the last ones, which stay queued.
std::vector<std::string> fill_queue(LargeJob& job) {
  std::vector<std::string> job_ids(14);
  std::ranges::generate(job_ids, [&] { return job.submit_job(0, {.force = true}); });
  job.cluster.simulator.run_for(1s);
  return {job_ids.end() - 2, job_ids.end()};
}

Scenario create_short_queue_scenario() {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.memory_capacities = {{0, 12'000'000}, {1, 12'000'000}, {2, 12'000'000}};
  return scenario;
}

TEST(PlannedStopTest, RollingRestartAddsNoRecoveryToQueuedJobs) {
  LargeJob job(create_short_queue_scenario(), get_large_job_puzzle(), {.wait_timeout = 1h});
  const std::vector<std::string> queued_ids = fill_queue(job);
  for (NodeId node_id = 0; node_id < 3; ++node_id) restart_node_gracefully(job, node_id);
  for (const std::string& job_id : queued_ids) {
    job.select_job(job_id);
    expect_no_repeated_work(job, 0);
  }
}

TEST(PlannedStopTest, QueuedJobCountsACrashButNoPlannedStop) {
  LargeJob job(create_short_queue_scenario(), get_large_job_puzzle(), {.wait_timeout = 1h});
  job.select_job(fill_queue(job).back());
  restart_node_gracefully(job, 0);
  const NodeId driver_id = job.wait_for_depth(0, kFaultDepth).driver_id.value();
  job.cluster.simulator.crash_node(driver_id);
  EXPECT_EQ(job.wait_for_end((driver_id + 1) % 3).outcome.value().statistics.recoveries, 1);
}

TEST(PlannedStopTest, StopOfAllNodesAddsNoRecoveryToQueuedJobs) {
  LargeJob job(create_short_queue_scenario(), get_large_job_puzzle(), {.wait_timeout = 1h});
  job.select_job(fill_queue(job).back());
  terminate_nodes(job, {0, 1, 2});
  for (NodeId node_id = 0; node_id < 3; ++node_id) job.cluster.simulator.start_node(node_id);
  expect_no_repeated_work(job, 1);
}

TEST(PlannedStopTest, ManyJobsMoveToOneBusyNode) {
  constexpr int kJobCount = 20;
  Scenario scenario = create_large_job_scenario(2, 1);
  scenario.options.work_duration = {20ms, 40ms, 0, 40ms};
  LargeJob job(scenario, get_large_job_puzzle(), {.wait_timeout = 10h});
  std::vector<std::string> job_ids;
  for (int index = 0; index < kJobCount; ++index)
    job_ids.push_back(job.submit_job(0, {.max_positions = 1'000'000U + index}));
  for (int index = 0; index < 3; ++index)
    job.submit_job(1, {.max_positions = 2'000'000U + index}, JobPriority::kHigh);
  job.cluster.simulator.run_for(20s);
  EXPECT_LT(terminate_nodes(job, {0}) / 1s, 30);
  job.cluster.simulator.start_node(0);
  for (const std::string& job_id : job_ids) {
    job.select_job(job_id);
    expect_no_repeated_work(job, 1);
  }
}

TEST(PlannedStopTest, StarvedNodeIsNoSourceForTheReplayOfAStop) {
  for (const NodeId starved_id : {0, 1}) {
    SCOPED_TRACE(testing::Message() << "starved_id=" << starved_id);
    RunningJob job(create_large_job_scenario(5, 1), 70);
    job.simulator.slow_down_node(starved_id, 100);
    // The round then outlasts the detection, while the node answers every ping.
    job.simulator.block_executor(starved_id, ExecutorKind::kCompute, 5500ms);
    const Duration stop_time = terminate_nodes(job, {3}, [&] {
      for (int count = 0; count < 60 && job.simulator.is_running(3); ++count) {
        job.simulator.pause_node(starved_id);
        job.simulator.run_for(700ms);
        job.simulator.resume_node(starved_id);
        job.simulator.run_for(10ms);
      }
    });
    // One detection takes up to 7 s. As a source, the node would need seconds for each round.
    EXPECT_LT(stop_time / 1ms, 9000);
    EXPECT_EQ(job.verify_result(2).recoveries, 1);
  }
}

TEST(PlannedStopTest, SmallJobDoesNotDelayAStop) {
  LargeJob job(create_short_queue_scenario(), get_large_job_puzzle());
  job.cluster.simulator.block_executor(0, ExecutorKind::kCompute, 1h);
  job.submit_job(0);
  EXPECT_LT(terminate_nodes(job, {0}) / 1ms, 1000);
  expect_no_repeated_work(job, 1);
}

TEST(RetirementTest, SearchContinuesWhenAllNodesAreFarFromTheWorkers) {
  Scenario scenario = create_large_job_scenario(16, 1);
  scenario.options.worker_count = 13;
  scenario.tuning.retirement_duration = 1h;
  RunningJob job(scenario, 20);
  job.network.set_message_hook([](const Message& message) {
    return MessageAction{.extra_delay =
                             (message.sender < 3) != (message.receiver < 3) ? 60ms : 0ms};
  });
  const Duration start_time = job.simulator.get_time();
  job.wait_for_job(0, [&](const Job& shown) {
    return shown.has_ended() || job.simulator.get_time() > start_time + 2min;
  });
  ASSERT_LT((job.simulator.get_time() - start_time) / 1s, 120);
  EXPECT_GE(job.count_probes("engine.retire_member"), 3);
  EXPECT_LT(job.count_probes("handover_on_driver_request"), 10);
  job.verify_result(0);
}

}  // namespace
}  // namespace neroli::simulation
