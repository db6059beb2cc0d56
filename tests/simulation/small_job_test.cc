#include <gmock/gmock.h>

#include "puzzle/canonical_form.h"
#include "tests/simulation/large_job.h"
#include "tests/support/workloads.h"

namespace neroli::simulation {
namespace {

TEST(SmallJobTest, PassesLargeJobsThatFillTheMemoryForSearches) {
  Scenario scenario = create_large_job_scenario(1, 1);
  scenario.options.work_duration = {100ms, 200ms, 0, 200ms};
  scenario.tuning.positions_per_thread = 100;
  scenario.memory_capacities[0] = 16 << 20;
  SolvedPuzzle puzzle;
  puzzle.canonical_puzzle = serialize_puzzle(read_workload("sliding-step-40g"));
  LargeJob job(scenario, puzzle, {.wait_timeout = 2min});
  for (std::uint64_t index = 0; index < 20; ++index)
    job.submit_job(0, {.max_positions = 1'000'000'000 + index});
  puzzle = get_workload("small-parking");
  job.submit_job(0);
  EXPECT_EQ(job.wait_for_end(0).outcome.value().result, puzzle.result);
}

}  // namespace
}  // namespace neroli::simulation
