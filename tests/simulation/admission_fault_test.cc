// Random jobs and faults on nodes whose AdmissionQueue must pause claims. The nodes of
// draw_scenario have unlimited memory, so theirs never does.

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "puzzle/canonical_form.h"
#include "search/matrices/matrix_choice.h"
#include "tests/simulation/analysis_check.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// A node then exits without its handovers.
constexpr Duration kStopTimeout = 60s;

class AdmissionFaultTest : public testing::TestWithParam<int> {
 protected:
  struct SubmittedJob {
    std::string id;
    JobOptions options;
    bool is_cancelled = false;
  };

  Scenario draw_small_nodes() {
    const auto plan = choose_matrix_plan(deserialize_puzzle(puzzle_.canonical_puzzle),
                                         get_matrix_plan_limits(1 << 30));
    const std::uint64_t min_capacity_bytes = compute_min_memory_bytes(*plan);
    Scenario scenario = create_large_job_scenario(node_count_, GetParam());
    scenario.options.work_duration = {10ms, 40ms, 0, 40ms};
    scenario.options.max_thread_count = random_.draw_integer(1, 2);
    if (random_.draw_boolean(0.3)) scenario.tuning.conversion_depth = random_.draw_integer(5, 60);
    const std::uint64_t max_capacity_bytes =
        random_.draw_boolean(0.5) ? 2 * min_capacity_bytes : 12'000'000;
    for (NodeId node_id = 0; node_id < node_count_; ++node_id) {
      scenario.memory_capacities[node_id] =
          random_.draw_integer(max_capacity_bytes * 7 / 10, max_capacity_bytes);
    }
    scenario.tuning.max_local_removal_positions = 0;
    return scenario;
  }

  void submit_analysis(NodeId node_id, JobPriority priority) {
    puzzle_ = get_analyzed_puzzle();
    const JobOptions options{.force = true, .analyze = true};
    jobs_.push_back({job_.submit_job(node_id, options, priority), options});
    puzzle_ = get_large_job_puzzle();
  }

  void submit_random_job(NodeId node_id) {
    const auto priority =
        static_cast<JobPriority>(static_cast<int>(random_.draw_integer(0, 2)) - 1);
    if (random_.draw_boolean(0.1)) return submit_analysis(node_id, priority);
    JobOptions options{.force = true};
    if (random_.draw_boolean(0.4)) options.representation = RepresentationKind::kMatrices;
    options.solution_only = random_.draw_boolean(0.2);
    options.find_hardest_start = !options.solution_only && random_.draw_boolean(0.1);
    if (options.solution_only && options.representation == RepresentationKind::kAuto)
      options.method = SearchMethod::kBounded;
    jobs_.push_back({job_.submit_job(node_id, options, priority), options});
  }

  void stop_nodes(const std::vector<NodeId>& node_ids) {
    for (const NodeId node_id : node_ids) {
      job_.cluster.get_service(node_id).hand_over_searches([this, node_id] {
        simulator_.schedule_action({}, [this, node_id] { simulator_.crash_node(node_id); });
      });
    }
    const auto is_running = [this](NodeId node_id) { return simulator_.is_running(node_id); };
    const bool has_stopped = simulator_.run_until(
        [&] { return std::ranges::none_of(node_ids, is_running); }, kStopTimeout);
    EXPECT_TRUE(has_stopped || has_crashes_);
    for (const NodeId node_id : node_ids) simulator_.crash_node(node_id);
  }

  void inject_random_fault(NodeId node_id) {
    std::vector<NodeId> all_ids(node_count_);
    std::iota(all_ids.begin(), all_ids.end(), 0);
    // A stop of all nodes has no successor, so it counts as a crash.
    switch (has_crashes_ ? random_.draw_integer(0, 7) : random_.draw_integer(1, 3)) {
      case 0:
        stop_nodes(all_ids);
        break;
      case 1: {
        SubmittedJob& job = jobs_.at(random_.draw_integer(0, jobs_.size() - 1));
        job.is_cancelled = true;
        job_.cluster.get_service(node_id).cancel_job(job.id, [](const auto&) {});
        break;
      }
      case 2:
      case 3:
        stop_nodes({node_id});
        break;
      case 4:
        simulator_.power_off_node(node_id);
        if (random_.draw_boolean(0.5)) simulator_.get_disk(node_id).restore_snapshot({});
        break;
      case 5:
        simulator_.pause_node(node_id);
        break;
      case 6:
        for (const NodeId id : all_ids) simulator_.crash_node(id);
        break;
      default:
        simulator_.crash_node(node_id);
    }
    simulator_.run_for(draw_log_uniform(random_, 10ms, 10s));
    simulator_.resume_node(node_id);
    for (const NodeId id : all_ids) simulator_.start_node(id);
    const auto is_healthy = std::bind_front(&Cluster::is_healthy, &job_.cluster);
    simulator_.run_for(2s);
    ASSERT_TRUE(
        simulator_.run_until([&] { return std::ranges::all_of(all_ids, is_healthy); }, 60s));
  }

  void verify_job(const SubmittedJob& submitted) {
    SCOPED_TRACE(submitted.id);
    job_.select_job(submitted.id);
    const Duration deadline = simulator_.get_time() + 30min;
    Job ended;
    while (!(ended = job_.wait_for_job(0, [](const Job&) { return true; })).has_ended()) {
      ASSERT_LT(simulator_.get_time(), deadline) << ended.waiting_reason;
      simulator_.run_for(1s);
    }
    if (submitted.is_cancelled && ended.state == JobState::kCancelled) return;
    ASSERT_TRUE(ended.outcome) << ended.error;
    if (submitted.options.analyze) {
      EXPECT_EQ(ended.outcome->result, get_analyzed_puzzle().result);
      EXPECT_EQ(ended.outcome->analysis, get_expected_analysis());
      return;
    }
    const auto& result = ended.outcome->result;
    const SearchStatistics& statistics = ended.outcome->statistics;
    EXPECT_EQ(result.solution, puzzle_.result.solution);
    if (submitted.options.solution_only) return;
    EXPECT_EQ(result, puzzle_.result);
    EXPECT_GE(statistics.positions_expanded, result.reachable_positions);
    EXPECT_LE(statistics.positions_expanded, result.reachable_positions *
                                                 (statistics.recoveries + 1) *
                                                 (submitted.options.find_hardest_start ? 2 : 1));
    EXPECT_TRUE(has_crashes_ || statistics.recoveries == 0);
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  std::size_t node_count_ = random_.draw_element(std::array{1, 2, 3, 3, 3, 5});
  bool has_faults_ = random_.draw_boolean(0.85);
  bool has_crashes_ = has_faults_ && random_.draw_boolean(0.6);
  SolvedPuzzle puzzle_ = get_large_job_puzzle();
  LargeJob job_{draw_small_nodes(), puzzle_};
  Simulator& simulator_ = job_.cluster.simulator;
  std::vector<SubmittedJob> jobs_;
};

TEST_P(AdmissionFaultTest, EndsEveryJobExactlyAndReleasesEveryClaim) {
  for (int burst_count = 0; burst_count < 4; ++burst_count) {
    const NodeId driver_id = random_.draw_integer(0, node_count_ - 1);
    for (std::uint64_t count = random_.draw_integer(1, 8); count > 0; --count) {
      submit_random_job(driver_id);
      simulator_.run_for(draw_log_uniform(random_, 1ms, 2s));
    }
    for (std::uint64_t count = has_faults_ ? random_.draw_integer(1, 3) : 0; count > 0; --count)
      ASSERT_NO_FATAL_FAILURE(inject_random_fault(random_.draw_integer(0, node_count_ - 1)));
  }
  for (NodeId node_id = 0; node_id < node_count_; ++node_id)
    submit_analysis(node_id, JobPriority::kLow);
  for (const SubmittedJob& submitted : jobs_) ASSERT_NO_FATAL_FAILURE(verify_job(submitted));
  simulator_.run_for(30s);
  for (const auto& [node_id, host] : job_.cluster.search_hosts) {
    const AdmissionQueue& queue = host->get_admission_queue();
    for (int index = 0; index <= static_cast<int>(JobPhase::kTables); ++index) {
      const auto phase = static_cast<JobPhase>(index);
      EXPECT_EQ(queue.count_granted(phase) + queue.count_waiting(phase), 0)
          << "node_id=" << node_id << " phase=" << index;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AdmissionFaultTest, testing::Range(0, 4));

}  // namespace
}  // namespace neroli::simulation
