#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <span>

#include "design/analysis/puzzle_edit.h"
#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"
#include "puzzle/position.h"
#include "puzzle/result_json.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/simulation/analysis_check.h"
#include "tests/simulation/large_job.h"
#include "tests/simulation/representation_check.h"

namespace neroli::simulation {
namespace {

// The seed draws the cluster, the options, the faults, and where the removals run. Returns false
// if the puzzle is not compared.
bool compare_analysis(const Puzzle& puzzle, RepresentationKind kind, std::uint64_t seed) {
  const std::optional<PuzzleAnalysis> expected = compute_reference_analysis(puzzle, 30'000);
  if (!expected || list_pieces(puzzle).size() == 1) return false;
  const SolvedPuzzle solved = solve_puzzle("analyzed", puzzle);
  Scenario scenario = create_large_job_scenario(1 + (seed % 5), seed);
  scenario.tuning = draw_scenario(seed, scenario.options.node_count).tuning;
  scenario.tuning.max_local_removal_positions = std::array{0, 400, 400'000}.at(seed % 3);
  if (seed % 4 < 2) scenario.tuning.trace_memory_bytes = 4096;
  LargeJob job(scenario, solved);
  const bool is_solution_only = seed % 7 == 0 && !puzzle.goals.empty();
  job.submit_job(0, {.find_hardest_start = seed % 7 == 1,
                     .representation = kind,
                     .analyze = true,
                     .solution_only = is_solution_only});
  if (seed % 2 == 1) restart_members(job.cluster.simulator);
  const Job ended = job.wait_for_end(0);
  if (ended.error.ends_with("representation=auto")) return false;
  EXPECT_EQ(ended.error, "") << "seed=" << seed;
  const SearchOutcome& outcome = ended.outcome.value();
  EXPECT_EQ(encode_analysis(puzzle, outcome.analysis.value()), encode_analysis(puzzle, *expected))
      << "seed=" << seed;
  PuzzleResult expected_result = solved.result;
  if (is_solution_only) expected_result.clear_counts();
  EXPECT_EQ(outcome.result, expected_result) << "seed=" << seed;
  return true;
}

void compare_analyses(const std::function<Puzzle(std::uint64_t)>& generate_puzzle,
                      RepresentationKind kind) {
  int compared_count = 0;
  for (std::uint64_t seed = 0; compared_count < 60; ++seed)
    compared_count += compare_analysis(generate_puzzle(seed), kind, seed) ? 1 : 0;
}

Puzzle generate_small_puzzle(std::uint64_t seed) {
  return generate_random_puzzle(seed, BoardSize::kSmall);
}

TEST(AnalysisTest, PositionsEqualABruteForce) {
  compare_analyses([](std::uint64_t seed) { return generate_random_puzzle(seed); },
                   RepresentationKind::kAuto);
}

TEST(AnalysisTest, WeightedPositionsEqualABruteForce) {
  const std::uint64_t delayed_count = get_probe_counts()["engine.count_delayed_positions"];
  compare_analyses(generate_weighted_puzzle, RepresentationKind::kAuto);
  EXPECT_GT(get_probe_counts()["engine.count_delayed_positions"], delayed_count);
}

TEST(AnalysisTest, MatricesEqualABruteForce) {
  compare_analyses(generate_small_puzzle, RepresentationKind::kMatrices);
}

TEST(AnalysisTest, LabelsEqualABruteForce) {
  compare_analyses(generate_random_lot, RepresentationKind::kLabels);
}

TEST(AnalysisTest, RuleKeysEqualABruteForce) {
  compare_analyses(generate_random_rule_puzzle, RepresentationKind::kAuto);
}

TEST(AnalysisTest, CountsAcrossAConversionAtAnyDepth) {
  const std::uint64_t goal_depth = get_analyzed_puzzle().result.optimal_moves.value();
  for (const std::uint64_t depth : {0UL, 1UL, 40UL, goal_depth - 1, goal_depth, goal_depth + 1}) {
    Scenario scenario = create_large_job_scenario(3, 1);
    scenario.tuning.conversion_depth = depth;
    LargeJob job(scenario, get_analyzed_puzzle());
    job.submit_job(0, {.analyze = true});
    EXPECT_EQ(job.wait_for_end(0).outcome.value().analysis, get_expected_analysis())
        << "conversion_depth=" << depth;
  }
}

TEST(AnalysisTest, CountsBeyond64Bits) {
  SolvedPuzzle puzzle;
  puzzle.canonical_puzzle = serialize_puzzle(parse_puzzle(R"({"metric": "step", "distinct": true,
      "start": ["A...............................", "################################",
                "B...............................", "################################",
                "C..............................."],
      "goal":  ["...............................A", "................................",
                "...............................B", "................................",
                "...............................C"]})"));
  LargeJob job(create_large_job_scenario(3, 1), puzzle);
  job.submit_job(0, {.analyze = true});
  const PuzzleAnalysis analysis = job.wait_for_end(0).outcome.value().analysis.value();
  // 93! / (31!)^3
  EXPECT_EQ(analysis.optimal_solutions.value().count,
            "2080571532547465690702652742505463614012416");
}

Scenario create_removal_limit_scenario() {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.max_local_removal_positions = 0;
  scenario.tuning.min_removal_time_limit = 1s;
  scenario.tuning.removal_time_factor = 0;
  return scenario;
}

// Without X, the tiles have half of 25! positions, and the goal is in the other half.
TEST(AnalysisTest, AnUndecidedRemovalEndsTheJobByDefault) {
  SolvedPuzzle puzzle;
  puzzle.canonical_puzzle = serialize_puzzle(parse_puzzle(R"({"distinct": true, "metric": "step",
      "start": ["badce", "fghij", "klmnp", "qrstu", "vywzX"],
      "goal":  ["abcde", "fghij", "klmnp", "qrstu", "vwyz."]})"));
  LargeJob job(create_removal_limit_scenario(), puzzle);
  job.submit_job(0, {.analyze = true});
  const Job ended = job.wait_for_end(0);
  EXPECT_THAT(ended.error, testing::HasSubstr("whether piece X is removable"));
  EXPECT_EQ(ended.progress.value().positions_so_far, 1);
}

TEST(AnalysisTest, MaxSecondsReplacesTheDefaultLimitOfARemoval) {
  LargeJob job(create_removal_limit_scenario(), get_analyzed_puzzle());
  job.submit_job(0, {.analyze = true});
  EXPECT_THAT(job.wait_for_end(0).error, testing::HasSubstr("is removable"));
  job.submit_job(0, {.analyze = true, .max_seconds = 3600});
  EXPECT_EQ(job.wait_for_end(0).outcome.value().analysis, get_expected_analysis());
}

TEST(AnalysisTest, UndisturbedRemovalThatFillsAllDisksDoesNotStartAgain) {
  Scenario scenario = create_long_job_scenario(3, 1);
  scenario.tuning.max_local_removal_positions = 0;
  scenario.tuning.run_memory_bytes = 1;
  LargeJob job(scenario, get_analyzed_puzzle());
  auto earlier_counts = get_probe_counts();
  const auto count_probes = [&](const std::string& name) {
    return get_probe_counts()[name] - earlier_counts[name];
  };
  job.submit_job(0, {.analyze = true});
  Simulator& simulator = job.cluster.simulator;
  ASSERT_TRUE(simulator.run_until([&] { return count_probes("engine.decide_removal") > 0; }, 1h));
  simulator.run_for(5s);
  for (NodeId node_id = 0; node_id < 3; ++node_id) simulator.get_disk(node_id).set_capacity(0);
  EXPECT_THAT(job.wait_for_end(0).error, testing::HasSubstr("nodes cannot store"));
  EXPECT_EQ(count_probes("engine.start_again_with_empty_disks"), 0);
}

// Node 0 has decided one removal, and all nodes search for the second.
class RunningRemovalTest : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.tuning.max_local_removal_positions = 0;
    return scenario;
  }

  static std::uint64_t count_decisions() { return get_probe_counts()["engine.decide_removal"]; }

  void SetUp() override {
    const std::uint64_t initial_count = count_decisions();
    job_id_ = job_.submit_job(0, {.analyze = true});
    ASSERT_TRUE(simulator_.run_until([&] { return count_decisions() > initial_count; }, 1h));
    simulator_.run_for(5s);
    job_.wait_for_job(0, [](const Job& job) { return job.progress.value().node_count == 3; });
  }

  // The job's own search must not be repeated. Returns the recoveries.
  std::uint64_t verify_analysis(NodeId node_id) {
    job_.select_job(job_id_);
    const SearchOutcome outcome = job_.wait_for_end(node_id).outcome.value();
    EXPECT_EQ(outcome.analysis, get_expected_analysis());
    EXPECT_EQ(outcome.result, get_analyzed_puzzle().result);
    EXPECT_EQ(outcome.statistics.positions_expanded, outcome.result.reachable_positions);
    return outcome.statistics.recoveries;
  }

  LargeJob job_{create_scenario(), get_analyzed_puzzle()};
  Simulator& simulator_ = job_.cluster.simulator;
  std::string job_id_;
};

TEST_F(RunningRemovalTest, ShowsTheSolutionAndTheCountsOfTheJobsOwnSearch) {
  const Job job = job_.wait_for_job(1, [](const Job& reply) { return reply.progress.has_value(); });
  EXPECT_EQ(job.progress.value().depth_histogram, get_analyzed_puzzle().result.depth_histogram);
  EXPECT_EQ(job.proven_solution, get_analyzed_puzzle().result.solution);
  EXPECT_EQ(verify_analysis(0), 0);
}

TEST_F(RunningRemovalTest, RecoversFromTheLossOfAMember) {
  simulator_.crash_node(1);
  EXPECT_EQ(verify_analysis(0), 1);
}

TEST_F(RunningRemovalTest, RecoversFromTheLossOfTheDriver) {
  simulator_.crash_node(0);
  EXPECT_EQ(verify_analysis(1), 1);
}

TEST_F(RunningRemovalTest, IsHandedOverWithoutARecovery) {
  bool has_stopped = false;
  job_.cluster.get_service(0).hand_over_searches([&] { has_stopped = true; });
  ASSERT_TRUE(simulator_.run_until([&] { return has_stopped; }, 20s));
  simulator_.crash_node(0);
  EXPECT_EQ(verify_analysis(1), 0);
}

TEST_F(RunningRemovalTest, SurvivesARestartOfAllNodes) {
  for (const NodeId node_id : {0, 1, 2}) simulator_.crash_node(node_id);
  for (const NodeId node_id : {0, 1, 2}) simulator_.start_node(node_id);
  EXPECT_EQ(job_.wait_for_end(0).outcome.value().analysis, get_expected_analysis());
}

// The puzzle has one position, and is unsolvable. Without K, its first piece, it is a Huarong Dao.
class JammedPuzzleAnalysisTest : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_long_job_scenario(3, 1);
    scenario.tuning.max_local_removal_positions = 0;
    scenario.tuning.min_trace_successor_limit = 1;
    scenario.tuning.trace_memory_bytes = 4096;
    return scenario;
  }

  // Returns once all nodes have searched the puzzle without K for a while.
  std::string start_removal() {
    std::string job_id = job_.submit_job(0, {.analyze = true});
    job_.wait_for_job(0,
                      [](const Job& job) { return job.progress && job.progress->node_count == 3; });
    simulator_.run_for(20s);
    return job_id;
  }

  Puzzle puzzle_ = parse_puzzle(R"({"start": ["#K##", "IKKJ", "DGHF", "DEEF", "BAAC", "BAAC"],
                                    "goal":  ["....", ".AA.", ".AA.", "....", "....", "...."]})");
  SolvedPuzzle solved_ = solve_puzzle("jammed", puzzle_);
  LargeJob job_{create_scenario(), solved_, {.wait_timeout = 1h}};
  Simulator& simulator_ = job_.cluster.simulator;
};

TEST_F(JammedPuzzleAnalysisTest, ACancellationWithoutTheDriverStoresNoProgressOfARemoval) {
  const std::string job_id = start_removal();
  simulator_.crash_node(0);
  job_.cluster.get_service(1).cancel_job(job_id, [](const ServiceResult<Job>&) {});
  const Job ended = job_.wait_for_end(2);
  ASSERT_EQ(ended.state, JobState::kCancelled);
  ASSERT_TRUE(ended.progress);
  EXPECT_EQ(ended.progress->depth_histogram, solved_.result.depth_histogram);
  EXPECT_FALSE(ended.progress->best_known_solution);
}

TEST_F(JammedPuzzleAnalysisTest, ARestartOfAllNodesCountsNoExpansionOfARemoval) {
  start_removal();
  for (const NodeId node_id : {0, 1, 2}) simulator_.crash_node(node_id);
  for (const NodeId node_id : {0, 1, 2}) simulator_.start_node(node_id);
  const SearchStatistics statistics = job_.wait_for_end(0).outcome.value().statistics;
  EXPECT_EQ(statistics.recoveries, 1);
  EXPECT_EQ(statistics.positions_expanded, 2) << "an unsolvable puzzle is enumerated twice";
}

TEST_F(JammedPuzzleAnalysisTest, ARemovalThatExceedsMaxPositionsAtItsGoalDepthFailsTheJob) {
  const PuzzleResult reduced = solve_puzzle("reduced", remove_piece(puzzle_, "K").value()).result;
  const auto depths = std::span(reduced.depth_histogram).first(reduced.optimal_moves.value() + 1);
  const std::uint64_t restart_count = get_probe_counts()["engine.retain_every_depth"];
  const std::uint64_t solution_count = get_probe_counts()["scheduler_solution_written"];
  job_.submit_job(
      0, {.max_positions = std::reduce(depths.begin(), depths.end()) - 1, .analyze = true});
  EXPECT_THAT(job_.wait_for_end(0).error,
              testing::StartsWith("without piece K, the puzzle has more"));
  EXPECT_EQ(get_probe_counts()["engine.retain_every_depth"], restart_count);
  EXPECT_EQ(get_probe_counts()["scheduler_solution_written"], solution_count);
}

TEST(AnalysisTest, LargeAnalysesLeaveTheirThreadsToALaterJob) {
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.options.max_thread_count = 1;
  scenario.tuning.max_local_removal_positions = 0;
  SolvedPuzzle puzzle = get_analyzed_puzzle();
  LargeJob job(scenario, puzzle, {.wait_timeout = 2h});
  const std::uint64_t decision_count = get_probe_counts()["engine.decide_removal"];
  std::vector<std::string> job_ids(8);
  for (std::string& job_id : job_ids) job_id = job.submit_job(0, {.force = true, .analyze = true});
  ASSERT_TRUE(job.cluster.simulator.run_until(
      [&] { return get_probe_counts()["engine.decide_removal"] > decision_count; }, 2h));
  puzzle.canonical_puzzle = serialize_puzzle(parse_puzzle(R"({"start": "A..", "goal": "..A"})"));
  job.submit_job(0, {.analyze = true});
  EXPECT_TRUE(job.wait_for_end(0).outcome);
  for (const std::string& job_id : job_ids) {
    job.select_job(job_id);
    EXPECT_FALSE(job.wait_for_job(0, [](const Job&) { return true; }).has_ended());
  }
  for (const std::string& job_id : job_ids) {
    job.select_job(job_id);
    EXPECT_EQ(job.wait_for_end(0).outcome.value().analysis, get_expected_analysis());
  }
}

// Without one of B to J, only a search of 181,440 positions shows that A still covers its cell.
SolvedPuzzle create_jammed_puzzle() {
  SolvedPuzzle puzzle;
  puzzle.canonical_puzzle = serialize_puzzle(parse_puzzle(R"({"distinct": true,
      "start": ["A#BCD", "##EFG", ".#HIJ"], "goal": ["_....", ".....", "....."]})"));
  return puzzle;
}

TEST(AnalysisTest, NamesThePieceWhoseRemovalExceedsMaxPositions) {
  const SolvedPuzzle puzzle = create_jammed_puzzle();
  Scenario scenario = create_large_job_scenario(1, 1);
  scenario.tuning.max_local_removal_positions = 0;
  LargeJob job(scenario, puzzle);
  job.submit_job(0, {.max_positions = 1000, .analyze = true});
  EXPECT_THAT(job.wait_for_end(0).error,
              testing::StartsWith("without piece B, the puzzle has more than max_positions=1000"));
}

TEST(AnalysisTest, NamesThePieceWhoseRemovalExceedsMaxSeconds) {
  const SolvedPuzzle puzzle = create_jammed_puzzle();
  Scenario scenario = create_long_job_scenario(1, 1);
  scenario.tuning.max_local_removal_positions = 0;
  LargeJob job(scenario, puzzle);
  job.submit_job(0, {.analyze = true, .max_seconds = 5});
  EXPECT_THAT(job.wait_for_end(0).error,
              testing::ContainsRegex("without piece [B-J] needs more than max_seconds=5"));
}

}  // namespace
}  // namespace neroli::simulation
