#include "search/bounds/table_choice.h"

#include <algorithm>
#include <utility>

#include "search/bounds/additive_bound.h"
#include "search/bounds/anonymous_bound.h"
#include "search/bounds/greatest_bound.h"

namespace neroli {

std::unique_ptr<BoundFamily> create_table_family(const Puzzle& puzzle, const RuleTable& rules,
                                                 const PositionSpace& space) {
  // A table with anonymous cells can usually keep this many, and is then the stronger one.
  constexpr std::size_t kMaxKeptPieceCount = 2;
  std::size_t named_count = 0;
  for (const Goal& goal : puzzle.goals) named_count = std::max(named_count, goal.placements.size());
  const auto is_tile = [](const PieceClass& piece_class) { return piece_class.shape.size() == 1; };
  const bool has_named_tiles = std::ranges::all_of(puzzle.classes, is_tile) &&
                               3 * named_count > 2 * rules.get_piece_classes().size();
  auto anonymous = has_named_tiles ? nullptr : create_anonymous_family(puzzle, rules, space);
  if (anonymous && named_count <= kMaxKeptPieceCount) return anonymous;
  return combine_families(std::move(anonymous), create_additive_family(puzzle, rules, space));
}

}  // namespace neroli
