#include "engine/algorithm/removal_search.h"

#include <algorithm>

#include "base/probe.h"

namespace neroli {

void end_decided_removal(wire::SearchState& state) {
  constexpr std::uint64_t kUnsolvable = UINT64_MAX;
  const wire::Removal& removal = state.removal();
  const std::uint64_t optimal_moves =
      removal.has_optimal_moves() ? removal.optimal_moves() : kUnsolvable;
  std::uint64_t lower_bound = state.lower_bound();
  std::uint64_t upper_bound = removal.keeps_solution() ? optimal_moves : kUnsolvable;
  if (const wire::BoundProgress& progress = state.bound_progress();
      !progress.best_known_solution().empty())
    upper_bound = std::min<std::uint64_t>(upper_bound, progress.best_known_move_count());
  if (!state.goal_key().empty() || !state.pending_goal_key().empty())
    upper_bound = std::min(upper_bound, state.goal_depth());
  if (state.action() == wire::ROUND_ACTION_COMPLETE) lower_bound = upper_bound;
  if (lower_bound < upper_bound && lower_bound <= optimal_moves && optimal_moves <= upper_bound)
    return;
  record_probe("engine.decide_removal");
  state.set_is_removable(lower_bound == optimal_moves && upper_bound == optimal_moves);
  state.set_action(wire::ROUND_ACTION_COMPLETE);
}

}  // namespace neroli
