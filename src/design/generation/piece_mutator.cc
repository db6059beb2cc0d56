#include "design/generation/piece_mutator.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "design/analysis/puzzle_edit.h"
#include "puzzle/definition.h"
#include "puzzle/position.h"
#include "puzzle/rule_keys.h"

namespace neroli {
namespace {

struct Mutation {
  int removed_count = 0;
  int added_count = 0;
};

constexpr auto kMutations =
    std::to_array<Mutation>({{0, 1}, {1, 0}, {1, 1}, {1, 1}, {1, 2}, {2, 1}, {2, 2}});

// The share of the additions to a lot that are walls, while it may have more.
constexpr std::uint64_t kWallPercent = 25;

// A new piece is named by no goal, so it cannot be on a gate.
std::vector<bool> find_empty_floor(const Puzzle& puzzle) {
  std::vector<bool> is_empty;
  for (const Terrain terrain : puzzle.terrain) is_empty.push_back(terrain == Terrain::kFloor);
  for (const PieceView& view : list_pieces(puzzle)) {
    for (const CellIndex cell :
         get_covered_cells(puzzle, *view.piece_class, view.piece->start_anchor)) {
      is_empty[cell] = false;
    }
  }
  return is_empty;
}

// Returns the allowed cells of `rules` that are connected to the starts of its pieces, or all if it
// has no pieces. A yard behind a gate is allowed for every piece, but only some can get there.
std::vector<bool> find_accessible_cells(const Puzzle& puzzle, const PieceClass& rules) {
  if (rules.pieces.empty()) return rules.is_cell_allowed;
  std::vector<bool> is_accessible(rules.is_cell_allowed.size());
  std::vector<std::size_t> pending_cells;
  for (const Piece& piece : rules.pieces) {
    for (const CellIndex cell : get_covered_cells(puzzle, rules, piece.start_anchor))
      pending_cells.push_back(cell);
  }
  const std::size_t column_count = puzzle.column_count;
  while (!pending_cells.empty()) {
    const std::size_t cell = pending_cells.back();
    pending_cells.pop_back();
    if (cell >= is_accessible.size() || is_accessible[cell] || !rules.is_cell_allowed[cell])
      continue;
    is_accessible[cell] = true;
    pending_cells.push_back(cell + column_count);
    if (cell >= column_count) pending_cells.push_back(cell - column_count);
    if (cell % column_count > 0) pending_cells.push_back(cell - 1);
    if ((cell + 1) % column_count > 0) pending_cells.push_back(cell + 1);
  }
  return is_accessible;
}

bool has_label(const PieceClass& piece_class, const std::string& label) {
  return std::ranges::count(piece_class.pieces, label, &Piece::label) > 0;
}

// Returns a label that `puzzle` lacks: that of a piece of `rules` if it has pieces.
std::optional<std::string> find_unused_label(const Puzzle& puzzle, const PieceClass& rules) {
  const auto is_unused = [&](const std::string& label) {
    return std::ranges::none_of(puzzle.classes, [&](const PieceClass& piece_class) {
      return has_label(piece_class, label);
    });
  };
  for (std::size_t index = 0; rules.pieces.empty() || index < rules.pieces.size(); ++index) {
    std::string label =
        rules.pieces.empty() ? get_generated_label(index) : rules.pieces[index].label;
    if (is_unused(label)) return label;
  }
  return std::nullopt;
}

}  // namespace

std::string get_generated_label(std::size_t index) {
  constexpr std::string_view kLetters = "ABCDEFGHIJKLMNOPQRSTUVWYZabcdefghijklmnpqrstuwyz";
  return index < kLetters.size() ? std::string(1, kLetters[index]) : fmt::format("P{}", index);
}

PieceClass create_vehicle_class(const Puzzle& puzzle, int length, bool is_horizontal) {
  PieceClass vehicle;
  for (int offset = 0; offset < length; ++offset) {
    vehicle.shape.push_back(is_horizontal ? CellOffset{0, offset} : CellOffset{offset, 0});
  }
  vehicle.moves_horizontally = is_horizontal;
  vehicle.moves_vertically = !is_horizontal;
  for (const Terrain terrain : puzzle.terrain) {
    vehicle.is_cell_allowed.push_back(terrain == Terrain::kFloor);
  }
  return vehicle;
}

std::vector<CellIndex> list_walls(const Puzzle& puzzle) {
  std::vector<CellIndex> walls;
  for (CellIndex cell = 0; cell != puzzle.terrain.size(); ++cell) {
    if (puzzle.terrain[cell] == Terrain::kWall) walls.push_back(cell);
  }
  return walls;
}

void set_terrain(Puzzle& lot, CellIndex cell, Terrain terrain) {
  lot.terrain[cell] = terrain;
  for (PieceClass& piece_class : lot.classes) {
    piece_class.is_cell_allowed[cell] = terrain == Terrain::kFloor;
  }
}

PieceMutator::PieceMutator(const Puzzle& design) {
  const auto add_template = [this](PieceClass piece_class) {
    piece_class.pieces.clear();
    if (std::ranges::count(templates_, piece_class) == 0)
      templates_.push_back(std::move(piece_class));
  };
  for (std::size_t index = 0; index < design.classes.size(); ++index) {
    if (count_goal_placements(design, index) == 0) add_template(design.classes[index]);
  }
  if (design.kind != PuzzleKind::kParking) return;
  for (const int length : {2, 3}) {
    add_template(create_vehicle_class(design, length, /*is_horizontal=*/true));
    add_template(create_vehicle_class(design, length, /*is_horizontal=*/false));
  }
}

PieceMutator::PieceMutator(const Puzzle& lot, const LotRules& rules) : PieceMutator(lot) {
  lot_rules_ = rules;
}

PieceMutator PieceMutator::create_for_subsets(const Puzzle& design, std::size_t min_piece_count) {
  PieceMutator mutator;
  mutator.min_piece_count_ = min_piece_count;
  for (std::size_t index = 0; index < design.classes.size(); ++index) {
    if (count_goal_placements(design, index) == 0)
      mutator.templates_.push_back(design.classes[index]);
  }
  return mutator;
}

bool PieceMutator::add_piece(Puzzle& puzzle, std::mt19937_64& random) const {
  const std::vector<bool> is_empty = find_empty_floor(puzzle);
  std::vector<std::pair<const PieceClass*, CellIndex>> placements;
  for (const PieceClass& rules : templates_) {
    if (!is_available(puzzle, rules)) continue;
    const std::vector<bool> is_accessible = find_accessible_cells(puzzle, rules);
    const auto is_free = [&](CellIndex cell) { return is_empty[cell] && is_accessible[cell]; };
    for (CellIndex anchor = 0; anchor != is_empty.size(); ++anchor) {
      if (!is_empty[anchor]) continue;
      const auto cells = find_covered_cells(puzzle, rules, anchor);
      if (cells && std::ranges::all_of(*cells, is_free) && can_rest_on(puzzle, rules, anchor))
        placements.emplace_back(&rules, anchor);
    }
  }
  if (placements.empty() || list_pieces(puzzle).size() == kMaxPieceCount) return false;
  const auto [rules, anchor] = placements[random() % placements.size()];
  const std::string label = find_unused_label(puzzle, *rules).value();
  insert_piece(puzzle, *rules, {label, anchor});
  if (!find_oversized_pocket(puzzle)) return true;
  puzzle = remove_piece(std::move(puzzle), label).value();
  return false;
}

bool PieceMutator::add_wall(Puzzle& puzzle, std::mt19937_64& random) const {
  if (!lot_rules_ || list_walls(puzzle).size() >= lot_rules_->max_wall_count) return false;
  const PieceClass& target = puzzle.classes[puzzle.goals[0].placements[0].class_index];
  const int exit_row = target.pieces[0].start_anchor / puzzle.column_count;
  const std::vector<bool> is_empty = find_empty_floor(puzzle);
  std::vector<CellIndex> cells;
  for (CellIndex cell = 0; cell != is_empty.size(); ++cell) {
    if (is_empty[cell] && cell / puzzle.column_count != exit_row) cells.push_back(cell);
  }
  if (cells.empty()) return false;
  set_terrain(puzzle, cells[random() % cells.size()], Terrain::kWall);
  return true;
}

void PieceMutator::mutate_pieces(Puzzle& puzzle, std::mt19937_64& random) const {
  Mutation mutation = kMutations.at(random() % kMutations.size());
  std::optional<Puzzle> original;
  if (min_piece_count_ > 0) {
    original = puzzle;
    // A full tray changes only if several pieces exchange their cells.
    mutation.removed_count += static_cast<int>(random() % 3);
  }
  for (int count = 0; count < mutation.removed_count; ++count) remove_obstacle(puzzle, random);
  // The cell of a removed wall is empty, so this always restores min_wall_count.
  while (lot_rules_ && list_walls(puzzle).size() < lot_rules_->min_wall_count) {
    add_wall(puzzle, random);
  }
  for (int count = 0; count < mutation.added_count; ++count) {
    if (random() % 100 >= kWallPercent || !add_wall(puzzle, random)) add_piece(puzzle, random);
  }
  while (original && list_pieces(puzzle).size() < min_piece_count_) {
    if (!add_piece(puzzle, random)) puzzle = *std::exchange(original, std::nullopt);
  }
}

bool PieceMutator::is_available(const Puzzle& puzzle, const PieceClass& rules) const {
  if (!lot_rules_) return rules.pieces.empty() || find_unused_label(puzzle, rules);
  std::size_t count = 0;
  for (const PieceClass& piece_class : puzzle.classes) {
    if (piece_class.shape.size() == rules.shape.size()) count += piece_class.pieces.size();
  }
  return count <
         (rules.shape.size() == 2 ? lot_rules_->max_car_count : lot_rules_->max_truck_count);
}

void PieceMutator::insert_piece(Puzzle& puzzle, const PieceClass& rules, const Piece& piece) const {
  PieceClass new_class = rules;
  new_class.pieces.clear();
  if (lot_rules_) new_class.is_cell_allowed = puzzle.classes[0].is_cell_allowed;
  const auto is_identical = [&](std::size_t index) {
    const PieceClass& piece_class = puzzle.classes[index];
    if (!rules.pieces.empty()) return has_label(rules, piece_class.pieces[0].label);
    return count_goal_placements(puzzle, index) == 0 && are_rules_equal(piece_class, new_class);
  };
  std::size_t index = 0;
  while (index < puzzle.classes.size() && !is_identical(index)) ++index;
  if (index == puzzle.classes.size()) puzzle.classes.push_back(std::move(new_class));
  puzzle.classes[index].pieces.push_back(piece);
  sort_pieces(puzzle);
}

void PieceMutator::remove_obstacle(Puzzle& puzzle, std::mt19937_64& random) const {
  std::vector<std::string> labels;
  for (const PieceView& view : list_pieces(puzzle)) {
    if (count_goal_placements(puzzle, view.class_index) == 0) labels.push_back(view.piece->label);
  }
  const std::vector<CellIndex> walls = lot_rules_ ? list_walls(puzzle) : std::vector<CellIndex>();
  if (labels.empty() && walls.empty()) return;
  const std::size_t index = random() % (labels.size() + walls.size());
  if (index >= labels.size()) {
    set_terrain(puzzle, walls[index - labels.size()], Terrain::kFloor);
  } else if (auto reduced = remove_piece(puzzle, labels[index])) {
    puzzle = std::move(*reduced);
  }
}

}  // namespace neroli
