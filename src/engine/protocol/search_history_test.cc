#include "engine/protocol/search_history.h"

#include <gtest/gtest.h>

#include <set>

#include "engine/algorithm/search_phase.h"
#include "engine/algorithm/search_state.h"
#include "engine/driver/recovery_plan.h"
#include "engine/log/entry_listing.h"

namespace neroli {
namespace {

void append_steps(wire::SearchState& state, wire::RoundAction action,
                  std::uint64_t representation_id, int step_count) {
  for (; step_count > 0; --step_count) {
    state.set_step(state.step() + 1);
    state.set_action(action);
    state.set_representation_id(representation_id);
    record_step(state);
  }
}

wire::SearchState create_state_at_step_five(std::uint64_t representation_id = 0,
                                            const wire::Invite& invite = {}) {
  wire::SearchState state = create_initial_state(invite);
  append_steps(state, wire::ROUND_ACTION_STEP, representation_id, 5);
  return state;
}

TEST(SearchHistoryTest, HistoriesDifferFromTheirFirstDifferentStepOn) {
  const auto convert_after = [](int step_count, std::uint32_t orientation) {
    const std::uint64_t id =
        RepresentationChoice{RepresentationKind::kMatrices, orientation}.encode_id();
    wire::SearchState state = create_state_at_step_five();
    append_steps(state, wire::ROUND_ACTION_STEP, 0, step_count);
    append_steps(state, wire::ROUND_ACTION_CONVERT, id, 1);
    append_steps(state, wire::ROUND_ACTION_STEP, id, 4 - step_count);
    return state;
  };
  wire::SearchState ended = create_state_at_step_five();
  append_steps(ended, wire::ROUND_ACTION_COMPLETE, 0, 1);
  wire::SearchState branched = create_state_at_step_five();
  append_steps(branched, wire::ROUND_ACTION_STEP, 0, 1);
  branch_history(branched, 1);

  const std::vector<wire::SearchState> states{convert_after(0, 0), convert_after(0, 1),
                                              convert_after(1, 0), ended, branched};
  for (std::size_t left = 0; left < states.size(); ++left) {
    for (std::size_t right = 0; right < left; ++right) {
      for (std::uint64_t step = 0; step <= 10; ++step) {
        EXPECT_EQ(get_history_id(states[left], step) == get_history_id(states[right], step),
                  step <= 5)
            << "left=" << left << " right=" << right << " step=" << step;
      }
    }
  }
}

TEST(SearchHistoryTest, IdDependsOnTheActionTheBranchAndTheEarlierSteps) {
  const auto compute_id = [](std::uint64_t first_representation_id, wire::RoundAction action,
                             std::uint64_t branch_id) {
    wire::SearchState state = create_state_at_step_five(first_representation_id);
    append_steps(state, action, 0, 1);
    if (branch_id != 0) branch_history(state, branch_id);
    return get_history_id(state, 6);
  };
  const wire::RoundAction action = wire::ROUND_ACTION_CONVERT;
  EXPECT_NE(compute_id(0, action, 0), compute_id(0, wire::ROUND_ACTION_COMPLETE, 0));
  EXPECT_NE(compute_id(0, action, 1), compute_id(0, action, 2));
  EXPECT_NE(compute_id(0, action, 0), compute_id(kWeightedPositions.encode_id(), action, 0));
}

TEST(SearchHistoryTest, UnfinishedIntervalsEnterTheIdsOfTheOutputAndOfLaterSteps) {
  std::set<std::uint64_t> input_ids;
  std::set<std::uint64_t> output_ids;
  std::set<std::uint64_t> later_ids;
  for (const IntervalSet& unfinished : {IntervalSet(), IntervalSet{{0, 9}}, IntervalSet{{0, 19}}}) {
    wire::SearchState state = create_state_at_step_five();
    state.set_step(6);
    if (!unfinished.empty()) record_continuation(state, unfinished, /*max_bytes=*/0);
    append_steps(state, wire::ROUND_ACTION_STEP, 0, 1);
    input_ids.insert(get_entry_history_id(state, wire::ENTRY_KIND_SNAPSHOT, 5));
    output_ids.insert(get_entry_history_id(state, wire::ENTRY_KIND_OUTPUT, 5));
    for (const std::uint64_t step : {6, 7}) later_ids.insert(get_history_id(state, step));
  }
  EXPECT_EQ(input_ids.size(), 1);
  EXPECT_EQ(output_ids.size(), 3);
  EXPECT_EQ(later_ids.size(), 5) << "only the uninterrupted search has one span for both steps";
}

TEST(SearchHistoryTest, OldContinuationsLoseTheirIntervalsAndKeepTheirIds) {
  constexpr std::uint64_t kIntervalCount = 1000;
  constexpr std::uint64_t kMaxBytes = 3 * kIntervalCount * sizeof(PrefixInterval);
  IntervalSet intervals;
  for (KeyWord index = 0; index < kIntervalCount; ++index)
    intervals.push_back({4 * index, (4 * index) + 1});
  wire::SearchState bounded = create_state_at_step_five();
  wire::SearchState whole = bounded;
  for (std::uint64_t step = 6; step < 106; ++step) {
    for (wire::SearchState* state : {&bounded, &whole}) state->set_step(step);
    record_continuation(bounded, intervals, kMaxBytes);
    record_continuation(whole, intervals, UINT64_MAX);
  }
  EXPECT_EQ(count_continuation_bytes(bounded, /*first_step=*/0), kMaxBytes);
  for (std::uint64_t step = 0; step < 106; ++step) {
    SCOPED_TRACE(testing::Message() << "step=" << step);
    EXPECT_EQ(can_replay_step(bounded, step), step < 5 || step >= 103);
    EXPECT_EQ(is_continuation(bounded, step), step >= 6);
    EXPECT_EQ(get_entry_history_id(bounded, wire::ENTRY_KIND_OUTPUT, step),
              get_entry_history_id(whole, wire::ENTRY_KIND_OUTPUT, step));
  }
}

TEST(SearchHistoryTest, PhaseEntersTheIdAndIsRestoredByAReplay) {
  std::vector<wire::Phase> phases(3);
  phases[1].set_kind(wire::PHASE_KIND_SOLUTION);
  phases[2].set_collects_goals(true);
  std::set<std::uint64_t> history_ids;
  for (const wire::Phase& phase : phases) {
    wire::SearchState state = create_state_at_step_five();
    begin_phase(state, phase);
    append_steps(state, state.action(), 0, 1);
    append_steps(state, wire::ROUND_ACTION_STEP, 0, 2);
    history_ids.insert(get_history_id(state, 7));
    EXPECT_EQ(create_replay_state(state, 5).phase().SerializeAsString(), "");
    EXPECT_EQ(create_replay_state(state, 7).phase().SerializeAsString(), phase.SerializeAsString());
  }
  EXPECT_EQ(history_ids.size(), phases.size());
}

TEST(SearchHistoryTest, ReplayOfTheStartKeepsTheFirstRepresentation) {
  const std::uint64_t id = kWeightedPositions.encode_id();
  const wire::SearchState state = create_state_at_step_five(id);
  const wire::SearchState replayed = create_replay_state(state, 0);
  EXPECT_EQ(replayed.representation_id(), id);
  EXPECT_EQ(get_history_id(replayed, 0), get_history_id(state, 0));
}

// Both sides of a partition can run the start of a later phase, and choose differently.
TEST(SearchHistoryTest, RepresentationThatAStartChoosesEntersTheIdOfItsOutput) {
  std::set<std::uint64_t> output_ids;
  for (const std::uint64_t id : {std::uint64_t{0}, kWeightedPositions.encode_id()}) {
    wire::SearchState state = create_state_at_step_five();
    append_steps(state, wire::ROUND_ACTION_START, 0, 1);
    append_steps(state, wire::ROUND_ACTION_STEP, id, 1);
    output_ids.insert(get_entry_history_id(state, wire::ENTRY_KIND_OUTPUT, 6));
  }
  EXPECT_EQ(output_ids.size(), 2);
}

TEST(SearchHistoryTest, RecoveryIgnoresTheSnapshotOfAnotherPuzzleOrOtherOptions) {
  wire::Invite invite;
  invite.set_canonical_puzzle("first");
  const auto snapshot = std::make_shared<LogEntry>(LogEntry{create_entry_header(
      wire::ENTRY_KIND_SNAPSHOT, create_state_at_step_five(0, invite), 0, 0, IntervalSet(1))});
  const auto can_resume = [&](const wire::Invite& later_invite) {
    RecoveryInput input{.replies = {},
                        .members = {wire::MemberId()},
                        .job_digest = compute_job_digest(later_invite)};
    encode_listing({snapshot}, input.job_digest, input.replies[0]);
    NodeResources node;
    node.memory.thread_count = 1;
    return plan_recovery(input, node).join.has_value();
  };
  EXPECT_TRUE(can_resume(invite));
  std::vector<wire::Invite> other_invites(5, invite);
  other_invites[0].set_canonical_puzzle("second");
  other_invites[1].mutable_options()->set_find_hardest_start(true);
  other_invites[2].mutable_options()->set_solution_only(true);
  other_invites[3].mutable_options()->set_max_positions(1);
  other_invites[4].mutable_options()->set_representation(1);
  for (const wire::Invite& other_invite : other_invites)
    EXPECT_FALSE(can_resume(other_invite)) << other_invite.ShortDebugString();
}

}  // namespace
}  // namespace neroli
