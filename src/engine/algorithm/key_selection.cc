#include "engine/algorithm/key_selection.h"

#include "base/errors.h"
#include "base/probe.h"
#include "search/representation_catalog.h"

namespace neroli {

void select_smallest_key(const wire::RoundSummary& summary, const PositionSpace& space,
                         SumList& key) {
  const SumList& keys = summary.selected_keys();
  if (keys.empty()) throw CorruptDataError("the last depth has no position");
  const Key smallest = space.find_smallest_position(Key(keys.begin(), keys.end()));
  key.Assign(smallest.begin(), smallest.end());
}

void select_goal(wire::SearchState& state, const wire::RoundSummary& summary,
                 const PositionSpace& space) {
  if (summary.selected_keys().empty() && state.pending_goal_key().empty()) return;
  wire::RoundSummary goals;
  goals.mutable_selected_keys()->Swap(state.mutable_pending_goal_key());
  goals.set_goal_delay(state.goal_depth() - state.depth());
  add_selected_keys(goals, Key(summary.selected_keys().begin(), summary.selected_keys().end()),
                    summary.goal_delay());
  state.set_goal_depth(state.depth() + goals.goal_delay());
  if (goals.goal_delay() > 0 && state.representation_id() == kWeightedPositions.encode_id()) {
    record_probe("engine.delayed_goal");
    state.set_has_delayed_goal(true);
  }
  const bool is_final =
      goals.goal_delay() == 0 || get_sum(summary.counters(), kExpandedRecordCounter) == 0;
  select_smallest_key(goals, space,
                      is_final ? *state.mutable_goal_key() : *state.mutable_pending_goal_key());
}

}  // namespace neroli
