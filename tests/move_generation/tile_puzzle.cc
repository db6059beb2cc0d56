#include "tile_puzzle.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "puzzle/resolver.h"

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

Puzzle generate_pushed_tile_puzzle(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const std::size_t row_count = 1 + (random() % 5);
  const std::size_t column_count = 2 + (random() % ((16 / row_count) - 1));
  const std::size_t empty_cell = random() % (row_count * column_count);
  PuzzleDefinition definition;
  definition.metric = Metric::kPush;
  definition.distinct = true;
  std::string goal;
  std::string thin_walls;
  for (std::size_t cell = 0; cell < row_count * column_count; ++cell) {
    const char label = cell == empty_cell ? '.' : static_cast<char>('A' + cell);
    const std::string separator = (cell + 1) % column_count == 0 ? "\n" : "";
    definition.start += label + separator;
    goal += (cell == (empty_cell == 0 ? 1 : 0) || random() % 6 == 0 ? label : '.') + separator;
    thin_walls += (random() % 12 == 0 ? "RD"[random() % 2] : '.') + separator;
  }
  definition.goals = {goal};
  definition.thin_walls = thin_walls;
  return resolve_puzzle(definition).puzzle;
}

}  // namespace neroli
