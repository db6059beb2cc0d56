// Rented workers vanish together, or are replaced one after another.

#include <gmock/gmock.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr NodeId kNodeCount = 3;

Scenario create_rented_scenario(std::size_t worker_count) {
  Scenario scenario = create_long_job_scenario(kNodeCount + worker_count, /*seed=*/1);
  scenario.options.worker_count = worker_count;
  return scenario;
}

// Returns the share of the positions that are expanded again.
double lose_all_workers(const Scenario& scenario) {
  constexpr std::size_t kLateDepth = 65;
  RunningJob job(scenario, kLateDepth);
  for (NodeId id = kNodeCount; id < scenario.options.node_count; ++id)
    job.simulator.power_off_node(id);
  const auto expanded_count = static_cast<double>(job.verify_result(0).positions_expanded);
  return (expanded_count / static_cast<double>(get_large_job_puzzle().result.reachable_positions)) -
         1;
}

// With 20 workers, the nodes take longer to store a checkpoint than its interval.
TEST(WorkerLossTest, NodesResumeFromTheLastCheckpoint) {
  for (const std::size_t worker_count : {9, 20}) {
    SCOPED_TRACE(testing::Message() << "worker_count=" << worker_count);
    EXPECT_LT(lose_all_workers(create_rented_scenario(worker_count)), 0.3);
  }
}

TEST(WorkerLossTest, NodesThatAreTooSlowForTheCopiesDoNotPreventCheckpoints) {
  RunningJob job(create_rented_scenario(60));
  job.verify_result(0);
  EXPECT_GE(job.count_probes("engine.checkpoint_confirmed"), 63);
}

TEST(WorkerLossTest, ShortLivedWorkersStayOutOfTheSearch) {
  RunningJob job(create_rented_scenario(3), /*depth=*/10);
  for (NodeId index = 0; index < 20; ++index) {
    job.simulator.crash_node(kNodeCount + (index % 3));
    job.simulator.run_for(2s);
    job.simulator.start_node(kNodeCount + (index % 3));
  }
  EXPECT_LE(job.count_probes("engine.recovery"), 4);
  EXPECT_GT(job.count_probes("engine.decline_workers"), 0);
  job.verify_result(0);
}

}  // namespace
}  // namespace neroli::simulation
