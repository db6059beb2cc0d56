#include "engine/algorithm/bound_planner.h"

#include <gtest/gtest.h>

#include "engine/algorithm/search_phase.h"
#include "engine/algorithm/search_state.h"
#include "engine/protocol/round_summary.h"
#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

wire::Invite create_invite(const std::string& puzzle) {
  wire::Invite invite;
  invite.mutable_options()->set_solution_only(true);
  invite.set_canonical_puzzle(serialize_puzzle(parse_puzzle(puzzle)));
  return invite;
}

// Returns a state before a step, whose depths so far have doubled.
wire::SearchState create_step_state(const wire::Invite& invite, int depth) {
  wire::SearchState state = create_initial_state(invite);
  state.set_action(wire::ROUND_ACTION_STEP);
  state.set_depth(depth);
  for (int index = 0; index < depth; ++index) state.add_depth_histogram(std::uint64_t{1} << index);
  state.set_phase_work(std::uint64_t{1} << depth);
  state.set_progress(state.phase_work());
  return state;
}

// A node with `--memory 64MiB` has this much for searches.
TEST(BoundPlannerTest, ProbeFitsInLittleMemory) {
  NodeResources node;
  node.memory_accountant = MemoryAccountant(17 << 20);
  const wire::Invite invite = create_invite(R"({"metric": "step",
      "start": ["HN.B", "GFMJ", "IOKD", "CLEA"], "goal": [".ABC", "DEFG", "HIJK", "LMNO"]})");
  const AttemptContext context(node, "job", invite);
  const wire::BoundPlan plan = plan_bounded_search(create_step_state(invite, 23), context, {});
  EXPECT_GT(plan.progress().best_known_move_count(), plan.lower_bound());
  EXPECT_EQ(plan.next_phase().kind(), wire::PHASE_KIND_PLANNING);
}

TEST(BoundPlannerTest, RepeatsAnAbandonedTrialAfterMoreExhaustiveWork) {
  NodeResources node;
  const wire::Invite invite = create_invite(
      R"({"kind": "parking", "target": "X", "start": ["..A.", "XXA.", "....", "...."]})");
  const AttemptContext context(node, "job", invite);
  wire::SearchState state = create_step_state(invite, 21);
  const wire::BoundPlan trial = plan_bounded_search(state, context, {});
  ASSERT_EQ(trial.next_phase().kind(), wire::PHASE_KIND_PLANNING);
  const std::uint64_t trial_work = trial.progress().max_search_work();

  *state.mutable_bound_progress() = trial.progress();
  state.mutable_bound_progress()->set_search_work(trial_work + 1);
  begin_phase(state, trial.next_phase());
  const wire::BoundPlan retreat = plan_bounded_search(state, context, {});
  ASSERT_EQ(retreat.next_phase().kind(), wire::PHASE_KIND_SOLUTION);

  state = create_step_state(invite, 21);
  *state.mutable_bound_progress() = retreat.progress();
  EXPECT_FALSE(is_bound_probe_due(state, context));
  state.set_phase_work(16 * trial_work);
  ASSERT_TRUE(is_bound_probe_due(state, context));
  EXPECT_GT(plan_bounded_search(state, context, {}).progress().max_search_work(), 2 * trial_work);
}

// The last search has refuted the limit 100 in 10 s, and 10 more moves triple the time.
TEST(BoundPlannerTest, FitsTheLastLimitToMaxSeconds) {
  const auto choose_limit = [](double max_seconds) {
    wire::Invite invite = create_invite(R"({"metric": "step",
        "start": ["ABCD", "EFGH", "IJKL", "MON."], "goal": ["ABCD", "EFGH", "IJKL", "MNO."]})");
    invite.mutable_options()->set_max_seconds(max_seconds);
    const AttemptContext context({}, "job", invite);
    wire::SearchState state = create_initial_state(invite);
    wire::Phase phase;
    phase.set_kind(wire::PHASE_KIND_PLANNING);
    phase.mutable_tables()->set_level(0);
    begin_phase(state, phase);
    state.set_action(wire::ROUND_ACTION_PLAN);
    state.set_lower_bound(101);
    add_sum(*state.mutable_counters(), kSearchMicrosecondCounter, 20'000'000);
    wire::BoundProgress& progress = *state.mutable_bound_progress();
    progress.set_next_level(context.prepared->bounds.get_level_count());
    progress.set_last_limit(100);
    progress.set_last_microseconds(10'000'000);
    progress.set_limit_increment(10);
    return plan_bounded_search(state, context, {}).next_phase().move_limit();
  };
  EXPECT_EQ(choose_limit(0), 110);
  EXPECT_EQ(choose_limit(160), 110);
  EXPECT_EQ(choose_limit(120), 117);
  EXPECT_EQ(choose_limit(45), 105);
  EXPECT_EQ(choose_limit(15), 101);
}

// A RepresentationError would take the exhaustive search back to depth 0.
TEST(BoundPlannerTest, ProbeReplacesALevelThatExceedsTheMemoryOfANewDriver) {
  constexpr std::uint64_t kCapacityBytes = 8 << 20;
  const wire::Invite invite = create_invite(R"({"metric": "step",
      "start": ["ABCD", "EFGH", "IJKL", "MON."], "goal": ["ABCD", "EFGH", "IJKL", "MNO."]})");
  NodeResources node;
  node.memory_accountant = MemoryAccountant(kCapacityBytes);
  const AttemptContext context(node, "job", invite);
  BoundCatalog& catalog = context.prepared->bounds;
  const std::uint32_t earlier_level = catalog.get_level_count() - 1;
  ASSERT_GT(catalog.estimate_cost(earlier_level).peak_byte_count, kCapacityBytes);

  wire::SearchState state = create_initial_state(invite);
  state.set_action(wire::ROUND_ACTION_STEP);
  state.set_phase_work(node.tuning.min_probe_work);
  state.mutable_bound_progress()->set_level(earlier_level);
  state.mutable_bound_progress()->set_next_level(earlier_level + 1);
  ASSERT_TRUE(is_bound_probe_due(state, context));

  const wire::BoundPlan plan = plan_bounded_search(state, context, {});
  EXPECT_LT(catalog.estimate_cost(plan.progress().level()).peak_byte_count, kCapacityBytes);
  EXPECT_LE(plan.progress().next_level(), earlier_level);
  EXPECT_GT(plan.lower_bound(), 0);
}

}  // namespace
}  // namespace neroli
