#include "design/generation/piece_mutator.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <set>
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

std::string find_unused_label(const Puzzle& puzzle) {
  std::set<std::string_view> labels;
  for (const PieceView& view : list_pieces(puzzle)) labels.insert(view.piece->label);
  std::size_t index = 0;
  while (labels.contains(get_generated_label(index))) ++index;
  return get_generated_label(index);
}

void insert_piece(Puzzle& puzzle, const PieceClass& rules, const Piece& piece) {
  std::size_t index = 0;
  while (index < puzzle.classes.size() && (count_goal_placements(puzzle, index) > 0 ||
                                           !are_rules_equal(puzzle.classes[index], rules))) {
    ++index;
  }
  if (index == puzzle.classes.size()) puzzle.classes.push_back(rules);
  puzzle.classes[index].pieces.push_back(piece);
  sort_pieces(puzzle);
}

void remove_random_piece(Puzzle& puzzle, std::mt19937_64& random) {
  std::vector<std::string> labels;
  for (const PieceView& view : list_pieces(puzzle)) {
    if (count_goal_placements(puzzle, view.class_index) == 0) labels.push_back(view.piece->label);
  }
  if (labels.empty()) return;
  if (auto reduced = remove_piece(puzzle, labels[random() % labels.size()])) {
    puzzle = std::move(*reduced);
  }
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

bool PieceMutator::add_piece(Puzzle& puzzle, std::mt19937_64& random) const {
  const std::vector<bool> is_empty = find_empty_floor(puzzle);
  std::vector<std::pair<const PieceClass*, CellIndex>> placements;
  for (CellIndex anchor = 0; anchor != is_empty.size(); ++anchor) {
    if (!is_empty[anchor]) continue;
    for (const PieceClass& rules : templates_) {
      const auto is_free = [&](CellIndex cell) {
        return is_empty[cell] && rules.is_cell_allowed[cell];
      };
      const auto cells = find_covered_cells(puzzle, rules, anchor);
      if (cells && std::ranges::all_of(*cells, is_free) && can_rest_on(puzzle, rules, anchor))
        placements.emplace_back(&rules, anchor);
    }
  }
  if (placements.empty() || list_pieces(puzzle).size() == kMaxPieceCount) return false;
  const auto [rules, anchor] = placements[random() % placements.size()];
  const std::string label = find_unused_label(puzzle);
  insert_piece(puzzle, *rules, {label, anchor});
  if (!find_oversized_pocket(puzzle)) return true;
  puzzle = remove_piece(std::move(puzzle), label).value();
  return false;
}

void PieceMutator::mutate_pieces(Puzzle& puzzle, std::mt19937_64& random) const {
  const Mutation mutation = kMutations.at(random() % kMutations.size());
  for (int count = 0; count < mutation.removed_count; ++count) remove_random_piece(puzzle, random);
  for (int count = 0; count < mutation.added_count; ++count) add_piece(puzzle, random);
}

}  // namespace neroli
