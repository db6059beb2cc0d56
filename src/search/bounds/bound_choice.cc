#include "search/bounds/bound_choice.h"

#include <algorithm>

#include "puzzle/position.h"
#include "search/bounds/additive_bound.h"
#include "search/bounds/anonymous_bound.h"
#include "search/bounds/goal_piece_bound.h"
#include "search/bounds/interval_bound.h"

namespace neroli {
namespace {

bool names_most_pieces(const Puzzle& puzzle) {
  const std::size_t piece_count = list_pieces(puzzle).size();
  return std::ranges::all_of(
      puzzle.goals, [&](const Goal& goal) { return 2 * goal.placements.size() > piece_count; });
}

}  // namespace

std::unique_ptr<BoundFamily> create_bound_family(const Puzzle& puzzle, const PositionSpace& space) {
  const RuleTable rules(puzzle);
  if (auto family = create_interval_family(puzzle, rules, space)) return family;
  if (!names_most_pieces(puzzle)) {
    if (auto family = create_anonymous_family(puzzle, rules, space)) return family;
  }
  if (auto family = create_additive_family(puzzle, rules, space)) return family;
  return create_goal_piece_family(puzzle, rules, space);
}

}  // namespace neroli
