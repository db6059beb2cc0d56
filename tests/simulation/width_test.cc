// How many machines a search uses, and which.

#include <gtest/gtest.h>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

bool has_searched(Simulator& simulator, NodeId node_id) {
  return simulator.get_environment(node_id).search_metrics.depth > 0;
}

TEST(WidthTest, MachinesWithMuchStealTimeJoinOnlyOnceItHasEnded) {
  const SolvedPuzzle& puzzle = get_large_job_puzzle();
  LargeJob job(create_long_job_scenario(16, 1), puzzle);
  Simulator& simulator = job.cluster.simulator;
  for (const NodeId node_id : {2, 9}) simulator.get_environment(node_id).steal_percent = 60;
  job.submit_job(0);
  job.wait_for_depth(0, kFaultDepth);
  for (NodeId node_id = 0; node_id < 16; ++node_id)
    EXPECT_EQ(has_searched(simulator, node_id), node_id != 2 && node_id != 9) << node_id;

  simulator.get_environment(9).steal_percent = 0;
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.result, puzzle.result);
  EXPECT_EQ(outcome.statistics.recoveries, 0);
  EXPECT_TRUE(has_searched(simulator, 9));
  EXPECT_FALSE(has_searched(simulator, 2));
}

TEST(WidthTest, MachinesWithMuchStealTimeGetNoLostRangesForHoldingCopies) {
  LargeJob job(create_long_job_scenario(16, 1), get_large_job_puzzle());
  Simulator& simulator = job.cluster.simulator;
  for (const NodeId node_id : {2, 9}) simulator.get_environment(node_id).steal_percent = 60;
  job.submit_job(0);
  job.wait_for_depth(0, 2 * kFaultDepth);
  simulator.power_off_node(10);  // Node 2 holds its copies.
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.result, get_large_job_puzzle().result);
  EXPECT_EQ(outcome.statistics.recoveries, 1);
  for (const NodeId node_id : {2, 9}) EXPECT_FALSE(has_searched(simulator, node_id)) << node_id;
}

}  // namespace
}  // namespace neroli::simulation
