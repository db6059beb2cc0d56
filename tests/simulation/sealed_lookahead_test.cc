// Searches of bit matrices whose members run the next step on the bands with sealed input.

#include <gtest/gtest.h>

#include <map>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "tests/simulation/large_job.h"
#include "tests/simulation/retirement.h"

namespace neroli::simulation {
namespace {

constexpr std::size_t kEarlyConversionDepth = 10;
constexpr const char* kLookaheadProbe = "engine.sealed_lookahead";

// The parameter is the node count. Beyond 4, the members relay runs, and 7 leave a row incomplete.
class SealedLookaheadTest : public ::testing::TestWithParam<std::size_t> {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_large_job_scenario(GetParam(), 1);
    scenario.options.work_duration = {1ms, 2ms, 0.05, 100ms};
    scenario.tuning.conversion_depth = kEarlyConversionDepth;
    scenario.tuning.has_small_bands = true;
    scenario.tuning.min_lookahead_key_count = 1;
    scenario.tuning.max_mesh_size = 4;
    scenario.tuning.round_time_per_watermark = 1us;
    return scenario;
  }

  [[nodiscard]] static bool wait_for_lookahead(RunningJob& job) {
    const std::uint64_t earlier_count = job.count_probes(kLookaheadProbe);
    return job.simulator.run_until(
        [&] { return job.count_probes(kLookaheadProbe) > earlier_count; }, 60s);
  }

  const SolvedPuzzle& puzzle_ = get_large_job_puzzle();
};

TEST_P(SealedLookaheadTest, ExpandsEachPositionOnce) {
  RunningJob job(create_scenario(), kEarlyConversionDepth);
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_EQ(statistics.recoveries, 0);
  EXPECT_EQ(statistics.positions_expanded, puzzle_.result.reachable_positions);
  EXPECT_GT(job.count_probes(kLookaheadProbe), 0);
  EXPECT_EQ(job.count_probes("engine.send_watermark") > 0,
            job.count_probes("engine.multistage_round") > 0);
}

TEST_P(SealedLookaheadTest, ShortRoundsHaveNoWatermarks) {
  Scenario scenario = create_scenario();
  scenario.tuning.round_time_per_watermark = 1min;
  RunningJob job(scenario, kEarlyConversionDepth);
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
  EXPECT_GT(job.count_probes(kLookaheadProbe), 0);
  EXPECT_EQ(job.count_probes("engine.send_watermark"), 0);
}

TEST_P(SealedLookaheadTest, SurvivesAWipeAfterEachOfSeveralLookaheads) {
  RunningJob job(create_scenario(), kEarlyConversionDepth);
  for (NodeId node_id = 1; node_id < 4; ++node_id) {
    ASSERT_TRUE(wait_for_lookahead(job));
    job.simulator.crash_node(node_id);
    job.simulator.get_disk(node_id).restore_snapshot({});
    job.simulator.start_node(node_id);
    job.simulator.run_for(1s);
  }
  job.verify_result(0);
  EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
}

TEST_P(SealedLookaheadTest, HandoverRepeatsNothing) {
  RunningJob job(create_scenario());
  ASSERT_TRUE(wait_for_lookahead(job));
  job.cluster.get_service(2).hand_over_searches(
      [&job] { job.simulator.schedule_action({}, [&job] { job.simulator.crash_node(2); }); });
  const SearchStatistics statistics = job.verify_result(0);
  EXPECT_EQ(statistics.recoveries, 0);
  EXPECT_EQ(statistics.positions_expanded, puzzle_.result.reachable_positions);
}

TEST_P(SealedLookaheadTest, EndsWithItsPhase) {
  LargeJob job(create_scenario(), puzzle_);
  job.submit_job(0, {.find_hardest_start = true});
  const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
  EXPECT_EQ(outcome.result, puzzle_.result);
  EXPECT_EQ(outcome.hardest_start, puzzle_.hardest_start);
  EXPECT_EQ(outcome.statistics.recoveries, 0);

  job.submit_job(0, {.solution_only = true, .method = SearchMethod::kExhaustive});
  PuzzleResult expected_result = puzzle_.result;
  expected_result.clear_counts();
  EXPECT_EQ(job.wait_for_end(0).outcome.value().result, expected_result);
}

// Delays each join, so that its receiver has runs when it first plans a lookahead. The runs of the
// members with odd IDs come later still.
MessageHook delay_joins() {
  return [join_rounds = std::map<NodeId, std::uint64_t>()](const Message& message) mutable {
    std::string_view payload = message.payload;
    if (message.channel != Channel::kSearchData ||
        take_trailer<SearchMessageType>(payload) != SearchMessageType::kAttemptFrame)
      return MessageAction{};
    const auto frame = take_trailer<FrameTrailer>(payload);
    if (frame.kind == FrameKind::kJoin) {
      join_rounds[message.receiver] = parse_engine_message<wire::Join>(payload).state().round();
      return MessageAction{.extra_delay = 400ms};
    }
    const auto join_round = join_rounds.find(message.receiver);
    const bool is_late = has_routed_runs(frame.kind) && join_round != join_rounds.end() &&
                         frame.round == join_round->second && message.sender % 2 == 1;
    return MessageAction{.extra_delay = is_late ? 1s : 0s};
  };
}

// A member that joins has no input map, so it does not know the sources of its bands. Only one that
// returns has the tables for a lookahead, which would miss runs in about a quarter of the seeds.
TEST(JoiningMemberTest, RunsNoSealedLookahead) {
  for (std::uint64_t seed = 1; seed <= 32; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Scenario scenario = create_large_job_scenario(4, seed);
    scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
    scenario.tuning.slot_cost = 0;
    scenario.tuning.conversion_depth = 2;
    scenario.tuning.has_small_bands = true;
    scenario.tuning.min_lookahead_key_count = 1;
    scenario.tuning.min_hedge_timeout = 2s;
    scenario.tuning.move_repayment_percent = 0;
    scenario.tuning.retirement_duration = 300ms;
    RunningJob job(scenario, /*depth=*/12);
    retire_node(job, 1);
    job.network.set_message_hook(delay_joins());
    const std::uint64_t addition_count = job.count_probes("engine.add_members");
    ASSERT_TRUE(job.simulator.run_until(
        [&] { return job.count_probes("engine.add_members") > addition_count; }, 30s));
    job.simulator.run_for(3s);
    if (seed == 1) job.verify_result(0);
    ASSERT_EQ(job.count_probes("engine.digest_mismatch"), 0);
    ASSERT_EQ(job.count_probes("engine.recovery"), 0);
    ASSERT_GT(job.count_probes(kLookaheadProbe), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, SealedLookaheadTest, ::testing::Values(4, 7, 9));

}  // namespace
}  // namespace neroli::simulation
