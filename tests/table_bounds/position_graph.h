#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "puzzle/rule_table.h"

namespace neroli {

inline constexpr int kUnreachableGoal = 0xFFFF;

// All reachable positions, the start first. The vectors are by position.
struct GoalDistanceGraph {
  std::vector<Position> positions;
  std::vector<std::vector<std::size_t>> neighbors;
  std::vector<int> goal_distances;
};

// The moves are those of the reference solver, unless `rules` lack some steps or stops. Returns
// nullopt for more than `max_position_count` positions.
std::optional<GoalDistanceGraph> explore_positions(const Puzzle& puzzle, const RuleTable& rules,
                                                   std::size_t max_position_count);

// The same for the positions that are reachable from any of `starts`, which are distinct.
std::optional<GoalDistanceGraph> explore_positions(const Puzzle& puzzle, const RuleTable& rules,
                                                   std::size_t max_position_count,
                                                   std::vector<Position> starts);

}  // namespace neroli
