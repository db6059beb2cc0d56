#pragma once

#include <cstddef>
#include <vector>

#include "search/bounds/board_symmetry.h"
#include "search/bounds/pattern.h"

namespace neroli {

// The distance of one group of classes: that of a pattern, after a symmetry.
struct PatternLookup {
  std::size_t pattern_index = 0;
  std::size_t symmetry_index = 0;
  std::vector<std::size_t> piece_indices;  // In a Position, by piece of the pattern.
  bool operator==(const PatternLookup&) const = default;
};

// Defines a bound: the least, over some sets of goals, of the greatest of several sums of lookups.
struct AdditivePlan {
  using LookupSum = std::vector<std::size_t>;  // Indices in `lookups`.

  std::vector<Pattern> patterns;
  std::vector<PatternLookup> lookups;
  std::vector<std::vector<LookupSum>> sums_by_goal_set;
  bool operator==(const AdditivePlan&) const = default;
};

// Groups that are images of each other under `symmetries` share a pattern.
AdditivePlan plan_additive_bound(const AbstractBoard& board,
                                 const std::vector<BoardSymmetry>& symmetries,
                                 double max_entry_count);

}  // namespace neroli
