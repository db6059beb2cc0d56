// Searches on a grid of 3 x 3, whose members send direct frames and defer acknowledgements.

#include <gtest/gtest.h>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

Scenario create_grid_scenario() {
  Scenario scenario = create_large_job_scenario(9, 1);
  scenario.tuning.max_mesh_size = 4;
  scenario.tuning.min_direct_frame_size = 1;
  return scenario;
}

std::optional<FrameTrailer> find_frame_trailer(const Message& message) {
  std::string_view payload = message.payload;
  if ((message.channel != Channel::kSearchData && message.channel != Channel::kSearchControl) ||
      take_trailer<SearchMessageType>(payload) != SearchMessageType::kAttemptFrame)
    return std::nullopt;
  return take_trailer<FrameTrailer>(payload);
}

std::optional<FrameKind> find_frame_kind(const Message& message) {
  const std::optional<FrameTrailer> trailer = find_frame_trailer(message);
  return trailer ? std::optional(trailer->kind) : std::nullopt;
}

// Applies `action` to the next `count` frames of `kind`.
void hook_frames(RunningJob& job, FrameKind kind, int count,
                 std::function<MessageAction(Message&)> action) {
  job.network.set_message_hook([=, action = std::move(action)](Message& message) mutable {
    return find_frame_kind(message) == kind && count-- > 0 ? action(message) : MessageAction{};
  });
}

TEST(DirectFrameTest, LookaheadAwaitsDelayedDirectFrames) {
  Scenario scenario = create_grid_scenario();
  scenario.tuning.conversion_depth = 10;
  scenario.tuning.has_small_bands = true;
  scenario.tuning.min_lookahead_key_count = 1;
  scenario.tuning.min_hedge_timeout = 1s;
  scenario.tuning.round_time_per_watermark = 1us;
  RunningJob job(scenario, 10);
  int frame_count = 0;
  hook_frames(job, FrameKind::kDirectRuns, INT_MAX, [&](Message&) {
    return MessageAction{.extra_delay = ++frame_count % 7 == 0 ? 100ms : 0ms};
  });
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
  EXPECT_GT(job.count_probes("engine.await_direct_frame"), 0);
  EXPECT_GT(job.count_probes("engine.sealed_lookahead"), 0);
  EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
}

TEST(DirectFrameTest, LinkThatNeverOpensCausesNoRecovery) {
  RunningJob job(create_grid_scenario(), 0);
  hook_frames(job, FrameKind::kLinkRequest, INT_MAX,
              [](Message&) { return MessageAction{.copy_count = 0}; });
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
  EXPECT_GT(job.count_probes("engine.multistage_round"), 0);
}

TEST(DirectFrameTest, LostDirectFrameCausesOneRecovery) {
  RunningJob job(create_grid_scenario());
  hook_frames(job, FrameKind::kDirectRuns, 1,
              [](Message&) { return MessageAction{.copy_count = 0}; });
  EXPECT_EQ(job.verify_result(0).recoveries, 1);
  EXPECT_EQ(job.count_probes("engine.digest_mismatch"), 0);
}

TEST(DirectFrameTest, SurvivesTheCutOfALinkInUse) {
  RunningJob job(create_grid_scenario());
  hook_frames(job, FrameKind::kDirectRuns, 1, [&](Message& message) {
    job.simulator.schedule_action({}, [&job, sender = message.sender, receiver = message.receiver] {
      job.network.set_link_state(sender, receiver, LinkState::kSilent);
    });
    return MessageAction{};
  });
  EXPECT_LE(job.verify_result(0).recoveries, 1);
  EXPECT_GT(job.count_probes("engine.direct_frame"), 0);
}

TEST(DirectFrameTest, OneMarkerOfEachMemberHasTheFieldsForTheDriver) {
  RunningJob job(create_grid_scenario());
  std::map<std::pair<std::uint64_t, NodeId>, int> marker_counts;  // By round and sender.
  hook_frames(job, FrameKind::kEndMarker, INT_MAX, [&](Message& message) {
    std::string_view payload = message.payload;
    take_trailer<SearchMessageType>(payload);
    const auto trailer = take_trailer<FrameTrailer>(payload);
    const auto summary =
        parse_engine_message<wire::RoundSummary>(take_suffix(payload, trailer.summary_size));
    if (!summary.disk_used_bytes().empty()) ++marker_counts[{trailer.round, message.sender}];
    return MessageAction{};
  });
  EXPECT_EQ(job.verify_result(0).recoveries, 0);
  EXPECT_FALSE(marker_counts.empty());
  for (const auto& [key, count] : marker_counts) EXPECT_EQ(count, 1) << "round=" << key.first;
}

TEST(DirectFrameTest, LongRoundsDeferTheAcknowledgementsOfFullFramesAndCredits) {
  Scenario scenario = create_long_job_scenario(9, 1);
  scenario.tuning.max_mesh_size = 4;
  scenario.tuning.max_frame_size = 1;
  scenario.tuning.measured_link_count = 1;
  RunningJob job(scenario);
  std::map<std::pair<FrameKind, AcknowledgementMode>, int> frame_counts;
  job.network.set_message_hook([&](const Message& message) {
    if (const auto trailer = find_frame_trailer(message))
      ++frame_counts[{trailer->kind, trailer->acknowledgement_mode}];
    return MessageAction{};
  });
  job.wait_for_depth(0, kFaultDepth + 10);
  job.network.set_message_hook(nullptr);
  for (const FrameKind kind :
       {FrameKind::kRoutedRuns, FrameKind::kDirectRuns, FrameKind::kCredit}) {
    EXPECT_LT((frame_counts[{kind, AcknowledgementMode::kPrompt}]),
              (frame_counts[{kind, AcknowledgementMode::kDeferred}]))
        << "kind=" << static_cast<int>(kind);
  }
}

TEST(DirectFrameTest, LongRoundsOfAMeshNeedFewAcknowledgementsAndPings) {
  Scenario scenario = create_long_job_scenario(24, 1);
  scenario.tuning.message_cost = 1;
  RunningJob job(scenario);
  std::map<FrameKind, int> frame_counts;
  int ping_count = 0;
  job.network.set_message_hook([&](Message& message) {
    if (const auto kind = find_frame_kind(message)) ++frame_counts[*kind];
    ping_count += message.channel == Channel::kHealth ? 1 : 0;
    return MessageAction{};
  });
  job.wait_for_depth(0, kFaultDepth + 10);
  job.network.set_message_hook(nullptr);
  EXPECT_LT(frame_counts[FrameKind::kAcknowledgement], frame_counts[FrameKind::kEndMarker] / 2);
  EXPECT_LT(ping_count, frame_counts[FrameKind::kEndMarker] / 2);
}

}  // namespace
}  // namespace neroli::simulation
