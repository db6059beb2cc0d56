// Faults in searches of bit matrices whose members have freed a part of the step's input.

#include <gtest/gtest.h>

#include <cstring>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "engine/protocol/routed_run.h"
#include "tests/simulation/large_job.h"
#include "tests/simulation/routed_run_loss.h"

namespace neroli::simulation {
namespace {

constexpr NodeId kCutMemberCount = 4;
constexpr std::size_t kCutConversionDepth = 10;

Scenario create_cut_scenario() {
  Scenario scenario = create_long_job_scenario(kCutMemberCount, 1);
  scenario.options.work_duration = {10ms, 20ms, 0, 20ms};
  scenario.tuning.conversion_depth = kCutConversionDepth;
  scenario.tuning.has_small_bands = true;
  scenario.tuning.min_lookahead_key_count = 1;
  scenario.tuning.min_cut_key_count = 1;
  scenario.tuning.max_task_key_count = 64;
  return scenario;
}

[[nodiscard]] bool wait_for_probes(LargeJob& job, const std::string& name, std::uint64_t count) {
  const std::uint64_t end_count = get_probe_counts()[name] + count;
  return job.cluster.simulator.run_until([&] { return get_probe_counts()[name] >= end_count; },
                                         120s);
}

void restart_with_empty_disk(LargeJob& job, NodeId node_id) {
  Simulator& simulator = job.cluster.simulator;
  simulator.crash_node(node_id);
  simulator.get_disk(node_id).restore_snapshot({});
  simulator.start_node(node_id);
}

// The parameter is the depth after which the first fault occurs. The solution has 81 moves.
class StepCutTest : public ::testing::TestWithParam<std::size_t> {
 protected:
  StepCutTest() {
    job_.submit_job(0, options_);
    job_.wait_for_depth(0, GetParam());
  }

  // The pause keeps the others in a step until they have cut it.
  void wipe_during_cut(NodeId node_id) {
    job_.cluster.simulator.pause_node(node_id);
    EXPECT_TRUE(wait_for_probes(job_, "engine.cut_step", 2));
    restart_with_empty_disk(job_, node_id);
  }

  SearchStatistics verify_result(NodeId node_id) {
    const SearchOutcome outcome = job_.wait_for_end(node_id).outcome.value();
    EXPECT_EQ(outcome.result, puzzle_.result);
    EXPECT_EQ(outcome.hardest_start,
              options_.find_hardest_start ? puzzle_.hardest_start : std::nullopt);
    EXPECT_GT(count_probes("engine.resume_from_seeds"), 0);
    EXPECT_EQ(count_probes("engine.digest_mismatch"), 0);
    return outcome.statistics;
  }

  std::uint64_t count_probes(const std::string& name) {
    return get_probe_counts()[name] - earlier_probe_counts_[name];
  }

  decltype(get_probe_counts()) earlier_probe_counts_ = get_probe_counts();
  // With hardest_start, the input has goal positions, and no saved snapshot is a seed.
  const JobOptions options_{.find_hardest_start = GetParam() % 10 == 0};
  const SolvedPuzzle& puzzle_ = get_large_job_puzzle();
  LargeJob job_{create_cut_scenario(), puzzle_};
};

// The cuts change no event before the fault.
TEST_P(StepCutTest, WipeRepeatsNoMoreThanWithWholeSnapshots) {
  const Duration pause_time = job_.cluster.simulator.get_time();
  wipe_during_cut(2);
  const Duration pause_duration = job_.cluster.simulator.get_time() - pause_time;
  const std::uint64_t expanded_count = verify_result(0).positions_expanded;

  Scenario scenario = create_cut_scenario();
  scenario.tuning.min_cut_key_count = UINT32_MAX;
  LargeJob uncut_job(scenario, puzzle_);
  uncut_job.submit_job(0, options_);
  uncut_job.wait_for_depth(0, GetParam());
  uncut_job.cluster.simulator.pause_node(2);
  uncut_job.cluster.simulator.run_for(pause_duration);
  restart_with_empty_disk(uncut_job, 2);
  EXPECT_LE(expanded_count,
            uncut_job.wait_for_end(0).outcome.value().statistics.positions_expanded);
}

TEST_P(StepCutTest, NewDriverResumesFromTheCuts) {
  wipe_during_cut(0);
  verify_result(1);
}

// The resumed step is a checkpoint, whose snapshots and copies hold the seeds.
TEST_P(StepCutTest, SecondFailureReplaysTheResumedStep) {
  wipe_during_cut(2);
  ASSERT_TRUE(wait_for_probes(job_, "engine.resume_from_seeds", kCutMemberCount - 1));
  ASSERT_TRUE(wait_for_probes(job_, "engine.checkpoint_confirmed", 1));
  restart_with_empty_disk(job_, 1);
  EXPECT_EQ(verify_result(0).recoveries, 2);
}

TEST_P(StepCutTest, SecondFailureCutsTheResumedStep) {
  wipe_during_cut(2);
  ASSERT_TRUE(wait_for_probes(job_, "engine.resume_from_seeds", kCutMemberCount - 1));
  wipe_during_cut(1);
  EXPECT_EQ(verify_result(0).recoveries, 2);
}

TEST_P(StepCutTest, SurvivorsOfALongStepRepeatNoFinishedTask) {
  const auto count_expansions = [&](Duration min_cached_step_time) {
    Scenario scenario = create_cut_scenario();
    scenario.tuning.min_cached_step_time = min_cached_step_time;
    scenario.tuning.min_lookahead_key_count = UINT32_MAX;
    LargeJob job(scenario, puzzle_);
    job.submit_job(0, options_);
    job.wait_for_depth(0, GetParam());
    job.cluster.simulator.pause_node(2);
    job.cluster.simulator.run_for(1s);
    restart_with_empty_disk(job, 2);
    const SearchOutcome outcome = job.wait_for_end(0).outcome.value();
    EXPECT_EQ(outcome.result, puzzle_.result);
    return outcome.statistics.positions_expanded;
  };
  EXPECT_LT(count_expansions({}), count_expansions(1h));
  EXPECT_GT(count_probes("engine.cache_adopts_seeds"), 0);
  EXPECT_EQ(count_probes("engine.digest_mismatch"), 0);
}

INSTANTIATE_TEST_SUITE_P(Depths, StepCutTest, ::testing::Values(30, 41, 52, 79, 90));

enum class Damage : std::uint8_t {
  kOmission,   // The runs go to the receiver's log instead of its input.
  kWrongRole,  // They get a role that no step of matrices reads.
  kBitError,   // The last byte of each run has another position.
};

// Damages the candidates in `routed_runs`, which is the start of `message`. Returns true if there
// are any.
bool damage_candidates(Damage damage, const FrameTrailer& frame, std::string_view routed_runs,
                       std::string& message) {
  take_suffix(routed_runs, frame.summary_size);
  bool has_candidates = false;
  while (!routed_runs.empty()) {
    auto trailer = take_trailer<RoutedRunTrailer>(routed_runs);
    if (trailer.role == kCandidateRole) {
      if (damage == Damage::kBitError) {
        char& byte = message[routed_runs.size() - 1];
        byte = byte == 1 ? 2 : 1;
      } else {
        trailer.role = kAcceptedRole;
      }
      if (damage == Damage::kOmission) trailer.tag = kFirstCopyTag;
      std::memcpy(&message[routed_runs.size()], &trailer, sizeof(trailer));
      has_candidates = true;
    }
    take_suffix(routed_runs, trailer.size);
  }
  return has_candidates;
}

// The members have wrong candidates in one step. With a bit error, they cut that step before its
// digests are compared. The parameter is the depth.
class CutOfWrongInputTest : public ::testing::TestWithParam<std::size_t> {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_cut_scenario();
    scenario.loopback_ids = {0, 1, 2, 3};
    scenario.tuning.min_lookahead_key_count = UINT32_MAX;
    return scenario;
  }

  CutOfWrongInputTest() {
    job_.network.set_message_hook([this](Message& message) {
      std::string_view payload = message.payload;
      if (message.channel != Channel::kSearchData ||
          take_trailer<SearchMessageType>(payload) != SearchMessageType::kAttemptFrame)
        return MessageAction{};
      const auto frame = take_trailer<FrameTrailer>(payload);
      if (frame.kind != FrameKind::kRoutedRuns && frame.kind != FrameKind::kEndMarker)
        return MessageAction{};
      if (frame.round == damaged_round_.value_or(frame.round) &&
          damage_candidates(damage_, frame, payload, message.payload))
        damaged_round_ = frame.round;
      has_cut_report_ |= frame.kind == FrameKind::kEndMarker && damaged_round_.has_value() &&
                         frame.round > *damaged_round_;
      return MessageAction{};
    });
  }

  // A search with a wrong depth need not end, so this compares the next depths first.
  void verify_result(NodeId node_id) {
    job_.network.set_message_hook(nullptr);
    const std::vector<std::uint64_t> histogram =
        job_.wait_for_depth(node_id, GetParam() + 10).progress.value().depth_histogram;
    const auto& expected = get_large_job_puzzle().result.depth_histogram;
    ASSERT_EQ(std::ranges::mismatch(histogram, expected).in1, histogram.end());
    job_.verify_result(node_id);
  }

  void lose_member_after(Damage damage) {
    damage_ = damage;
    ASSERT_TRUE(job_.simulator.run_until(
        [&] { return has_cut_report_ || job_.count_probes("engine.digest_mismatch") > 0; }, 60s));
    job_.simulator.crash_node(2);
    verify_result(0);
    EXPECT_GT(job_.count_probes("engine.digest_mismatch"), 0);
  }

  RunningJob job_{create_scenario(), GetParam()};
  std::optional<std::uint64_t> damaged_round_;
  Damage damage_ = Damage::kBitError;
  bool has_cut_report_ = false;  // A member has finished its tasks of the next round.
};

TEST_P(CutOfWrongInputTest, NewDriverDoesNotResumeFromIt) {
  ASSERT_TRUE(wait_for_probes(job_, "engine.rejected_step", 1));
  job_.simulator.crash_node(0);
  verify_result(1);
}

TEST_P(CutOfWrongInputTest, ResumptionComparesTheReplacedInput) {
  ASSERT_TRUE(job_.simulator.run_until([&] { return has_cut_report_; }, 60s));
  // This ends the attempt without excluding a member.
  job_.network.set_message_hook([has_removed_run = false](Message& message) mutable {
    if (!has_removed_run && message.channel == Channel::kSearchData)
      has_removed_run = remove_routed_run(message.payload);
    return MessageAction{};
  });
  ASSERT_TRUE(wait_for_probes(job_, "engine.missing_routed_run", 1));
  ASSERT_EQ(job_.count_probes("engine.digest_mismatch"), 0);
  verify_result(0);
}

TEST_P(CutOfWrongInputTest, LossOfAMemberDoesNotHideAWrongRole) {
  lose_member_after(Damage::kWrongRole);
}

TEST_P(CutOfWrongInputTest, LossOfAMemberDoesNotHideAnOmission) {
  lose_member_after(Damage::kOmission);
}

// Recomputed candidates have other digests, so only each member's own digests show this.
TEST_P(CutOfWrongInputTest, LossOfAMemberDoesNotHideABitError) {
  lose_member_after(Damage::kBitError);
}

INSTANTIATE_TEST_SUITE_P(Faults, CutOfWrongInputTest, ::testing::Values(30, 41, 52));

}  // namespace
}  // namespace neroli::simulation
