#include "tests/simulation/combined_faults.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "tests/simulation/large_job.h"
#include "tests/simulation/routed_run_loss.h"

namespace neroli::simulation {
namespace {

TEST(CombinedFaultsTest, SearchesEqualTheReference) {
  constexpr std::uint64_t kMinSeedCount = 48;
  constexpr std::uint64_t kMaxSeedCount = 1000;
  // One seed must reach all probes of an element.
  std::vector<std::vector<std::string>> missing_combinations{
      {"engine.continue_step", "engine.compact_candidates", "engine.direct_frame"},
      {"engine.replay_continuation", "engine.collect_later_batch"},
      {"engine.evacuate_entry", "engine.spill"},
      {"engine.retire_member", "engine.interrupt_step", "engine.recovery"},
      {"engine.reuse_cached_tasks", "engine.continue_step"}};
  for (std::uint64_t seed = 1;
       seed <= (missing_combinations.empty() ? kMinSeedCount : kMaxSeedCount); ++seed) {
    auto earlier_counts = get_probe_counts();
    const RepresentationCheck check = check_combined_faults(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
    auto counts = get_probe_counts();
    std::erase_if(missing_combinations, [&](const std::vector<std::string>& names) {
      return std::ranges::all_of(
          names, [&](const std::string& name) { return counts[name] > earlier_counts[name]; });
    });
  }
  EXPECT_EQ(missing_combinations, decltype(missing_combinations)());
}

// In this seed, a node misses a mismatch, and lists its snapshot again after a later one.
TEST(CombinedFaultsTest, SecondRollbackDoesNotResumeFromASnapshotOfARejectedStep) {
  const RepresentationCheck check = check_combined_faults(91020);
  EXPECT_EQ(check.error + check.difference, "");
}

// The lost driver's ranges are replayed, so the candidates of the resumed step cannot be compared.
TEST(CombinedFaultsTest, NewDriverDoesNotResumeFromASavedSnapshotOfARejectedStep) {
  Scenario scenario = create_large_job_scenario(3, 1);
  scenario.tuning.snapshot_interval = {};
  scenario.tuning.min_task_key_count = scenario.tuning.max_task_key_count = 16;
  for (std::size_t depth = 20; depth < 32; ++depth) {
    RunningJob job(scenario, depth);
    job.network.set_message_hook([](Message& message) {
      if (message.channel == Channel::kSearchData && message.receiver == 1)
        divert_routed_run(message.payload);
      return MessageAction{};
    });
    ASSERT_TRUE(
        job.simulator.run_until([&] { return job.count_probes("engine.rejected_step") > 0; }, 60s));
    job.network.set_message_hook(nullptr);
    job.simulator.crash_node(0);
    const std::vector<std::uint64_t> histogram =
        job.wait_for_depth(1, depth + 10).progress.value().depth_histogram;
    ASSERT_EQ(std::ranges::mismatch(histogram, get_large_job_puzzle().result.depth_histogram).in1,
              histogram.end())
        << "depth=" << depth;
    job.verify_result(1);
  }
}

}  // namespace
}  // namespace neroli::simulation
