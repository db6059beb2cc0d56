#include "bound_puzzle.h"

#include <algorithm>
#include <array>
#include <random>
#include <string>
#include <vector>

#include "puzzle/position.h"
#include "puzzle/scalar_generator.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "testing/puzzle_generator/yard_puzzle.h"

namespace neroli {
namespace {

// Puts a piece in a new class, or in one with its shape. Returns false if it does not fit.
bool add_piece(Puzzle& puzzle, const std::vector<CellOffset>& shape, CellIndex anchor,
               bool is_distinct, std::vector<bool>& is_free, std::mt19937_64& random) {
  PieceClass piece_class{.shape = shape, .is_cell_allowed = {}, .pieces = {}};
  const auto cells = find_covered_cells(puzzle, piece_class, anchor);
  if (!cells || !std::ranges::all_of(*cells, [&](CellIndex cell) -> bool { return is_free[cell]; }))
    return false;
  for (const CellIndex cell : *cells) is_free[cell] = false;
  for (const Terrain terrain : puzzle.terrain)
    piece_class.is_cell_allowed.push_back(terrain != Terrain::kWall);
  auto existing = std::ranges::find_if(puzzle.classes, [&](const PieceClass& other) {
    return !is_distinct && other.shape == shape && random() % 4 != 0;
  });
  if (existing == puzzle.classes.end()) existing = puzzle.classes.insert(existing, piece_class);
  existing->pieces.push_back({std::to_string(anchor), anchor});
  return true;
}

// Returns tiles on a small board, or a tray of several shapes on a larger one.
Puzzle generate_rectangle(bool is_tray, std::mt19937_64& random) {
  const std::array<std::vector<CellOffset>, 7> shapes{{{{0, 0}},
                                                       {{0, 0}, {0, 1}},
                                                       {{0, 0}, {1, 0}},
                                                       {{0, 0}, {0, 1}, {1, 0}, {1, 1}},
                                                       {{0, 0}, {1, -1}, {1, 0}},
                                                       {{0, 0}, {0, 2}},
                                                       {{0, 0}, {1, 0}, {2, 0}}}};
  Puzzle puzzle;
  puzzle.metric = static_cast<Metric>(random() % 3);
  puzzle.row_count = (is_tray ? 3 : 2) + static_cast<int>(random() % 2);
  puzzle.column_count = (is_tray ? 3 : 2) + static_cast<int>(random() % 3);
  const std::size_t cell_count = puzzle.row_count * puzzle.column_count;
  puzzle.terrain.assign(cell_count, Terrain::kFloor);
  std::vector<bool> is_free(cell_count, true);
  if (random() % 3 == 0) {
    const std::size_t wall = random() % cell_count;
    puzzle.terrain[wall] = Terrain::kWall;
    is_free[wall] = false;
  }
  for (std::size_t count = 1 + (random() % (is_tray ? 5 : 3) * (random() % 2)); count > 0; --count)
    is_free[random() % cell_count] = false;
  const bool is_distinct = cell_count <= 8 && random() % 4 != 0;
  for (CellIndex cell = 0; cell != cell_count; ++cell) {
    const std::size_t shape = is_tray || random() % 8 == 0 ? random() % 10 % shapes.size() : 0;
    if (!add_piece(puzzle, shapes[shape], cell, is_distinct, is_free, random))
      add_piece(puzzle, shapes[0], cell, is_distinct, is_free, random);
  }
  return puzzle;
}

Goal draw_goal(const Puzzle& puzzle, std::mt19937_64& random) {
  ScalarGenerator generator(puzzle);
  Position position = get_start_position(puzzle);
  for (int move = 0; move < 200; ++move) {
    const std::vector<Position> successors = generator.list_successors(position);
    if (!successors.empty()) position = successors[random() % successors.size()];
  }
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  // The exchange often makes the goal unreachable.
  const std::size_t left = random() % pieces.size();
  const std::size_t right = random() % pieces.size();
  if (random() % 4 == 0 && are_rules_equal(*pieces[left].piece_class, *pieces[right].piece_class))
    std::swap(position[left], position[right]);
  Goal goal;
  const std::uint64_t named_quarters = std::min<std::uint64_t>(1 + (random() % 6), 4);
  std::vector<Terrain> terrain = puzzle.terrain;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    if (random() % 4 < named_quarters)
      goal.placements.push_back({pieces[index].class_index, {position[index]}});
    for (const CellIndex cell :
         get_covered_cells(puzzle, *pieces[index].piece_class, position[index]))
      terrain[cell] = Terrain::kWall;
  }
  for (CellIndex cell = 0; cell != terrain.size(); ++cell) {
    if (terrain[cell] != Terrain::kWall && random() % 4 == 0) goal.empty_cells.push_back(cell);
  }
  return goal;
}

}  // namespace

Puzzle generate_packed_tray(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const std::array<std::vector<CellOffset>, 5> shapes{{{{0, 0}},
                                                       {{0, 0}, {0, 1}},
                                                       {{0, 0}, {1, 0}},
                                                       {{0, 0}, {0, 1}, {1, 0}},
                                                       {{0, 0}, {0, 1}, {1, 0}, {1, 1}}}};
  Puzzle puzzle;
  puzzle.metric = random() % 2 == 0 ? Metric::kPiece : static_cast<Metric>(random() % 2);
  puzzle.row_count = 4;
  puzzle.column_count = 3 + static_cast<int>(random() % 2);
  const std::size_t cell_count = puzzle.row_count * puzzle.column_count;
  puzzle.terrain.assign(cell_count, Terrain::kFloor);
  std::vector<bool> is_free(cell_count, true);
  add_piece(puzzle, shapes[1 + (random() % 4)], 0, true, is_free, random);
  const auto goal_anchor = static_cast<CellIndex>((2 * puzzle.column_count) + (random() % 2));
  puzzle.goals = {Goal{.placements = {{0, {goal_anchor}}}, .empty_cells = {}}};
  const int empty_count = 2 + static_cast<int>(random() % 3);
  while (std::ranges::count(is_free, true) > empty_count) {
    const std::vector<CellOffset>& shape = shapes[random() % shapes.size()];
    const auto anchor = static_cast<CellIndex>(random() % cell_count);
    if (std::ranges::count(is_free, true) >= std::ssize(shape) + empty_count &&
        (shape.size() > 1 || random() % 4 == 0))
      add_piece(puzzle, shape, anchor, shape == puzzle.classes[0].shape, is_free, random);
  }
  return puzzle;
}

Puzzle generate_bound_puzzle(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const std::uint64_t source = seed % 6;
  Puzzle puzzle;
  if (source < 2) puzzle = generate_random_puzzle(seed);
  if (source == 2) puzzle = generate_yard_puzzle(seed, [](const Puzzle&) { return true; });
  while (puzzle.classes.empty()) puzzle = generate_rectangle(source == 3, random);
  if (source <= 2 && seed / 6 % 2 == 0) return puzzle;
  puzzle.goals.resize(random() % 2 == 0 ? 1 : 1 + (random() % 6));
  for (Goal& goal : puzzle.goals) goal = draw_goal(puzzle, random);
  return puzzle;
}

}  // namespace neroli
