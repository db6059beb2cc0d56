// Stops that overlap another stop, a resize or a second large job, with the default timeouts.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "tests/simulation/large_job.h"
#include "tests/simulation/resize_operator.h"

namespace neroli::simulation {
namespace {

enum class Overlap : std::uint8_t { kStop, kResize, kSecondJob };

// Each seed draws the duration of the tasks, the representation, the machines and the moments.
// Node 1 never stops, and a majority always runs.
class OverlappingStopRun {
 public:
  explicit OverlappingStopRun(std::uint64_t seed)
      : random_(seed), job_(draw_scenario(seed), random_.draw_integer(20, 40)) {}

  void check_overlap(Overlap overlap) {
    std::vector<std::string> job_ids{job_.wait_for_depth(1, 0).id};
    std::optional<ResizeOperator> resize;
    const NodeId node_id = random_.draw_element(std::array{0, 0, 2, 3});
    if (overlap == Overlap::kStop) {
      stop_machine(random_.draw_element(std::array{4, 6, 7}));
    } else if (overlap == Overlap::kResize) {
      resize.emplace(simulator_, simulator_.get_environment(1).configuration,
                     std::vector<NodeId>{0, 1, 2, 3, 4});
    } else {
      job_ids.push_back(
          job_.submit_job(random_.draw_integer(0, 2), {.force = true},
                          random_.draw_boolean(0.5) ? JobPriority::kHigh : JobPriority::kNormal));
      job_.wait_for_depth(1, 10);
    }
    simulator_.run_for(draw_log_uniform(random_, 1ms, 8s));
    stop_machine(node_id);
    EXPECT_TRUE(simulator_.run_until([&] { return stopping_count_ == 0; }, 30s));
    for (const std::string& job_id : job_ids) {
      job_.select_job(job_id);
      const SearchStatistics statistics = job_.verify_result(1);
      EXPECT_EQ(statistics.recoveries, 0);
      EXPECT_EQ(statistics.positions_expanded, get_large_job_puzzle().result.reachable_positions);
    }
  }

 private:
  Scenario draw_scenario(std::uint64_t seed) {
    Scenario scenario = create_large_job_scenario(8, seed);
    scenario.options.worker_count = 1;
    const Duration task_time = draw_log_uniform(random_, 5ms, 200ms);
    scenario.options.work_duration = {task_time / 2, task_time, 0, task_time};
    scenario.tuning.min_lookahead_key_count = 1;
    scenario.tuning.has_small_bands = true;
    if (random_.draw_boolean(0.5)) scenario.tuning.conversion_depth = random_.draw_integer(5, 50);
    return scenario;
  }

  void stop_machine(NodeId node_id) {
    ++stopping_count_;
    job_.cluster.hand_over_searches(node_id, [this, node_id] {
      simulator_.schedule_action({}, [this, node_id] {
        --stopping_count_;
        simulator_.restart_node(node_id);
      });
    });
  }

  Random random_;
  RunningJob job_;
  Simulator& simulator_ = job_.simulator;
  int stopping_count_ = 0;
};

class OverlappingStopTest : public testing::TestWithParam<Overlap> {};

TEST_P(OverlappingStopTest, RepeatsNoWork) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    OverlappingStopRun(seed).check_overlap(GetParam());
  }
}

// Each node has one compute thread. The block stands for a long task of another job.
TEST(PlannedStopTest, HandoverExcludesNoMemberWhoseThreadIsBusy) {
  Scenario scenario = create_long_job_scenario(5, 1);
  scenario.tuning.drain_timeout = {};
  RunningJob job(scenario);
  bool is_released = false;
  job.cluster.hand_over_searches(2, [&] { is_released = true; });
  ASSERT_TRUE(
      job.simulator.run_until([&] { return job.count_probes("engine.handover") > 0; }, 10s));
  job.simulator.block_executor(1, ExecutorKind::kCompute, 8s);
  EXPECT_TRUE(job.simulator.run_until([&] { return is_released; }, 30s));
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
}

// Expected failure; see docs/known-issues.md.
TEST(PlannedStopTest, IdleMemberDoesNotWaitForTheTraceEntriesOfOthers) {
  Scenario scenario = create_long_job_scenario(9, 1);
  scenario.tuning.max_trace_interval = 1;
  scenario.tuning.max_frame_size = 100;
  RunningJob job(scenario, 60);
  const std::string job_id = job.wait_for_depth(0, 0).id;
  job.submit_job(1, {.force = true}, JobPriority::kHigh);
  job.select_job(job_id);
  job.wait_for_job(0, [](const Job& shown) { return shown.progress.value().node_count <= 3; });
  bool is_released = false;
  const Duration start_time = job.simulator.get_time();
  job.cluster.hand_over_searches(5, [&] { is_released = true; });
  ASSERT_TRUE(job.simulator.run_until([&] { return is_released; }, 10min));
  EXPECT_EQ(job.count_probes("engine.recovery"), 0);
  const auto stop_seconds = (job.simulator.get_time() - start_time) / 1s;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stop_seconds, 5), "stop_seconds");
}

INSTANTIATE_TEST_SUITE_P(Kinds, OverlappingStopTest,
                         testing::Values(Overlap::kStop, Overlap::kResize, Overlap::kSecondJob));

}  // namespace
}  // namespace neroli::simulation
