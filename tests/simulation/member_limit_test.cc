#include <gmock/gmock.h>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// The worker's memory holds runs, but not the matrix plan of get_large_job_puzzle().
Scenario create_small_worker_scenario() {
  Scenario scenario = create_large_job_scenario(4, 1);
  scenario.options.worker_count = 1;
  scenario.memory_capacities[3] = 100'000;
  return scenario;
}

SearchStatistics solve_with_small_worker(const Scenario& scenario, RepresentationKind kind) {
  LargeJob job(scenario, get_large_job_puzzle());
  job.submit_job(0, {.representation = kind});
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
  EXPECT_EQ(outcome.statistics.representation, RepresentationKind::kMatrices);
  return outcome.statistics;
}

// `auto` searches it with labels.
SolvedPuzzle create_open_lot() {
  SolvedPuzzle lot;  // 9^7 positions.
  lot.canonical_puzzle =
      serialize_puzzle(parse_puzzle(R"({"kind": "parking", "target": "A", "start": [
      "AA........", "BB........", "CC........", "DD........", "EE........", "FF........",
      "GG........"]})"));
  return lot;
}

// The positions of its optimal solutions need over 1 MB.
SolvedPuzzle create_lot_with_many_solutions() {
  SolvedPuzzle lot;
  lot.canonical_puzzle =
      serialize_puzzle(parse_puzzle(R"({"kind": "parking", "target": "A", "start": [
      "............", "..BCDEFGHIJK", "AABCDEFGHIJK", "............", "............"]})"));
  return lot;
}

TEST(MemberLimitTest, AWorkerThatCannotHoldThePlanStaysOut) {
  EXPECT_EQ(solve_with_small_worker(create_small_worker_scenario(), RepresentationKind::kMatrices)
                .recoveries,
            0);
}

TEST(MemberLimitTest, AMemberThatCannotHoldThePlanLeavesAtTheConversion) {
  Scenario scenario = create_small_worker_scenario();
  scenario.tuning.conversion_depth = kFaultDepth;
  EXPECT_GT(solve_with_small_worker(scenario, RepresentationKind::kAuto).recoveries, 0);
}

TEST(MemberLimitTest, ASuccessorThatCannotHoldThePlanPassesTheJobOn) {
  for (const NodeId small_id : {1, 2}) {
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.memory_capacities[small_id] = 100'000;
    LargeJob job(scenario, get_large_job_puzzle());
    job.submit_job(0, {.representation = RepresentationKind::kMatrices});
    job.wait_for_depth(0, kFaultDepth);
    job.cluster.simulator.crash_node(0);
    const Job ended = job.wait_for_end(3 - small_id);
    ASSERT_TRUE(ended.outcome) << ended.error;
    EXPECT_EQ(ended.outcome->result, get_large_job_puzzle().result);
  }
}

TEST(MemberLimitTest, AForcedRepresentationWaitsForTheOnlyNodeThatCanHoldIt) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.memory_capacities = {{1, 100'000}, {2, 100'000}};
  LargeJob job(scenario, get_large_job_puzzle());
  job.submit_job(0, {.representation = RepresentationKind::kMatrices});
  job.wait_for_depth(0, kFaultDepth);
  job.cluster.simulator.crash_node(0);
  job.cluster.simulator.run_for(5min);
  job.cluster.simulator.start_node(0);
  const Job ended = job.wait_for_end(1);
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_EQ(ended.outcome->result, get_large_job_puzzle().result);
}

TEST(MemberLimitTest, AFirstDriverThatCannotHoldAForcedRepresentationPassesItToALargerNode) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.memory_capacities = {{0, 100'000}};
  LargeJob job(scenario, get_large_job_puzzle());
  job.submit_job(0, {.representation = RepresentationKind::kMatrices});
  const Job ended = job.wait_for_end(1);
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_EQ(ended.outcome->result, get_large_job_puzzle().result);
}

TEST(MemberLimitTest, AFirstDriverThatCannotStartTheSearchAddsNoRecovery) {
  for (const bool is_large_node_down : {false, true}) {
    SCOPED_TRACE(testing::Message() << "is_large_node_down=" << is_large_node_down);
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.memory_capacities = {{0, 100'000}, {1, 100'000}};
    LargeJob job(scenario, get_large_job_puzzle());
    if (is_large_node_down) job.cluster.simulator.crash_node(2);
    job.cluster.simulator.run_for(10s);
    job.submit_job(0, {.representation = RepresentationKind::kMatrices});
    job.cluster.simulator.run_for(10s);
    if (is_large_node_down) job.cluster.simulator.start_node(2);
    const SearchOutcome outcome = job.wait_for_end(1).outcome.value();
    EXPECT_EQ(outcome.statistics.recoveries, 0);
    EXPECT_EQ(outcome.statistics.positions_expanded, outcome.result.reachable_positions);
  }
}

TEST(MemberLimitTest, ASuccessorThatCannotHoldTheAnalysisPassesItToALargerNode) {
  const SolvedPuzzle lot = create_lot_with_many_solutions();
  for (const NodeId small_id : {1, 2}) {
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.memory_capacities[small_id] = 1'000'000;
    LargeJob job(scenario, lot);
    job.submit_job(0, {.analyze = true});
    job.cluster.simulator.crash_node(0);
    const Job ended = job.wait_for_end(3 - small_id);
    ASSERT_TRUE(ended.outcome) << ended.error;
    EXPECT_EQ(ended.outcome->result.reachable_positions, 3'932'160);
    // The 10 blockers move in any order, each up or down: 10! * 2^10.
    EXPECT_EQ(ended.outcome->analysis.value().optimal_solutions.value().count, "3715891200");
  }
}

TEST(MemberLimitTest, AnAnalysisWaitsForTheOnlyNodeThatCanHoldIt) {
  const SolvedPuzzle lot = create_lot_with_many_solutions();
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.memory_capacities = {{1, 1'000'000}, {2, 1'000'000}};
  LargeJob job(scenario, lot);
  job.submit_job(0, {.analyze = true});
  job.cluster.simulator.crash_node(0);
  const Job waiting = job.wait_for_job(1, [](const Job& reply) {
    return reply.has_ended() || reply.waiting_reason.starts_with("it needs more memory");
  });
  ASSERT_FALSE(waiting.has_ended()) << waiting.error;
  job.cluster.simulator.run_for(5min);
  job.cluster.simulator.start_node(0);
  const Job ended = job.wait_for_end(1);
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_TRUE(ended.outcome->analysis);
}

TEST(MemberLimitTest, AnOversizedJobWaitsOnlyForALargerNodeAlsoAfterARestartOfAllOthers) {
  const SolvedPuzzle lot = create_lot_with_many_solutions();
  for (const bool analyze : {true, false}) {
    for (const bool is_larger : {true, false}) {
      SCOPED_TRACE(testing::Message() << "analyze=" << analyze << " is_larger=" << is_larger);
      Scenario scenario = create_large_job_scenario(3, 1);
      const std::size_t capacity_bytes = analyze ? 1'000'000 : 100'000;
      scenario.memory_capacities = {{0, capacity_bytes}, {1, capacity_bytes}};
      if (!is_larger) scenario.memory_capacities[2] = capacity_bytes;
      LargeJob job(scenario, analyze ? lot : get_large_job_puzzle());
      Simulator& simulator = job.cluster.simulator;
      simulator.run_for(5s);
      for (const NodeId node_id : {0, 1, 2}) simulator.crash_node(node_id);
      for (const NodeId node_id : {0, 1}) simulator.start_node(node_id);
      simulator.run_for(10s);
      job.submit_job(0, analyze ? JobOptions{.analyze = true}
                                : JobOptions{.representation = RepresentationKind::kMatrices});
      simulator.run_for(9min);
      EXPECT_EQ(job.wait_for_job(1, [](const Job&) { return true; }).has_ended(), !is_larger);
      simulator.run_for(1min);
      EXPECT_EQ(job.wait_for_end(1).error.find("10 minutes for node 2;") != std::string::npos,
                is_larger);
    }
  }
}

TEST(MemberLimitTest, AnAnalysisDoesNotWaitForALostNodeOfEqualMemory) {
  const SolvedPuzzle lot = create_lot_with_many_solutions();
  for (const NodeId lost_id : {0, 1, 2}) {
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.memory_capacities = {{0, 1'000'000}, {1, 1'000'000}, {2, 1'000'000}};
    LargeJob job(scenario, lot);
    job.submit_job(0, {.analyze = true});
    job.cluster.simulator.crash_node(lost_id);
    EXPECT_THAT(job.wait_for_end((lost_id + 1) % 3).error, ::testing::HasSubstr("raise --memory"));
  }
}

TEST(MemberLimitTest, ARestartedNodeLearnsThatALostCoordinatorHasNoMoreMemory) {
  const SolvedPuzzle lot = create_lot_with_many_solutions();
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.memory_capacities = {{0, 1'000'000}, {1, 1'000'000}, {2, 1'000'000}};
  LargeJob job(scenario, lot);
  Simulator& simulator = job.cluster.simulator;
  simulator.run_for(5s);
  const NodeId lost_id = job.get_coordinator_id();
  const NodeId driver_id = (lost_id + 1) % 3;
  simulator.crash_node(lost_id);
  simulator.run_for(5s);
  simulator.crash_node(driver_id);
  simulator.start_node(driver_id);
  simulator.run_for(10s);
  job.submit_job(driver_id, {.analyze = true});
  EXPECT_THAT(job.wait_for_end(driver_id).error, ::testing::HasSubstr("raise --memory"));
}

TEST(MemberLimitTest, ARepresentationThatNoMemoryHoldsFailsOnASmallSuccessor) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.memory_capacities = {{1, 1'000'000}, {2, 1'000'000}};
  LargeJob job(scenario, get_large_job_puzzle());
  job.cluster.simulator.run_for(5s);
  job.cluster.simulator.block_executor(0, ExecutorKind::kCompute, 60s);
  job.submit_job(0, {.representation = RepresentationKind::kLabels});
  job.cluster.simulator.crash_node(0);
  EXPECT_THAT(job.wait_for_end(1).error, ::testing::HasSubstr("representation=labels"));
}

// Node 1 drives a job that waits for node 0, which is down.
class OversizedJobTest : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.memory_capacities = {{1, 1'000'000}, {2, 1'000'000}};
    return scenario;
  }

  void SetUp() override {
    simulator_.run_for(5s);
    simulator_.crash_node(0);
    simulator_.run_for(5s);
  }

  std::string submit_oversized_job() {
    std::string job_id = job_.submit_job(1, {.force = true, .analyze = true});
    job_.wait_for_job(2, [](const Job& reply) {
      return reply.waiting_reason.starts_with("it needs more memory");
    });
    return job_id;
  }

  SolvedPuzzle lot_ = create_lot_with_many_solutions();
  LargeJob job_{create_scenario(), lot_};
  Simulator& simulator_ = job_.cluster.simulator;
};

TEST_F(OversizedJobTest, AWaitingJobDoesNotDelayAStop) {
  submit_oversized_job();
  bool has_stopped = false;
  job_.cluster.get_service(1).hand_over_searches([&] { has_stopped = true; });
  EXPECT_TRUE(simulator_.run_until([&] { return has_stopped; }, 10s));
}

TEST_F(OversizedJobTest, WaitingJobsDoNotBlockTheQueue) {
  std::vector<std::string> job_ids(60);
  std::ranges::generate(job_ids, [this] { return submit_oversized_job(); });
  EXPECT_EQ(job_.cluster.get_service(1).get_metrics().running_search_count, 0);
  simulator_.run_for(2s);  // The last search frees its tables in the background.
  // The budget of the progress, and 1 KiB for each job's record.
  for (const NodeId node_id : {1, 2}) {
    EXPECT_LE(simulator_.get_environment(node_id).memory_accountant.get_reserved_bytes(),
              (1'000'000 / 16) + (1024 * job_ids.size()))
        << "node_id=" << node_id;
  }
  job_.submit_job(1, {.force = true});
  EXPECT_TRUE(job_.wait_for_end(1).outcome);
  for (std::size_t index = 1; index + 1 < job_ids.size(); ++index)
    job_.cluster.get_service(1).cancel_job(job_ids[index], [](const ServiceResult<Job>&) {});
  simulator_.run_for(5s);
  simulator_.start_node(0);
  for (const std::string& job_id : {job_ids.front(), job_ids.back()}) {
    job_.select_job(job_id);
    EXPECT_TRUE(job_.wait_for_end(1).outcome.value().analysis);
  }
}

TEST(MemberLimitTest, AutoFallsBackIfTheOnlyLargeNodeCannotSpill) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.run_memory_bytes = 0;
  scenario.memory_capacities = {{1, 64 << 10}, {2, 64 << 10}};
  const SolvedPuzzle lot = create_open_lot();
  LargeJob job(scenario, lot);
  job.cluster.simulator.get_disk(0).set_capacity(0);
  job.submit_job(0, {.solution_only = true});
  const Job ended = job.wait_for_end(1);
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_EQ(ended.outcome->result.optimal_moves, 1);
  EXPECT_EQ(ended.outcome->statistics.representation, RepresentationKind::kPositions);
}

TEST(MemberLimitTest, AMemberThatCouldNotHoldThePlanReturnsAfterTheFallback) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.conversion_depth = kFaultDepth;
  scenario.memory_capacities = {{0, 64 << 10}, {1, 32 << 10}};
  LargeJob job(scenario, get_large_job_puzzle());
  job.submit_job(0);
  EXPECT_EQ(job.wait_for_depth(0, 3 * kFaultDepth).progress.value().node_count, 3);
  EXPECT_EQ(job.wait_for_end(0).outcome.value().statistics.representation,
            RepresentationKind::kPositions);
}

TEST(MemberLimitTest, AFirstDriverThatCannotHoldTheAnalysisPassesItToALargerNode) {
  const SolvedPuzzle lot = create_lot_with_many_solutions();
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.memory_capacities[0] = 1'000'000;
  LargeJob job(scenario, lot);
  job.submit_job(0, {.analyze = true});
  const Job ended = job.wait_for_end(1);
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_TRUE(ended.outcome->analysis);
}

TEST(MemberLimitTest, AutoCountsNoDepthBeyondTheSolutionTowardThePositionLimit) {
  SolvedPuzzle lot;
  lot.canonical_puzzle =
      serialize_puzzle(parse_puzzle(R"({"kind": "parking", "target": "A", "start": [
      "abcdefghijkl....", "abcdefghijkl....", "...............B", "...........#AA.B",
      "................", "................", "................", "................"]})"));
  LargeJob job(create_large_job_scenario(3, 1), lot);
  for (const std::uint64_t max_positions : {1'000'000, 2'000'000'000}) {
    job.submit_job(0, {.max_positions = max_positions, .force = true, .solution_only = true});
    const Job ended = job.wait_for_end(0);
    ASSERT_TRUE(ended.outcome) << ended.error;
    EXPECT_EQ(ended.outcome->result.optimal_moves, 2);
  }
}

}  // namespace
}  // namespace neroli::simulation
