// Faults in searches whose members free a step's input instead of spilling its output.

#include <gtest/gtest.h>

#include <optional>
#include <tuple>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

constexpr NodeId kMemberCount = 4;
constexpr std::size_t kEarlyDepth = 20;
// A member's input and output of the widest step exceed it, and either alone does not.
constexpr std::uint64_t kTightMemoryBytes = 15'000;

Scenario create_scenario(std::optional<std::uint64_t> run_memory_bytes) {
  Scenario scenario = create_long_job_scenario(kMemberCount, 1);
  scenario.tuning.run_memory_bytes = run_memory_bytes;
  return scenario;
}

[[nodiscard]] bool wait_for_probe(RunningJob& job, const std::string& name) {
  const std::uint64_t earlier_count = job.count_probes(name);
  return job.simulator.run_until([&] { return job.count_probes(name) > earlier_count; }, 120s);
}

void wipe_node(RunningJob& job, NodeId node_id) {
  job.simulator.crash_node(node_id);
  job.simulator.get_disk(node_id).restore_snapshot({});
  job.simulator.start_node(node_id);
}

std::uint64_t get_position_count() { return get_large_job_puzzle().result.reachable_positions; }

TEST(SnapshotEvictionTest, MembersWithAmpleMemoryKeepTheirInput) {
  RunningJob job(create_scenario(std::nullopt), kEarlyDepth);
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.evict_kept_snapshot"), 0);
}

TEST(SnapshotEvictionTest, MembersFreeTheirInputInsteadOfSpilling) {
  RunningJob job(create_scenario(kTightMemoryBytes), kEarlyDepth);
  EXPECT_LT(job.verify_result(0).spilled_bytes, kTightMemoryBytes / 2);
  EXPECT_GT(job.count_probes("engine.evict_kept_snapshot"), 0);
}

TEST(SnapshotEvictionTest, WipeRepeatsOnlyTheWorkSinceASavedSnapshot) {
  // In some seeds, no member comes close enough to its limit.
  int wipe_count = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Scenario scenario = create_scenario(kTightMemoryBytes);
    scenario.options.seed = seed;
    RunningJob job(scenario, kEarlyDepth);
    if (!wait_for_probe(job, "engine.evict_kept_snapshot")) continue;
    ++wipe_count;
    wipe_node(job, 2);
    // The search is at its widest depth, so a new start would repeat about half of the positions.
    EXPECT_LT(job.verify_result(0).positions_expanded, get_position_count() * 5 / 4);
    EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
  }
  EXPECT_GT(wipe_count, 0);
}

// The parameters are run_memory_bytes and conversion_depth.
class MemoryPressureTest
    : public ::testing::TestWithParam<std::tuple<std::uint64_t, std::optional<std::uint64_t>>> {
 protected:
  static Scenario create_parameter_scenario(std::size_t max_frame_size) {
    Scenario scenario = create_scenario(std::get<0>(GetParam()));
    scenario.tuning.conversion_depth = std::get<1>(GetParam());
    scenario.tuning.min_lookahead_key_count = 1;
    scenario.tuning.max_frame_size = max_frame_size;
    return scenario;
  }
};

TEST_P(MemoryPressureTest, SearchEndsAlthoughEachEvictionIsFollowedByAWipe) {
  constexpr NodeId kMaxWipeCount = 6;
  RunningJob job(create_parameter_scenario(512), kEarlyDepth);
  NodeId wipe_count = 0;
  for (; wipe_count < kMaxWipeCount && wait_for_probe(job, "engine.evict_kept_snapshot");
       ++wipe_count) {
    wipe_node(job, 1 + (wipe_count % (kMemberCount - 1)));
    job.simulator.run_for(1s);
  }
  EXPECT_GT(wipe_count, 0);
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.restart_at_depth_zero"), 0);
}

// The log writes a snapshot in parts of two frames.
TEST_P(MemoryPressureTest, ReplayCanReadAPartlyWrittenEntry) {
  RunningJob job(create_parameter_scenario(32), kEarlyDepth);
  ASSERT_TRUE(wait_for_probe(job, "engine.release_written_runs"));
  wipe_node(job, 2);
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
}

TEST_P(MemoryPressureTest, HandoverAfterAnEvictionRepeatsNothing) {
  Scenario scenario = create_parameter_scenario(512);
  scenario.tuning.drain_timeout = {};
  RunningJob job(scenario, kEarlyDepth);
  ASSERT_TRUE(wait_for_probe(job, "engine.evict_kept_snapshot"));
  job.cluster.get_service(2).hand_over_searches(
      [&job] { job.simulator.schedule_action({}, [&job] { job.simulator.crash_node(2); }); });
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_GT(job.count_probes("engine.handover"), 0);
  EXPECT_EQ(statistics.recoveries, 0);
}

INSTANTIATE_TEST_SUITE_P(Limits, MemoryPressureTest,
                         ::testing::Values(std::tuple(2000, std::nullopt),
                                           std::tuple(kTightMemoryBytes, std::nullopt),
                                           std::tuple(kTightMemoryBytes, kEarlyDepth)));

}  // namespace
}  // namespace neroli::simulation
