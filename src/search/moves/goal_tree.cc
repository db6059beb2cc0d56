#include "search/moves/goal_tree.h"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

namespace neroli {
namespace {

constexpr std::size_t kMaxWholeGoalCount = 4;
// A node per cell would take 11 MB for the goals of the largest puzzle.
constexpr std::size_t kMaxSplitEmptyCellCount = 128;

// The indices of a goal's conditions.
using ConditionPath = std::vector<std::uint32_t>;

// Adds the distinct conditions of `goals` to `conditions`.
std::vector<ConditionPath> split_goals(const std::vector<Goal>& goals,
                                       std::vector<Goal>& conditions) {
  constexpr std::size_t kNoClass = SIZE_MAX;
  std::map<std::pair<std::size_t, std::vector<CellIndex>>, std::uint32_t> indices;
  std::vector<ConditionPath> paths;
  const auto add_condition = [&](std::size_t class_index, const std::vector<CellIndex>& cells) {
    const auto [entry, is_new] = indices.try_emplace({class_index, cells}, conditions.size());
    if (is_new) {
      conditions.push_back(class_index == kNoClass ? Goal{{}, cells}
                                                   : Goal{{{class_index, AnchorList(cells)}}, {}});
    }
    paths.back().push_back(entry->second);
  };
  for (Goal goal : goals) {
    paths.emplace_back();
    if (goals.size() <= kMaxWholeGoalCount || goal == Goal{}) {
      paths.back().push_back(conditions.size());
      conditions.push_back(std::move(goal));
      continue;
    }
    std::ranges::stable_sort(goal.placements, {}, &GoalPlacement::class_index);
    for (const auto& [class_index, anchors] : goal.placements)
      add_condition(class_index, {anchors.begin(), anchors.end()});
    if (goal.empty_cells.size() > kMaxSplitEmptyCellCount) {
      add_condition(kNoClass, goal.empty_cells);
      continue;
    }
    for (const CellIndex cell : goal.empty_cells) add_condition(kNoClass, {cell});
  }
  return paths;
}

// Precondition: `paths` are ascending, longer than `level`, and equal before it.
void add_subtrees(std::span<const ConditionPath> paths, std::uint32_t level, GoalTree& tree) {
  while (!paths.empty()) {
    const std::uint32_t condition_index = paths.front()[level];
    const auto end = std::ranges::find_if(
        paths, [&](const ConditionPath& path) { return path[level] != condition_index; });
    const std::size_t node_index = tree.nodes.size();
    tree.nodes.push_back({condition_index, level});
    tree.level_count = std::max<std::size_t>(tree.level_count, level + 1);
    // A goal that ends here holds wherever a longer one does.
    if (paths.front().size() > level + 1) add_subtrees({paths.begin(), end}, level + 1, tree);
    tree.nodes[node_index].end_index = tree.nodes.size();
    paths = {end, paths.end()};
  }
}

}  // namespace

GoalTree create_goal_tree(const std::vector<Goal>& goals) {
  GoalTree tree;
  std::vector<ConditionPath> paths = split_goals(goals, tree.conditions);
  std::ranges::sort(paths);
  std::size_t max_node_count = 0;
  for (const ConditionPath& path : paths) max_node_count += path.size();
  tree.nodes.reserve(max_node_count);  // Growth would take up to three times as much.
  add_subtrees(paths, 0, tree);
  return tree;
}

}  // namespace neroli
