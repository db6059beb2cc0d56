#include "reference/move_generator.h"

#include <algorithm>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace neroli::reference {
namespace {

// Precondition: the cell and its neighbor at `step` are on the board.
bool has_thin_wall(const Puzzle& puzzle, int row, int column, CellOffset step) {
  if (puzzle.thin_walls.empty()) return false;
  const int first_cell = (std::min(row, row + step.row) * puzzle.column_count) +
                         std::min(column, column + step.column);
  return (puzzle.thin_walls[first_cell] & (step.row == 0 ? kRightThinWall : kBottomThinWall)) != 0;
}

bool can_place(const Puzzle& puzzle, const PieceClass& piece_class, int row, int column) {
  const auto is_allowed = [&](CellOffset offset) {
    const int cell_row = row + offset.row;
    const int cell_column = column + offset.column;
    return cell_row >= 0 && cell_row < puzzle.row_count && cell_column >= 0 &&
           cell_column < puzzle.column_count &&
           piece_class.is_cell_allowed[(cell_row * puzzle.column_count) + cell_column];
  };
  const auto is_cut_off = [&](CellOffset offset) {
    return std::ranges::any_of(kDirectionOffsets, [&](CellOffset step) {
      return std::ranges::binary_search(
                 piece_class.shape,
                 CellOffset{offset.row + step.row, offset.column + step.column}) &&
             has_thin_wall(puzzle, row + offset.row, column + offset.column, step);
    });
  };
  return std::ranges::all_of(piece_class.shape, is_allowed) &&
         (puzzle.thin_walls.empty() || std::ranges::none_of(piece_class.shape, is_cut_off));
}

bool can_take_step(const Puzzle& puzzle, const PieceClass& piece_class, int row, int column,
                   CellOffset step) {
  const auto crosses_wall = [&](CellOffset offset) {
    return has_thin_wall(puzzle, row + offset.row, column + offset.column, step);
  };
  return (step.row == 0 ? piece_class.moves_horizontally : piece_class.moves_vertically) &&
         can_place(puzzle, piece_class, row + step.row, column + step.column) &&
         std::ranges::none_of(piece_class.shape, crosses_wall);
}

}  // namespace

MoveGenerator::MoveGenerator(const Puzzle& puzzle)
    : puzzle_(&puzzle),
      pieces_(list_pieces(puzzle)),
      group_rules_(puzzle),
      occupants_(puzzle.terrain.size()),
      is_visited_(puzzle.terrain.size()) {
  for (const PieceClass& piece_class : puzzle.classes) {
    ClassRules rules{.first_piece_index = classes_.empty() ? 0 : classes_.back().end_piece_index};
    rules.end_piece_index = rules.first_piece_index + piece_class.pieces.size();
    for (const CellOffset offset : piece_class.shape) {
      rules.cell_offsets.push_back((offset.row * puzzle.column_count) + offset.column);
    }
    rules.steps.assign(puzzle.terrain.size(), {kNoCell, kNoCell, kNoCell, kNoCell});
    for (int anchor = 0; anchor < std::ssize(puzzle.terrain); ++anchor) {
      const int row = anchor / puzzle.column_count;
      const int column = anchor % puzzle.column_count;
      if (!can_place(puzzle, piece_class, row, column)) continue;
      for (std::size_t direction = 0; direction < kDirections.size(); ++direction) {
        const CellOffset step = kDirectionOffsets[direction];
        if (!can_take_step(puzzle, piece_class, row, column, step)) continue;
        rules.steps[anchor][direction] =
            static_cast<CellIndex>(anchor + (step.row * puzzle.column_count) + step.column);
      }
    }
    classes_.push_back(std::move(rules));
  }
  for (std::size_t index = 0; index < pieces_.size(); ++index) {
    single_pieces_.push_back({.members = {index}});
    is_obstacle_[index] = true;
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

inline CellIndex MoveGenerator::take_step(const ClassRules& rules, CellIndex anchor,
                                          std::size_t direction) const {
  const CellIndex next = rules.steps[anchor][direction];
  if (next == kNoCell) return kNoCell;
  for (const int offset : rules.cell_offsets) {
    if (is_obstacle_[occupants_[next + offset]]) return kNoCell;
  }
  return next;
}

void MoveGenerator::find_destinations(const PieceAnchors& anchors, const Group& group) {
  const CellIndex origin = anchors[group.members.front()];
  const ClassRules& rules = get_rules(group.members.front());
  for (const std::size_t member : group.members) is_obstacle_[member] = false;
  destinations_.assign(1, {});
  is_visited_[origin] = 1;
  for (std::size_t index = 0; index < destinations_.size(); ++index) {
    if (index > 0 && puzzle_->metric == Metric::kStep) break;
    const Destination current = destinations_[index];
    const bool can_turn = (index == 0 && !group.direction) || puzzle_->metric == Metric::kPiece;
    for (std::size_t direction = 0; direction < kDirections.size(); ++direction) {
      if (!can_turn && direction != group.direction.value_or(current.direction)) continue;
      const CellIndex anchor = take_step(rules, origin + current.shift, direction);
      if (anchor == kNoCell || is_visited_[anchor] != 0) continue;
      const auto is_blocked = [&](std::size_t member) {
        return take_step(get_rules(member), anchors[member] + current.shift, direction) == kNoCell;
      };
      if (std::any_of(group.members.begin() + 1, group.members.end(), is_blocked)) continue;
      is_visited_[anchor] = 1;
      destinations_.push_back({.shift = anchor - origin,
                               .parent_index = static_cast<std::uint16_t>(index),
                               .direction = static_cast<std::uint8_t>(direction)});
    }
  }
  for (const Destination& destination : destinations_) is_visited_[origin + destination.shift] = 0;
  for (const std::size_t member : group.members) is_obstacle_[member] = true;
}

bool MoveGenerator::are_on_stops(const PieceAnchors& anchors, const Group& group, int shift) const {
  return std::ranges::all_of(group.members, [&](std::size_t member) {
    const std::vector<bool>& is_stop = pieces_[member].piece_class->is_stop;
    return is_stop.empty() || is_stop[anchors[member] + shift];
  });
}

void MoveGenerator::move_group(PieceAnchors& anchors, const Group& group, int shift) {
  for (const std::size_t member : group.members) anchors[member] += shift;
}

void MoveGenerator::sort_classes(PieceAnchors& anchors, const Group& group) const {
  for (const std::size_t member : group.members) {
    const ClassRules& rules = get_rules(member);
    std::sort(&anchors[rules.first_piece_index], anchors.data() + rules.end_piece_index);
  }
}

Move MoveGenerator::apply_move_to(PieceAnchors& anchors, const Position& next) {
  const auto get_rank = [](const Move& move) {
    return std::tuple(move.with.size(), move.path.size(), move.path);
  };
  std::optional<Move> best_move;
  PieceAnchors best_anchors;
  visit_moves(anchors, [&](const Group& group, std::size_t index) {
    PieceAnchors moved = anchors;
    move_group(moved, group, destinations_[index].shift);
    Position position = moved;
    for (const ClassRules& rules : classes_) {
      std::sort(&position[rules.first_piece_index], position.data() + rules.end_piece_index);
    }
    if (position != next) return;
    Move move{.piece = pieces_[group.members.front()].piece->label, .path = ""};
    for (const std::size_t member : std::span(group.members).subspan(1))
      move.with.push_back(pieces_[member].piece->label);
    for (std::size_t node = index; node != 0; node = destinations_[node].parent_index) {
      move.path += kDirections[destinations_[node].direction];
    }
    std::ranges::reverse(move.path);
    if (best_move && get_rank(*best_move) <= get_rank(move)) return;
    best_move = std::move(move);
    best_anchors = std::move(moved);
  });
  CHECK(best_move.has_value(), "next is not a neighbor of anchors, piece_count={}", next.size());
  anchors = best_anchors;
  return *best_move;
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
