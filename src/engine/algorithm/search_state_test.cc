#include "engine/algorithm/search_state.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "engine/protocol/round_summary.h"
#include "engine/protocol/search_history.h"
#include "puzzle/canonical_form.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

TEST(SearchStateTest, RoundMustReadTheExpectedKeysOfEveryRole) {
  wire::Invite invite;
  invite.set_canonical_puzzle(serialize_puzzle(generate_random_puzzle(1)));
  const AttemptContext context({}, "job", invite);
  for (const RunRole role : kRunRoles) {
    SCOPED_TRACE(testing::Message() << "role=" << static_cast<int>(role));
    const KeyDigest digest{.count = 2, .checksum = 7};
    wire::SearchState state;
    add_digest(*state.mutable_expected_digests(), role, digest);
    wire::RoundSummary summary;

    wire::SearchState failed_state = state;
    EXPECT_THROW(advance_state(failed_state, summary, 1, context), CorruptDataError);
    add_digest(*summary.mutable_read_digests(), role, digest);
    EXPECT_NO_THROW(advance_state(state, summary, 1, context));
  }
}

// No digest covers these results.
TEST(SearchStateTest, ContinuationKeepsTheResultsOfTheInterruptedSteps) {
  wire::Invite invite;
  invite.set_canonical_puzzle(serialize_puzzle(generate_random_puzzle(1)));
  const AttemptContext context({}, "job", invite);
  wire::RoundSummary results;
  add_sum(*results.mutable_counters(), kExpandedRecordCounter, 5);
  add_sum(*results.mutable_counters(), kGoalCounter, 2);
  add_depth_count(results, 0, 5);
  add_selected_keys(results, context.space->get_start_key(), 2);
  results.mutable_component_sums()->Resize(3, 9);
  results.set_unfinished_depth_count(1);
  results.set_min_pruned_length(7);
  wire::RoundSummary interruption;
  append_interval(*interruption.mutable_unfinished_intervals(), {10, 19}, 0);
  wire::RoundSummary interrupted_results = results;
  merge_summary(interrupted_results, interruption);

  for (const wire::PhaseKind kind : {wire::PHASE_KIND_ENUMERATION, wire::PHASE_KIND_BOUNDED}) {
    const auto run_depth = [&](const std::vector<wire::RoundSummary>& summaries) {
      wire::SearchState state;
      state.mutable_phase()->set_kind(kind);
      state.mutable_bound_progress()->set_max_phase_work(UINT64_MAX);
      state.set_action(wire::ROUND_ACTION_STEP);
      record_step(state);
      for (const wire::RoundSummary& summary : summaries) {
        EXPECT_EQ(state.depth(), 0);
        state.clear_suspension();
        advance_state(state, summary, 1, context);
      }
      EXPECT_EQ(state.depth(), 1);
      state.clear_step();
      state.clear_round();
      state.clear_step_spans();
      state.clear_expected_digests();
      return state.SerializeAsString();
    };
    const std::string expected = run_depth({results});
    EXPECT_EQ(run_depth({interrupted_results, {}}), expected);
    EXPECT_EQ(run_depth({interrupted_results, interruption, {}}), expected);
    EXPECT_EQ(run_depth({interruption, results}), expected);
  }
}

TEST(SearchStateTest, ReplayedContinuationMustHaveTheRetainedPartsOfBothDepths) {
  wire::SearchState state;
  state.set_action(wire::ROUND_ACTION_STEP);
  record_step(state);
  state.set_step(1);
  record_continuation(state, {{10, 19}}, /*max_bytes=*/0);
  const auto verify_role = [&](RunRole expected_role, RunRole restored_role) {
    state.clear_expected_digests();
    add_digest(*state.mutable_expected_digests(), expected_role, {2, 7});
    wire::RoundSummary summary;
    add_digest(*summary.mutable_read_digests(), restored_role, {2, 7});
    *summary.mutable_expected_digests() = summary.read_digests();
    verify_restored_input(state, summary, /*is_original=*/false, /*has_seeds=*/false);
  };
  for (const RunRole role : {kRetainedOlderRole, kRetainedPreviousRole}) {
    EXPECT_NO_THROW(verify_role(role, role));
    EXPECT_THROW(verify_role(role, kCandidateRole), CorruptDataError);
  }
  state.set_representation_id(RepresentationChoice{RepresentationKind::kMatrices, 0}.encode_id());
  EXPECT_THROW(verify_role(kRetainedPreviousRole, kCandidateRole), CorruptDataError);
  // Seeds have depth d - 1 in the private role, and omit depth d - 2.
  EXPECT_NO_THROW(verify_role(kRetainedPreviousRole, kRetainedPrivateRole));
  EXPECT_NO_THROW(verify_role(kRetainedOlderRole, kCandidateRole));
}

TEST(SearchStateTest, ForecastExtrapolatesOnlyAFrontierThatHasDoubled) {
  const auto forecast_size = [](std::uint64_t older_count, std::uint64_t accepted_count) {
    wire::SearchState state;
    add_digest(*state.mutable_expected_digests(), kOlderRole, {older_count, 0});
    add_digest(*state.mutable_expected_digests(), kPreviousRole, {1000, 0});
    add_digest(*state.mutable_expected_digests(), kAcceptedRole, {accepted_count, 0});
    return forecast_frontier_size(state);
  };
  EXPECT_EQ(forecast_size(3000, 300), 1000);
  EXPECT_EQ(forecast_size(600, 1500), 1500);
  EXPECT_EQ(forecast_size(300, 1500), 9000);
  EXPECT_EQ(forecast_size(1, 0), 64'000);
}

TEST(SearchStateTest, TablesCountTowardTheWidthUntilTheWorkHasDeclined) {
  wire::SearchState state;
  add_digest(*state.mutable_expected_digests(), kOlderRole, {10'000, 0});
  add_digest(*state.mutable_expected_digests(), kPreviousRole, {10'000, 0});
  state.set_representation_id(RepresentationChoice{RepresentationKind::kMatrices}.encode_id());
  state.set_table_load(1'000'000);
  state.set_work_nanoseconds(30'000'000);
  state.set_max_work_nanoseconds(60'000'000);
  EXPECT_EQ(forecast_frontier_size(state), 1'010'000);
  state.set_max_work_nanoseconds(1'000'000'000);
  EXPECT_EQ(forecast_frontier_size(state), 110'000);
}

}  // namespace
}  // namespace neroli
