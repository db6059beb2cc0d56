#include "tests/simulation/combined_faults.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "tests/simulation/large_job.h"
#include "tests/simulation/routed_run_loss.h"
#include "tests/simulation/search_kind.h"

namespace neroli::simulation {
namespace {

// Returns std::nullopt unless `message` is a frame that can have runs.
std::optional<std::uint64_t> find_exchange_round(const Message& message) {
  std::string_view payload = message.payload;
  if (message.channel != Channel::kSearchData ||
      take_trailer<SearchMessageType>(payload) != SearchMessageType::kAttemptFrame)
    return std::nullopt;
  const auto frame = take_trailer<FrameTrailer>(payload);
  return has_routed_runs(frame.kind) ? std::optional<std::uint64_t>(frame.round) : std::nullopt;
}

// A search with a wrong depth need not end.
bool has_correct_depths(RunningJob& job, NodeId node_id, std::size_t depth) {
  const std::vector<std::uint64_t> histogram =
      job.wait_for_depth(node_id, depth).progress.value().depth_histogram;
  return std::ranges::mismatch(histogram, get_large_job_puzzle().result.depth_histogram).in1 ==
         histogram.end();
}

using ProbeCombinations = std::vector<std::vector<std::string>>;

// Runs `min_seed_count` seeds of `kind`, or of any kind without one. It goes on until, for each
// element of `missing_combinations`, one seed has reached all its probes.
void check_seeds(RepresentationCheck (*run_check)(std::uint64_t), std::optional<SearchKind> kind,
                 std::uint64_t min_seed_count, ProbeCombinations missing_combinations) {
  constexpr std::uint64_t kMaxSeed = 1000;
  for (std::uint64_t seed = 1, seed_count = 0;
       seed <= kMaxSeed && (seed_count < min_seed_count || !missing_combinations.empty()); ++seed) {
    if (kind && get_search_kind(seed) != kind) continue;
    ++seed_count;
    auto earlier_counts = get_probe_counts();
    const RepresentationCheck check = run_check(seed);
    EXPECT_EQ(check.error + check.difference, "") << "seed=" << seed;
    auto counts = get_probe_counts();
    std::erase_if(missing_combinations, [&](const std::vector<std::string>& names) {
      return std::ranges::all_of(
          names, [&](const std::string& name) { return counts[name] > earlier_counts[name]; });
    });
  }
  EXPECT_EQ(missing_combinations, ProbeCombinations());
}

TEST(CombinedFaultsTest, SearchesEqualTheReference) {
  check_seeds(check_combined_faults, std::nullopt, /*min_seed_count=*/48,
              {{"engine.continue_step", "engine.compact_candidates", "engine.direct_frame"},
               {"engine.replay_continuation", "engine.collect_later_batch"},
               {"engine.evacuate_entry", "engine.spill"},
               {"engine.retire_member", "engine.interrupt_step", "engine.recovery"},
               {"engine.reuse_cached_tasks", "engine.continue_step"},
               {"engine.digest_mismatch", "engine.replay_step"}});
}

TEST(CombinedFaultsTest, BoundedSearchesEqualTheReference) {
  check_seeds(check_combined_faults, SearchKind::kBounded, /*min_seed_count=*/16,
              {{"engine.refute_move_limit", "engine.recovery", "engine.replay_step"}});
}

TEST(CombinedFaultsTest, LabelsAndWeightedPositionsEqualTheReference) {
  for (const SearchKind kind : {SearchKind::kLabels, SearchKind::kWeighted}) {
    check_seeds(
        check_combined_faults, kind, /*min_seed_count=*/16,
        {{"engine.recovery", "engine.replay_step"}, {"engine.continue_step", "engine.spill"}});
  }
}

// The parameter is the SearchKind.
class ResizeWithFaultsTest : public testing::TestWithParam<int> {};

TEST_P(ResizeWithFaultsTest, SearchesEqualTheReference) {
  check_seeds(check_resize_with_faults, static_cast<SearchKind>(GetParam()), /*min_seed_count=*/8,
              {{"fault.during_resize", "engine.recovery", "engine.replay_step"}});
}

INSTANTIATE_TEST_SUITE_P(Kinds, ResizeWithFaultsTest,
                         testing::Range(0, static_cast<int>(SearchKind::kWeighted) + 1));

// The machine crashes before the digests of the step that lacks the run are compared. Its ranges
// are then replayed, and replayed candidates have other digests. Node 0 is the driver.
TEST(CombinedFaultsTest, LossOfAMachineDoesNotHideAVanishedRun) {
  for (const NodeId lost_id : {0, 2}) {
    for (std::size_t depth = 20; depth < 26; ++depth) {
      SCOPED_TRACE(testing::Message() << "lost_id=" << lost_id << " depth=" << depth);
      RunningJob job(create_large_job_scenario(3, 1), depth);
      std::optional<std::uint64_t> damaged_round;
      bool has_ended_round = false;  // On node 1.
      job.network.set_message_hook([&](Message& message) {
        const std::optional<std::uint64_t> round = find_exchange_round(message);
        if (round && message.receiver == 1 && round == damaged_round.value_or(*round) &&
            divert_routed_run(message.payload))
          damaged_round = round;
        const bool is_later = damaged_round && round > damaged_round;
        has_ended_round |= is_later && message.sender == 1;
        return MessageAction{.copy_count = is_later ? 0U : 1U};
      });
      ASSERT_TRUE(job.simulator.run_until(
          [&] { return has_ended_round || job.count_probes("engine.digest_mismatch") > 0; }, 60s));
      job.network.set_message_hook(nullptr);
      job.simulator.crash_node(lost_id);
      ASSERT_TRUE(has_correct_depths(job, /*node_id=*/1, depth + 10));
      job.verify_result(1);
    }
  }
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
    ASSERT_TRUE(has_correct_depths(job, /*node_id=*/1, depth + 10)) << "depth=" << depth;
    job.verify_result(1);
  }
}

}  // namespace
}  // namespace neroli::simulation
