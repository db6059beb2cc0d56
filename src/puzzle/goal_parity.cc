#include "puzzle/goal_parity.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "puzzle/position.h"

namespace neroli {
namespace {

// The cell of each piece, and then the empty cell.
using TileCells = std::vector<CellIndex>;

// A move exchanges a piece with the empty cell, and changes that cell's color on a checkerboard.
bool compute_move_invariant(const Puzzle& puzzle, const TileCells& cells) {
  int sum = (cells.back() / puzzle.column_count) + (cells.back() % puzzle.column_count);
  for (std::size_t index = 0; index < cells.size(); ++index) {
    for (std::size_t earlier = 0; earlier < index; ++earlier)
      sum += cells[earlier] > cells[index] ? 1 : 0;
  }
  return sum % 2 == 1;
}

std::vector<CellIndex> list_other_cells(const Puzzle& puzzle, const TileCells& cells) {
  std::vector<CellIndex> others;
  for (std::size_t cell = 0; cell < puzzle.terrain.size(); ++cell) {
    if (puzzle.terrain[cell] != Terrain::kWall && std::ranges::count(cells, cell) == 0)
      others.push_back(static_cast<CellIndex>(cell));
  }
  return others;
}

bool does_parity_exclude(const Puzzle& puzzle, const Goal& goal, bool start_invariant) {
  constexpr CellIndex kUnplaced = UINT16_MAX;
  TileCells cells(puzzle.classes.size() + 1, kUnplaced);
  for (const GoalPlacement& placement : goal.placements) {
    if (placement.anchors.size() == 1) cells[placement.class_index] = placement.anchors.front();
  }
  // Two unplaced pieces could be exchanged, which changes the invariant.
  std::vector<CellIndex> free_cells = list_other_cells(puzzle, cells);
  if (free_cells.size() > 2) return false;
  do {
    TileCells completed = cells;
    auto free_cell = free_cells.begin();
    for (CellIndex& cell : completed) cell = cell == kUnplaced ? *free_cell++ : cell;
    const bool has_empty_cell = goal.empty_cells.empty() || goal.empty_cells[0] == completed.back();
    if (has_empty_cell && compute_move_invariant(puzzle, completed) == start_invariant)
      return false;
  } while (std::ranges::next_permutation(free_cells).found);
  return true;
}

}  // namespace

bool has_parity_invariant(const Puzzle& puzzle) {
  const auto is_distinct_tile = [](const PieceClass& piece_class) {
    return piece_class.shape.size() == 1 && piece_class.pieces.size() == 1;
  };
  return count_empty_cells(puzzle) == 1 && std::ranges::all_of(puzzle.classes, is_distinct_tile);
}

bool is_goal_excluded_by_parity(const Puzzle& puzzle) {
  if (puzzle.goals.empty() || !has_parity_invariant(puzzle)) return false;
  TileCells start = get_start_position(puzzle);
  start.push_back(list_other_cells(puzzle, start).front());
  const bool start_invariant = compute_move_invariant(puzzle, start);
  return std::ranges::all_of(puzzle.goals, [&](const Goal& goal) {
    return does_parity_exclude(puzzle, goal, start_invariant);
  });
}

}  // namespace neroli
