#include "engine/driver/idle_start.h"

#include <utility>

#include "engine/protocol/interval_set.h"

namespace neroli {

wire::Join create_idle_start(wire::SearchState state, std::span<const wire::MemberId> members) {
  constexpr std::uint32_t kWidth = 2;
  wire::Join join;
  wire::ReplayPlan& plan = *join.mutable_replay();
  wire::ReplayStep& open_step = *plan.add_steps();
  open_step.set_step(state.step());
  *open_step.mutable_intervals() = IntervalDeltaCoder().encode_next(IntervalSet(1));
  plan.set_replay_width(kWidth);
  plan.set_resume_width(kWidth);
  plan.set_member_count(members.size());
  plan.set_is_driver_idle(true);
  state.mutable_members()->Assign(members.begin(), members.end());
  state.set_width(kWidth);
  *join.mutable_state() = std::move(state);
  return join;
}

}  // namespace neroli
