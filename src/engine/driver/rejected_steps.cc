#include "engine/driver/rejected_steps.h"

#include <algorithm>

#include "engine/protocol/search_history.h"

namespace neroli {

void RejectedSteps::reject_step(const wire::SearchState& state) {
  if (state.step() == 0) return;
  wire::SearchState& rejected = states_.emplace_back();
  rejected.set_step(state.step());
  *rejected.mutable_step_spans() = state.step_spans();
}

// The preceding step identifies the input: histories that branch at the rejected step share it.
bool RejectedSteps::is_state_rejected(const wire::SearchState& state) const {
  return std::ranges::any_of(states_, [&](const wire::SearchState& rejected) {
    return state.step() >= rejected.step() && get_history_id(state, rejected.step() - 1) ==
                                                  get_history_id(rejected, rejected.step() - 1);
  });
}

bool RejectedSteps::precedes_rejected_step(const wire::SearchState& state) const {
  return std::ranges::any_of(states_, [&](const wire::SearchState& rejected) {
    return state.step() < rejected.step() &&
           get_history_id(state, state.step()) == get_history_id(rejected, state.step());
  });
}

}  // namespace neroli
