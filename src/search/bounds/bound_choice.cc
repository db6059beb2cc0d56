#include "search/bounds/bound_choice.h"

#include "search/bounds/goal_piece_bound.h"
#include "search/bounds/interval_bound.h"
#include "search/bounds/table_choice.h"

namespace neroli {

std::unique_ptr<BoundFamily> create_bound_family(const Puzzle& puzzle, const PositionSpace& space) {
  const RuleTable rules(puzzle);
  if (auto family = create_interval_family(puzzle, rules, space)) return family;
  if (auto family = create_table_family(puzzle, rules, space)) return family;
  return create_goal_piece_family(puzzle, rules, space);
}

}  // namespace neroli
