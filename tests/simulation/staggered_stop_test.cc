// Planned stops of several workers, in which the handover of one invites those that have already
// handed over. Durations are simulated time.

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

// A failed attempt of a handover is not always counted in `recoveries`, but is always logged.
class WarningCapture {
 public:
  WarningCapture() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "warnings", std::make_shared<spdlog::sinks::ostream_sink_st>(stream_)));
    spdlog::default_logger()->set_level(spdlog::level::warn);
  }
  WarningCapture(const WarningCapture&) = delete;
  WarningCapture& operator=(const WarningCapture&) = delete;
  ~WarningCapture() { spdlog::set_default_logger(previous_logger_); }

  [[nodiscard]] std::string get_text() const { return stream_.str(); }

 private:
  std::ostringstream stream_;
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

// Sends SIGTERM to three of four workers, `signal_interval` apart, while two jobs run.
void check_staggered_stop(Duration signal_interval) {
  SCOPED_TRACE(testing::Message() << "signal_interval=" << signal_interval / 1ms << " ms");
  Scenario scenario = create_long_job_scenario(7, 1);
  scenario.options.worker_count = 4;
  LargeJob job(scenario, get_large_job_puzzle());
  const std::vector job_ids{job.submit_job(0), job.submit_job(1, {.max_positions = 100'000})};
  job.wait_for_depth(1, kFaultDepth);

  const WarningCapture warnings;
  Simulator& simulator = job.cluster.simulator;
  const std::vector<NodeId> stopping_ids{4, 5, 6};
  for (const NodeId node_id : stopping_ids) {
    const auto exit_process = [&simulator, node_id] {
      simulator.schedule_action({}, [&simulator, node_id] { simulator.crash_node(node_id); });
    };
    simulator.get_software<MemberService>(node_id).hand_over_searches(exit_process);
    simulator.run_for(signal_interval);
  }
  const auto is_running = [&](NodeId node_id) { return simulator.is_running(node_id); };
  ASSERT_TRUE(
      simulator.run_until([&] { return std::ranges::none_of(stopping_ids, is_running); }, 20s));
  for (const std::string& job_id : job_ids) {
    job.select_job(job_id);
    const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
    EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
    EXPECT_EQ(outcome.statistics.recoveries, 0);
  }
  EXPECT_EQ(warnings.get_text().find("attempt ended"), std::string::npos) << warnings.get_text();
}

TEST(PlannedStopTest, StaggeredWorkerStopsAbortNoAttempt) {
  for (Duration interval = 250ms; interval <= 1s; interval += 250ms) check_staggered_stop(interval);
}

}  // namespace
}  // namespace neroli::simulation
