#include <gmock/gmock.h>

#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"
#include "tests/simulation/large_job.h"
#include "tests/support/workloads.h"

namespace neroli::simulation {
namespace {

// One node, whose memory for searches holds five of them.
class SmallJobTest : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_long_job_scenario(1, 1);
    scenario.tuning.positions_per_thread = 100;
    scenario.memory_capacities[0] = 16 << 20;
    return scenario;
  }

  void submit_jobs(const std::string& workload, std::size_t job_count,
                   JobPriority priority = JobPriority::kNormal) {
    puzzle_.canonical_puzzle = serialize_puzzle(read_workload(workload));
    for (std::size_t index = 0; index < job_count; ++index)
      job_.submit_job(0, {.force = true}, priority);
  }

  SolvedPuzzle puzzle_;
  LargeJob job_{create_scenario(), puzzle_, {.wait_timeout = 2min}};
};

TEST_F(SmallJobTest, PassesLargeJobsThatFillTheMemoryForSearches) {
  submit_jobs("sliding-step-40g", 20);
  puzzle_ = get_workload("small-parking");
  job_.submit_job(0);
  EXPECT_EQ(job_.wait_for_end(0).outcome.value().result, puzzle_.result);
}

TEST_F(SmallJobTest, PassesLargeJobsAlthoughItsForecastIsAsGreat) {
  submit_jobs("sliding-step-40g", 20);
  job_.cluster.simulator.run_for(20s);
  puzzle_.canonical_puzzle = serialize_puzzle(parse_puzzle(R"({"distinct": true,
      "start": ["ABCD", "EFGH", "IJKL", "MN.O"], "goal": ["ABCD", "EFGH", "IJKL", "MNO."]})"));
  job_.submit_job(0, {.solution_only = true});
  EXPECT_EQ(job_.wait_for_end(0).outcome.value().result.optimal_moves, 1);
}

TEST_F(SmallJobTest, PassesJobsOfItsSizeClassThatWaitForAShare) {
  submit_jobs("sliding-step-40g", 1, JobPriority::kHigh);
  submit_jobs("sliding-step-100m", 10);
  submit_jobs("sliding-slide-30m", 2);
  job_.cluster.simulator.run_for(20s);
  job_.submit_job(0, {.max_positions = 10});
  EXPECT_THAT(job_.wait_for_end(0).error, testing::HasSubstr("max_positions=10"));
}

}  // namespace
}  // namespace neroli::simulation
