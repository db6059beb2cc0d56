#include "engine/algorithm/bound_planner.h"

#include <gtest/gtest.h>

#include "engine/algorithm/search_state.h"
#include "puzzle/canonical_form.h"
#include "puzzle/formats/test_helpers.h"

namespace neroli {
namespace {

// A RepresentationError would take the exhaustive search back to depth 0.
TEST(BoundPlannerTest, ProbeReplacesALevelThatExceedsTheMemoryOfANewDriver) {
  constexpr std::uint64_t kCapacityBytes = 8 << 20;
  wire::Invite invite;
  invite.mutable_options()->set_solution_only(true);
  invite.set_canonical_puzzle(serialize_puzzle(parse_puzzle(R"({"metric": "step",
      "start": ["ABCD", "EFGH", "IJKL", "MON."], "goal": ["ABCD", "EFGH", "IJKL", "MNO."]})")));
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
