#include "tile_puzzle.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <string>
#include <vector>

namespace neroli {

Puzzle generate_tile_puzzle(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Puzzle puzzle;
  puzzle.metric = static_cast<Metric>(random() % 3);
  puzzle.row_count = 3 + static_cast<int>(random() % 4);
  puzzle.column_count = 3 + static_cast<int>(random() % 4);
  std::vector<CellIndex> cells(static_cast<std::size_t>(puzzle.row_count * puzzle.column_count));
  std::iota(cells.begin(), cells.end(), 0);
  std::ranges::shuffle(cells, random);
  puzzle.terrain.assign(cells.size(), Terrain::kFloor);
  PieceClass tile_class;
  tile_class.shape = {{0, 0}};
  tile_class.is_cell_allowed.assign(cells.size(), true);
  for (std::uint64_t wall_count = random() % 4; wall_count > 0; --wall_count) {
    puzzle.terrain[cells.back()] = Terrain::kWall;
    tile_class.is_cell_allowed[cells.back()] = false;
    cells.pop_back();
  }
  cells.resize(cells.size() - 1 - (random() % (cells.size() / 2)));
  std::ranges::sort(cells);
  for (const CellIndex cell : cells) {
    tile_class.pieces = {{std::to_string(cell), cell}};
    puzzle.classes.push_back(tile_class);
  }
  for (int goal_index = 0; goal_index < 2; ++goal_index) {
    const std::size_t class_index = random() % cells.size();
    const auto last_cell = static_cast<CellIndex>(puzzle.terrain.size() - 1);
    GoalPlacement& placement = puzzle.goals.emplace_back().placements.emplace_back();
    placement.class_index = class_index;
    placement.anchors = {cells[class_index]};
    if (cells[class_index] != last_cell) placement.anchors = {cells[class_index], last_cell};
  }
  return puzzle;
}

}  // namespace neroli
