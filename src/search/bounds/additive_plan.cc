#include "search/bounds/additive_plan.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <numeric>
#include <optional>
#include <utility>

#include "search/bounds/class_partition.h"

namespace neroli {
namespace {

// More goals share their tables, in which each group has the distance to its nearest goal.
constexpr std::size_t kMaxSeparateGoalCount = 4;
// A third partition pays for its lookups only if it has few groups (journal/additive-tables.md).
constexpr std::size_t kMaxPartitionCount = 3;
constexpr std::size_t kMaxThirdPartitionSize = 3;

template <typename Value>
std::size_t find_or_append(std::vector<Value>& values, const Value& value) {
  const std::size_t index = std::ranges::find(values, value) - values.begin();
  if (index == values.size()) values.push_back(value);
  return index;
}

// Marks the cells that the goal's placements with one anchor cover, of the classes in `group`.
// Returns their count.
std::size_t cover_goal_cells(const AbstractBoard& board, const Goal& goal, const ClassGroup& group,
                             std::vector<std::uint8_t>& is_covered) {
  is_covered.assign(board.rules.get_cell_count(), 0);
  for (const GoalPlacement& placement : goal.placements) {
    if (placement.anchors.size() == 1 && std::ranges::binary_search(group, placement.class_index)) {
      board.fill_cells(board.kind_indices[placement.class_index], placement.anchors[0], 1,
                       is_covered);
    }
  }
  return std::ranges::count(is_covered, 1);
}

std::size_t count_region_cells(const AbstractBoard& board, CellIndex first_cell,
                               std::vector<std::uint8_t> is_covered) {
  std::vector<CellIndex> cells{first_cell};
  is_covered[first_cell] = 1;
  for (std::size_t index = 0; index < cells.size(); ++index) {  // NOLINT(modernize-loop-convert)
    for (const CellIndex neighbor : board.neighbors[cells[index]]) {
      if (std::exchange(is_covered[neighbor], 1) == 0) cells.push_back(neighbor);
    }
  }
  return cells.size();
}

// Returns the cells that are empty in the goal, explicitly or because it places every piece. They
// are omitted if they cannot restrict the group, so that more groups have equal patterns.
std::vector<CellIndex> list_goal_empty_cells(const AbstractBoard& board, const Goal& goal,
                                             const ClassGroup& group) {
  ClassGroup all_classes(board.puzzle.classes.size());
  std::iota(all_classes.begin(), all_classes.end(), 0);
  std::vector<std::uint8_t> is_covered;
  std::vector<CellIndex> cells = goal.empty_cells;
  if (cover_goal_cells(board, goal, all_classes, is_covered) + board.empty_cell_count ==
      board.floor_cells.size()) {
    cells.clear();
    std::ranges::copy_if(board.floor_cells, std::back_inserter(cells),
                         [&](CellIndex cell) { return is_covered[cell] == 0; });
  }
  std::size_t group_cell_count = 0;
  for (const std::size_t index : group)
    group_cell_count += board.count_pieces(index) * board.puzzle.classes[index].shape.size();
  if (cells.empty() || cover_goal_cells(board, goal, group, is_covered) < group_cell_count)
    return cells;
  const bool is_connected = count_region_cells(board, cells[0], is_covered) + group_cell_count ==
                            board.floor_cells.size();
  if (is_connected || board.empty_cell_count > 1) cells.clear();
  return cells;
}

void map_cells(const BoardSymmetry& symmetry, std::vector<CellIndex>& cells) {
  for (CellIndex& cell : cells) cell = symmetry.images[cell];
  std::ranges::sort(cells);
}

// Returns the image of a group's pattern in a normal form, and the group's pieces in its order.
std::pair<Pattern, std::vector<std::size_t>> create_pattern(
    const AbstractBoard& board, std::span<const Goal> goals, const ClassGroup& group,
    const std::vector<std::vector<CellIndex>>& goal_empty_cells, const BoardSymmetry& symmetry) {
  std::map<std::size_t, std::multimap<PatternClass, std::size_t>> classes_by_kind;
  for (const std::size_t class_index : group) {
    PatternClass pattern_class = create_pattern_class(board, goals, class_index);
    for (auto& anchor_lists : pattern_class.goal_anchors) {
      for (std::vector<CellIndex>& anchors : anchor_lists) map_cells(symmetry, anchors);
      std::ranges::sort(anchor_lists);
    }
    classes_by_kind[board.kind_indices[class_index]].emplace(std::move(pattern_class), class_index);
  }
  Pattern pattern{{},
                  goal_empty_cells,
                  board.empty_cell_count == 1 && board.floor_cells.size() <= kMaxRegionBoardSize};
  for (std::vector<CellIndex>& cells : pattern.goal_empty_cells) map_cells(symmetry, cells);
  std::vector<std::size_t> piece_indices;
  for (const auto& [kind_index, classes] : classes_by_kind) {
    PatternSection& section = pattern.sections.emplace_back(PatternSection{kind_index, {}});
    for (const auto& [pattern_class, class_index] : classes) {
      section.classes.push_back(pattern_class);
      for (std::size_t index = 0; index < pattern_class.piece_count; ++index)
        piece_indices.push_back(board.first_piece_indices[class_index] + index);
    }
  }
  return {std::move(pattern), std::move(piece_indices)};
}

// Adds the lookup of a group, with the least image of its pattern, and returns its index.
std::size_t add_lookup(const AbstractBoard& board, const std::vector<BoardSymmetry>& symmetries,
                       std::span<const Goal> goals, const ClassGroup& group, AdditivePlan& plan) {
  std::vector<std::vector<CellIndex>> goal_empty_cells;
  for (const Goal& goal : goals)
    goal_empty_cells.push_back(list_goal_empty_cells(board, goal, group));
  std::optional<Pattern> least_pattern;
  PatternLookup lookup;
  for (std::size_t index = 0; index < symmetries.size(); ++index) {
    const auto is_preserved = [&](std::size_t class_index) {
      return symmetries[index].preserves_kind[board.kind_indices[class_index]];
    };
    if (!std::ranges::all_of(group, is_preserved)) continue;
    auto [pattern, piece_indices] =
        create_pattern(board, goals, group, goal_empty_cells, symmetries[index]);
    if (least_pattern && *least_pattern <= pattern) continue;
    least_pattern = std::move(pattern);
    lookup = {0, index, std::move(piece_indices)};
  }
  lookup.pattern_index = find_or_append(plan.patterns, least_pattern.value());
  return find_or_append(plan.lookups, lookup);
}

}  // namespace

AdditivePlan plan_additive_bound(const AbstractBoard& board,
                                 const std::vector<BoardSymmetry>& symmetries,
                                 double max_entry_count) {
  const std::span<const Goal> all_goals = board.puzzle.goals;
  const std::size_t set_size = all_goals.size() > kMaxSeparateGoalCount ? all_goals.size() : 1;
  AdditivePlan plan;
  for (std::size_t first = 0; first < all_goals.size(); first += set_size) {
    const std::span<const Goal> goals = all_goals.subspan(first, set_size);
    std::vector<AdditivePlan::LookupSum> sums;
    for (const ClassPartition& partition :
         choose_partitions(board, goals, max_entry_count, kMaxPartitionCount)) {
      if (sums.size() == 2 && partition.size() > kMaxThirdPartitionSize) break;
      AdditivePlan::LookupSum& sum = sums.emplace_back();
      for (const ClassGroup& group : partition)
        sum.push_back(add_lookup(board, symmetries, goals, group, plan));
    }
    plan.sums_by_goal_set.push_back(std::move(sums));
  }
  return plan;
}

}  // namespace neroli
