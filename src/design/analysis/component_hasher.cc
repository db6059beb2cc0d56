#include "design/analysis/component_hasher.h"

#include "puzzle/component_hash.h"

namespace neroli {

std::optional<std::uint64_t> hash_goal_positions(const Puzzle& puzzle,
                                                 const LocalSearchLimits& limits) {
  const ComponentHashFunction function(puzzle);
  ComponentHasher hasher(function);
  LocalSearch search(create_position_space(puzzle), limits);
  while (search.complete_next_depth()) {
    search.visit_positions(kGoalRole, std::bind_front(&ComponentHasher::add_position, &hasher));
  }
  if (search.get_state() != LocalSearchState::kComplete || hasher.get_sums().empty())
    return std::nullopt;
  return function.compute_hash(hasher.get_sums());
}

}  // namespace neroli
