#include "search/bounds/anonymous_plan.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <numeric>
#include <tuple>
#include <utility>

namespace neroli {
namespace {

// The moves of a row, and those of a placement, take as long as this many entries.
constexpr double kRowCost = 400;
constexpr double kPlacementCost = 120;
// With these limits, 16 bits number the pairs of a kind or kept class and an anchor.
constexpr std::size_t kMaxKeptClassCount = 16;
constexpr std::size_t kMaxMoverCount = 1 << 15;
// Tracking the cells that only kept pieces can cover may multiply the rows by this much.
constexpr double kMaxFullTrackingFactor = 4;

void mark_coverable_cells(const AbstractBoard& board, std::size_t kind_index,
                          std::vector<std::uint8_t>& is_coverable) {
  for (const CellIndex anchor : board.kinds[kind_index].anchors)
    board.fill_cells(kind_index, anchor, 1, is_coverable);
}

// Completes a plan for the given tracked cells. Its row_count is 0 if it is impossible.
AnonymousPlan track_cells(const AbstractBoard& board, AnonymousPlan plan,
                          const std::vector<std::uint8_t>& is_tracked) {
  std::ranges::copy_if(board.floor_cells, std::back_inserter(plan.tracked_cells),
                       [&](CellIndex cell) { return is_tracked[cell] != 0; });
  std::size_t covered_count = board.floor_cells.size() - board.empty_cell_count;
  plan.max_column_count = plan.placement_count = 1;
  for (const std::size_t class_index : plan.kept_classes) {
    const std::size_t kind_index = board.kind_indices[class_index];
    const std::vector<int>& offsets = board.get_cell_offsets(kind_index);
    std::vector<std::size_t> counts;  // By slot: the tracked cells of a piece there.
    for (const CellIndex anchor : board.kinds[kind_index].anchors) {
      counts.push_back(
          std::ranges::count_if(offsets, [&](int offset) { return is_tracked[anchor + offset]; }));
    }
    const std::size_t max_count = std::ranges::max(counts);
    std::vector<bool>& is_inside = plan.is_slot_inside.emplace_back();
    for (const std::size_t count : counts) is_inside.push_back(count == max_count);
    const std::size_t piece_count = board.count_pieces(class_index);
    covered_count -= piece_count * (offsets.size() - max_count);
    plan.max_column_count *= count_combinations(std::ranges::count(counts, max_count), piece_count);
    plan.placement_count *= count_combinations(counts.size(), piece_count);
  }
  if (covered_count > plan.tracked_cells.size()) return plan;
  plan.empty_cell_count = plan.tracked_cells.size() - covered_count;
  if (plan.empty_cell_count <= kMaxSectionSize)
    plan.row_count = count_combinations(plan.tracked_cells.size(), plan.empty_cell_count);
  return plan;
}

// Returns a plan without its kept_pattern.
AnonymousPlan keep_classes(const AbstractBoard& board, const std::vector<std::size_t>& classes) {
  AnonymousPlan plan;
  plan.kept_classes = classes;
  std::vector<std::uint8_t> is_tracked(board.rules.get_cell_count());
  for (std::size_t index = 0; index < board.kind_indices.size(); ++index) {
    const std::size_t kind_index = board.kind_indices[index];
    if (std::ranges::count(classes, index) > 0 ||
        std::ranges::count(plan.anonymous_kinds, kind_index) > 0)
      continue;
    plan.anonymous_kinds.push_back(kind_index);
    mark_coverable_cells(board, kind_index, is_tracked);
  }
  AnonymousPlan partial_plan = track_cells(board, plan, is_tracked);
  for (const std::size_t index : classes)
    mark_coverable_cells(board, board.kind_indices[index], is_tracked);
  plan = track_cells(board, std::move(plan), is_tracked);
  const bool tracks_all =
      plan.row_count > 0 && (partial_plan.row_count == 0 ||
                             plan.row_count <= kMaxFullTrackingFactor * partial_plan.row_count);
  return tracks_all ? std::move(plan) : std::move(partial_plan);
}

}  // namespace

double AnonymousPlan::estimate_entry_cost() const {
  return row_count * (max_column_count + kRowCost);
}

std::optional<AnonymousPlan> plan_anonymous_bound(const AbstractBoard& board,
                                                  double max_entry_count) {
  std::size_t mover_count = 0;
  for (const PieceKind& kind : board.kinds) mover_count += kind.anchors.size();
  if (mover_count > kMaxMoverCount) return std::nullopt;
  std::vector<std::size_t> candidates(board.kind_indices.size());
  std::iota(candidates.begin(), candidates.end(), 0);
  std::ranges::stable_sort(candidates, std::greater{}, [&](std::size_t index) {
    return std::tuple(board.is_class_named[index], board.puzzle.classes[index].shape.size(),
                      -static_cast<int>(board.count_pieces(index)));
  });
  std::optional<AnonymousPlan> best_plan;
  std::vector<std::size_t> classes;
  for (const std::size_t class_index : candidates) {
    if (!best_plan && !board.is_class_named[class_index]) break;
    const std::size_t piece_count = board.count_pieces(class_index);
    const double factor = count_combinations(
        board.kinds[board.kind_indices[class_index]].anchors.size(), piece_count);
    if (piece_count > kMaxSectionSize || classes.size() == kMaxKeptClassCount ||
        factor * (best_plan ? best_plan->placement_count : 1) * kPlacementCost > max_entry_count)
      continue;
    classes.push_back(class_index);
    AnonymousPlan plan = keep_classes(board, classes);
    if (plan.row_count > 0 && plan.estimate_entry_cost() <= max_entry_count) {
      best_plan = std::move(plan);
    } else {
      classes.pop_back();
    }
  }
  if (!best_plan) return std::nullopt;
  for (const std::size_t index : classes) {
    best_plan->kept_pattern.sections.push_back(
        {board.kind_indices[index], {create_pattern_class(board, board.puzzle.goals, index)}});
  }
  for (const Goal& goal : board.puzzle.goals)
    best_plan->kept_pattern.goal_empty_cells.push_back(goal.empty_cells);
  return best_plan;
}

}  // namespace neroli
