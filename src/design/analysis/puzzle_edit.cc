#include "design/analysis/puzzle_edit.h"

#include <algorithm>
#include <map>
#include <utility>

namespace neroli {

std::size_t count_goal_placements(const Puzzle& puzzle, std::size_t class_index) {
  std::size_t max_count = 0;
  for (const Goal& goal : puzzle.goals) {
    max_count = std::max<std::size_t>(
        max_count, std::ranges::count(goal.placements, class_index, &GoalPlacement::class_index));
  }
  return max_count;
}

std::optional<Puzzle> remove_piece(Puzzle puzzle, std::string_view label) {
  for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
    std::vector<Piece>& pieces = puzzle.classes[class_index].pieces;
    if (std::erase_if(pieces, [&](const Piece& piece) { return piece.label == label; }) > 0 &&
        pieces.size() < count_goal_placements(puzzle, class_index)) {
      return std::nullopt;
    }
  }
  sort_pieces(puzzle);
  if (puzzle.classes.empty()) return std::nullopt;
  return puzzle;
}

Puzzle replace_start(Puzzle puzzle, const Position& position) {
  auto anchor = position.begin();
  for (PieceClass& piece_class : puzzle.classes) {
    for (Piece& piece : piece_class.pieces) piece.start_anchor = *anchor++;
  }
  sort_pieces(puzzle);
  return puzzle;
}

void sort_pieces(Puzzle& puzzle) {
  std::vector<PieceClass> old_classes = std::exchange(puzzle.classes, {});
  std::map<CellIndex, std::size_t> old_indices_by_anchor;
  for (std::size_t old_index = 0; old_index < old_classes.size(); ++old_index) {
    std::vector<Piece>& pieces = old_classes[old_index].pieces;
    std::ranges::sort(pieces, {}, &Piece::start_anchor);
    if (!pieces.empty()) old_indices_by_anchor[pieces.front().start_anchor] = old_index;
  }
  std::vector<std::size_t> new_indices(old_classes.size());
  for (const auto& [anchor, old_index] : old_indices_by_anchor) {
    new_indices[old_index] = puzzle.classes.size();
    puzzle.classes.push_back(std::move(old_classes[old_index]));
  }
  for (Goal& goal : puzzle.goals) {
    for (GoalPlacement& placement : goal.placements) {
      placement.class_index = new_indices[placement.class_index];
    }
  }
}

}  // namespace neroli
