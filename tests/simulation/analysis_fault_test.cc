#include <gmock/gmock.h>

#include "jobs/job_record.h"
#include "puzzle/formats/native_format.h"
#include "tests/simulation/analysis_check.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// The parameter is the seed. Each fault follows a probe of the analysis or of a mechanism that
// repeats or discards tasks.
class AnalysisFaultTest : public testing::TestWithParam<int> {
 protected:
  Scenario draw_analysis_scenario() {
    Scenario scenario = create_large_job_scenario(node_count_, GetParam());
    scenario.options.work_duration = {1ms, 20ms, 0.05, 100ms};
    SearchTuning& tuning = scenario.tuning;
    if (random_.draw_boolean(0.7)) tuning.conversion_depth = random_.draw_integer(0, 90);
    tuning.has_small_bands = true;
    tuning.min_lookahead_key_count = 1;
    tuning.min_cut_key_count = 1;
    tuning.max_mesh_size = 4;
    tuning.max_local_removal_positions = 0;
    return scenario;
  }

  void inject_fault(NodeId node_id) {
    switch (random_.draw_integer(0, 5)) {
      case 0: {
        const auto has_stopped = std::make_shared<bool>();
        job_.cluster.get_service(node_id).hand_over_searches([=] { *has_stopped = true; });
        EXPECT_TRUE(simulator_.run_until([&] { return *has_stopped; }, 60s));
        simulator_.crash_node(node_id);
        break;
      }
      case 1:
        simulator_.power_off_node(node_id);
        simulator_.get_disk(node_id).restore_snapshot({});
        break;
      case 2:
      case 3:
        simulator_.pause_node(node_id);
        break;
      case 4:
        for (NodeId id = 0; id < node_count_; ++id) simulator_.crash_node(id);
        break;
      default:
        simulator_.crash_node(node_id);
    }
    simulator_.run_for(draw_log_uniform(random_, 100ms, 10s));
    simulator_.resume_node(node_id);
    for (NodeId id = 0; id < node_count_; ++id) simulator_.start_node(id);
    simulator_.run_for(2s);
    for (NodeId id = 0; id < node_count_; ++id)
      ASSERT_TRUE(simulator_.run_until([&] { return job_.cluster.is_healthy(id); }, 60s));
  }

  Job analyze_with_faults() {
    constexpr std::array kProbes{"engine.sealed_lookahead", "engine.trace_across_nodes",
                                 "engine.decide_removal", "engine.add_members"};
    job_.submit_job(0, {.find_hardest_start = random_.draw_boolean(0.2), .analyze = true});
    Job job;
    for (int fault_count = 0; fault_count < 8 && !job.has_ended(); ++fault_count) {
      const std::string probe = random_.draw_element(kProbes);
      const std::uint64_t probe_count = get_probe_counts()[probe];
      const Duration deadline = simulator_.get_time() + draw_log_uniform(random_, 1s, 10s);
      while (get_probe_counts()[probe] == probe_count && simulator_.get_time() < deadline)
        simulator_.run_for(5ms);
      inject_fault(random_.draw_boolean(0.5) ? job.driver_id.value_or(0)
                                             : random_.draw_integer(0, node_count_ - 1));
      job = job_.wait_for_job(0, [](const Job&) { return true; });
    }
    return job_.wait_for_end(0);
  }

  bool has_files() {
    for (NodeId id = 0; id < node_count_; ++id) {
      if (simulator_.get_disk(id).get_used_bytes() > 0) return true;
    }
    return false;
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  std::size_t node_count_ = random_.draw_element(std::array{3, 3, 5, 7});
  SolvedPuzzle puzzle_ = get_analyzed_puzzle();
  LargeJob job_{draw_analysis_scenario(), puzzle_};
  Simulator& simulator_ = job_.cluster.simulator;
};

TEST_P(AnalysisFaultTest, DecidesLongRemovals) {
  const Job ended = analyze_with_faults();
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_EQ(ended.outcome->result, puzzle_.result);
  EXPECT_EQ(ended.outcome->analysis, get_expected_analysis());
}

TEST_P(AnalysisFaultTest, HashesTheGoalsOfManyDepthsOnce) {
  static const Puzzle kPuzzle = parse_toml_puzzle(R"(
      start = ["BAAC", "BAAC", "DEEF", "DGHF", "I..J"]
      goal = ["....", "....", "_...", "....", "...."])")
                                    .puzzle;
  static const PuzzleAnalysis kAnalysis = compute_reference_analysis(kPuzzle, UINT64_MAX).value();
  puzzle_ = solve_puzzle("many goals", kPuzzle);
  const Job ended = analyze_with_faults();
  ASSERT_TRUE(ended.outcome) << ended.error;
  EXPECT_EQ(ended.outcome->result, puzzle_.result);
  EXPECT_EQ(ended.outcome->analysis, kAnalysis);
}

TEST_P(AnalysisFaultTest, DeletionEndsARunningAnalysisAndErasesItsFiles) {
  const std::string id = job_.submit_job(0, {.analyze = true});
  const std::uint64_t end_count = get_probe_counts()["engine.decide_removal"] + 1;
  while (get_probe_counts()["engine.decide_removal"] < end_count) {
    ASSERT_LT(simulator_.get_time(), 1h);
    simulator_.run_for(5ms);
  }
  // The remaining removals then outlast the fault and the deletion.
  simulator_.get_options().work_duration = {200ms, 400ms, 0, 400ms};
  inject_fault(random_.draw_integer(0, node_count_ - 1));
  ASSERT_FALSE(job_.wait_for_job(0, [](const Job&) { return true; }).has_ended());
  ASSERT_TRUE(simulator_.run_until([&] { return has_files(); }, 60s));

  // This node misses the deletion. It is the driver in some seeds.
  const NodeId absent_id = random_.draw_integer(0, node_count_ - 1);
  const NodeId client_id = (absent_id + 1) % node_count_;
  random_.draw_boolean(0.5) ? simulator_.pause_node(absent_id) : simulator_.crash_node(absent_id);
  std::optional<ServiceResult<Deletion>> deletion;
  job_.cluster.get_service(client_id).delete_jobs({id}, SIZE_MAX,
                                                  [&](const auto& result) { deletion = result; });
  ASSERT_TRUE(simulator_.run_until([&] { return deletion.has_value(); }, 60s));
  EXPECT_THAT(std::get<Deletion>(deletion.value()).is_deleted, testing::ElementsAre(true));
  simulator_.resume_node(absent_id);
  simulator_.start_node(absent_id);
  simulator_.run_for(2min);
  EXPECT_FALSE(has_files());
  for (NodeId node_id = 0; node_id < node_count_; ++node_id) {
    SCOPED_TRACE(testing::Message() << "node_id=" << node_id);
    EXPECT_EQ(job_.cluster.get_service(node_id).get_metrics().running_search_count, 0);
    EXPECT_EQ(
        job_.cluster.stores[node_id].read_record(parse_job_id(id).value()).value().version.state,
        RecordState::kDeleted);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnalysisFaultTest, testing::Range(0, 8));

}  // namespace
}  // namespace neroli::simulation
