// Searches whose runs exceed the memory many times, and members whose disks are short or hang.

#include <gtest/gtest.h>

#include <optional>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr NodeId kSpillingNodeCount = 3;
constexpr std::size_t kNarrowDepth = 5;

// The parameter is conversion_depth.
class SpillTest : public ::testing::TestWithParam<std::optional<std::uint64_t>> {
 protected:
  static Scenario create_spilling_scenario() {
    Scenario scenario = create_large_job_scenario(kSpillingNodeCount, 1);
    scenario.tuning.run_memory_bytes = 3000;
    scenario.tuning.max_frame_size = 256;
    scenario.tuning.max_task_key_count = 16;
    scenario.tuning.conversion_depth = GetParam();
    return scenario;
  }
};

TEST_P(SpillTest, CompactedCandidatesSurviveAWipe) {
  // Depending on the seed, a search of positions has only 6 to 15 compactions.
  for (const std::uint64_t compaction_count : {2, GetParam() ? 11 : 4}) {
    SCOPED_TRACE(testing::Message() << "compaction_count=" << compaction_count);
    RunningJob job(create_spilling_scenario());
    ASSERT_TRUE(job.simulator.run_until(
        [&] { return job.count_probes("engine.compact_candidates") >= compaction_count; }, 1h));
    job.simulator.crash_node(2);
    job.simulator.get_disk(2).restore_snapshot({});
    job.simulator.start_node(2);
    EXPECT_EQ(job.verify_result(0).recoveries, 1);
    EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
  }
}

TEST_P(SpillTest, HandoversKeepTheDigestsOfTheCandidates) {
  RunningJob job(create_spilling_scenario());
  for (NodeId node_id = 1; node_id < kSpillingNodeCount; ++node_id) {
    bool has_left = false;
    job.cluster.get_service(node_id).hand_over_searches([&] { has_left = true; });
    ASSERT_TRUE(job.simulator.run_until([&] { return has_left; }, 70s));
  }
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
  EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
}

TEST_P(SpillTest, MemberWithASmallDiskGetsALowerTargetAndStaysInTheSearch) {
  Scenario scenario = create_spilling_scenario();
  scenario.options.work_duration = {100ms, 200ms, 0, 200ms};
  RunningJob job(scenario, kNarrowDepth);
  job.simulator.get_disk(1).set_capacity(30'000);
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
  EXPECT_GT(job.count_probes("engine.limit_share_by_storage"), 0);
  EXPECT_EQ(job.count_probes("engine.disk_failure"), 0);
}

TEST_P(SpillTest, MemberWithATinyDiskStaysInTheSearch) {
  constexpr std::uint64_t kMaxSeed = 40;
  for (std::uint64_t seed = 1; seed <= kMaxSeed; ++seed) {
    Scenario scenario = create_spilling_scenario();
    scenario.options.seed = seed;
    scenario.options.work_duration = {100ms, 200ms, 0, 200ms};
    RunningJob job(scenario, kNarrowDepth);
    job.simulator.get_disk(1).set_capacity(20'000);
    EXPECT_EQ(job.verify_result(0).recoveries, 0) << "seed=" << seed;
    EXPECT_EQ(job.count_probes("engine.disk_failure"), 0) << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Representations, SpillTest,
                         ::testing::Values(std::nullopt, 2 * kNarrowDepth));

TEST(HungDiskTest, SmallJobThatRunsWhenAllDisksAreFoundHungCompletes) {
  Scenario scenario = create_long_job_scenario(kSpillingNodeCount, 1);
  scenario.tuning = {};  // The puzzle is then small.
  scenario.tuning.min_task_key_count = 16;
  scenario.tuning.max_task_key_count = 64;
  RunningJob job(scenario, 1);
  for (NodeId node_id = 0; node_id < kSpillingNodeCount; ++node_id)
    job.simulator.block_executor(node_id, ExecutorKind::kFile, 100h);
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
  EXPECT_GT(job.count_probes("engine.hung_disk"), 0);
}

}  // namespace
}  // namespace neroli::simulation
