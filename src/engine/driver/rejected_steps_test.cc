#include "engine/driver/rejected_steps.h"

#include <gtest/gtest.h>

#include "engine/algorithm/search_state.h"
#include "engine/protocol/search_history.h"

namespace neroli {
namespace {

// Returns the state at `step` of the first history, or of one that leaves it at `branch_step`.
wire::SearchState create_branched_state(std::uint64_t step, std::uint64_t branch_step = 0) {
  wire::SearchState state = create_initial_state({});
  state.set_action(wire::ROUND_ACTION_STEP);
  while (state.step() < step) {
    state.set_step(state.step() + 1);
    record_step(state);
    if (state.step() == branch_step) branch_history(state, /*branch_id=*/1);
  }
  return state;
}

TEST(RejectedStepsTest, RejectsTheStepAndLaterOnesOfItsHistoryOnly) {
  RejectedSteps steps;
  steps.reject_step(create_branched_state(7));
  EXPECT_FALSE(steps.is_state_rejected(create_branched_state(6)));
  EXPECT_TRUE(steps.is_state_rejected(create_branched_state(7)));
  EXPECT_TRUE(steps.is_state_rejected(create_branched_state(9, /*branch_step=*/8)));
  EXPECT_FALSE(steps.is_state_rejected(create_branched_state(9, /*branch_step=*/6)));
}

TEST(RejectedStepsTest, MismatchInTheFirstStepOfABranchRejectsTheResumedSnapshot) {
  RejectedSteps steps;
  steps.reject_step(create_branched_state(7, /*branch_step=*/7));
  EXPECT_TRUE(steps.is_state_rejected(create_branched_state(7)));
}

TEST(RejectedStepsTest, OnlyEarlierStepsOfItsHistoryPrecedeARejectedStep) {
  RejectedSteps steps;
  steps.reject_step(create_branched_state(7));
  EXPECT_TRUE(steps.precedes_rejected_step(create_branched_state(4)));
  EXPECT_FALSE(steps.precedes_rejected_step(create_branched_state(4, /*branch_step=*/4)));
  EXPECT_FALSE(steps.precedes_rejected_step(create_branched_state(9, /*branch_step=*/4)));
}

TEST(RejectedStepsTest, StateWithoutAHistoryRejectsNothing) {
  RejectedSteps steps;
  steps.reject_step({});
  EXPECT_FALSE(steps.is_state_rejected(create_branched_state(3)));
}

}  // namespace
}  // namespace neroli
