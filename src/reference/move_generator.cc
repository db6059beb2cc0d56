#include "reference/move_generator.h"

#include <algorithm>
#include <set>
#include <span>

#include "base/check.h"

namespace neroli::reference {
namespace {

bool can_place(const Puzzle& puzzle, const PieceClass& piece_class, int row, int column) {
  return std::ranges::all_of(piece_class.shape, [&](CellOffset offset) {
    const int cell_row = row + offset.row;
    const int cell_column = column + offset.column;
    return cell_row >= 0 && cell_row < puzzle.row_count && cell_column >= 0 &&
           cell_column < puzzle.column_count &&
           piece_class.is_cell_allowed[(cell_row * puzzle.column_count) + cell_column];
  });
}

}  // namespace

MoveGenerator::MoveGenerator(const Puzzle& puzzle)
    : puzzle_(&puzzle),
      pieces_(list_pieces(puzzle)),
      occupants_(puzzle.terrain.size()),
      is_visited_(puzzle.terrain.size()) {
  for (const PieceClass& piece_class : puzzle.classes) {
    ClassRules rules{.first_piece_index = classes_.empty() ? 0 : classes_.back().end_piece_index};
    rules.end_piece_index = rules.first_piece_index + piece_class.pieces.size();
    for (const CellOffset offset : piece_class.shape) {
      rules.cell_offsets.push_back((offset.row * puzzle.column_count) + offset.column);
    }
    const auto find_step = [&](bool is_axis_allowed, int row, int column) {
      if (!is_axis_allowed || !can_place(puzzle, piece_class, row, column)) return kNoCell;
      return static_cast<CellIndex>((row * puzzle.column_count) + column);
    };
    for (int row = 0; row < puzzle.row_count; ++row) {
      for (int column = 0; column < puzzle.column_count; ++column) {
        rules.steps.push_back({find_step(piece_class.moves_vertically, row + 1, column),
                               find_step(piece_class.moves_horizontally, row, column - 1),
                               find_step(piece_class.moves_horizontally, row, column + 1),
                               find_step(piece_class.moves_vertically, row - 1, column)});
      }
    }
    classes_.push_back(std::move(rules));
  }
}

void MoveGenerator::mark_pieces(const PieceAnchors& anchors) {
  std::ranges::fill(occupants_, kNoPiece);
  for (std::size_t piece_index = 0; piece_index < anchors.size(); ++piece_index) {
    for (const int offset : get_rules(piece_index).cell_offsets) {
      occupants_[anchors[piece_index] + offset] = static_cast<std::uint8_t>(piece_index);
    }
  }
}

void MoveGenerator::find_destinations(std::size_t piece_index, CellIndex origin) {
  const ClassRules& rules = get_rules(piece_index);
  const auto is_free = [&](CellIndex anchor) {
    return std::ranges::all_of(rules.cell_offsets, [&](int offset) {
      return occupants_[anchor + offset] == kNoPiece || occupants_[anchor + offset] == piece_index;
    });
  };
  destinations_.assign(1, {.anchor = origin});
  is_visited_[origin] = 1;
  for (std::size_t index = 0; index < destinations_.size(); ++index) {
    if (index > 0 && puzzle_->metric == Metric::kStep) break;
    const Destination current = destinations_[index];
    const bool can_turn = index == 0 || puzzle_->metric == Metric::kPiece;
    for (std::size_t direction = 0; direction < kDirections.size(); ++direction) {
      if (!can_turn && direction != current.direction) continue;
      const CellIndex anchor = rules.steps[current.anchor][direction];
      if (anchor == kNoCell || !is_free(anchor) || is_visited_[anchor] != 0) continue;
      is_visited_[anchor] = 1;
      destinations_.push_back({.anchor = anchor,
                               .parent_index = static_cast<std::uint16_t>(index),
                               .direction = static_cast<std::uint8_t>(direction)});
    }
  }
  for (const Destination& destination : destinations_) is_visited_[destination.anchor] = 0;
}

void MoveGenerator::move_piece(Position& position, std::size_t piece_index,
                               CellIndex anchor) const {
  const ClassRules& rules = get_rules(piece_index);
  position[piece_index] = anchor;
  std::sort(&position[rules.first_piece_index], position.data() + rules.end_piece_index);
}

Move MoveGenerator::apply_move_to(PieceAnchors& anchors, const Position& next) {
  mark_pieces(anchors);
  for (std::size_t piece_index = 0; piece_index < anchors.size(); ++piece_index) {
    find_destinations(piece_index, anchors[piece_index]);
    for (std::size_t index = 1; index < destinations_.size(); ++index) {
      PieceAnchors moved = anchors;
      moved[piece_index] = destinations_[index].anchor;
      Position position = moved;
      for (const ClassRules& rules : classes_) {
        std::sort(&position[rules.first_piece_index], position.data() + rules.end_piece_index);
      }
      if (position != next) continue;
      anchors = moved;
      Move move{.piece = pieces_[piece_index].piece->label, .path = ""};
      for (std::size_t node = index; node != 0; node = destinations_[node].parent_index) {
        move.path += kDirections[destinations_[node].direction];
      }
      std::ranges::reverse(move.path);
      return move;
    }
  }
  abort_on_failed_check(__FILE__, __LINE__, "position == next",
                        "next is not a neighbor of anchors");
}

bool MoveGenerator::is_cell_covered(const Position& position, CellIndex cell) const {
  for (std::size_t piece_index = 0; piece_index < position.size(); ++piece_index) {
    for (const int offset : get_rules(piece_index).cell_offsets) {
      if (position[piece_index] + offset == cell) return true;
    }
  }
  return false;
}

bool MoveGenerator::is_goal(const Position& position) const {
  const auto is_placed = [&](const GoalPlacement& placement) {
    const ClassRules& rules = classes_[placement.class_index];
    const std::span anchors(&position[rules.first_piece_index],
                            rules.end_piece_index - rules.first_piece_index);
    return std::ranges::find_first_of(anchors, placement.anchors) != anchors.end();
  };
  const auto is_covered = [&](CellIndex cell) { return is_cell_covered(position, cell); };
  return std::ranges::any_of(puzzle_->goals, [&](const Goal& goal) {
    return std::ranges::all_of(goal.placements, is_placed) &&
           std::ranges::none_of(goal.empty_cells, is_covered);
  });
}

std::vector<CellIndex> MoveGenerator::list_reachable_anchors(std::size_t class_index) const {
  std::set<CellIndex> anchors;
  std::vector<CellIndex> pending;
  for (const Piece& piece : puzzle_->classes[class_index].pieces) {
    pending.push_back(piece.start_anchor);
  }
  while (!pending.empty()) {
    const CellIndex anchor = pending.back();
    pending.pop_back();
    if (anchor == kNoCell || !anchors.insert(anchor).second) continue;
    const auto& steps = classes_[class_index].steps[anchor];
    pending.insert(pending.end(), steps.begin(), steps.end());
  }
  return {anchors.begin(), anchors.end()};
}

}  // namespace neroli::reference
