#include "puzzle/rule_table.h"

#include <algorithm>

#include "base/check.h"
#include "puzzle/position.h"
#include "puzzle/rule_keys.h"

namespace neroli {

DirectionSet get_next_directions(Metric metric, Direction direction) {
  if (metric == Metric::kStep) return 0;
  return metric == Metric::kPiece ? kAllDirections : 1U << direction;
}

RuleTable::RuleTable(const Puzzle& puzzle)
    : metric_(puzzle.metric),
      cell_count_(puzzle.terrain.size()),
      empty_cell_count_(count_empty_cells(puzzle)),
      step_distances_{puzzle.column_count, -1, 1, -puzzle.column_count},
      cell_offsets_(puzzle.classes.size()),
      pockets_(puzzle.classes.size()),
      entries_(puzzle.classes.size() * cell_count_) {
  if (!puzzle.thin_walls.empty()) used_rules_ |= kBlockedStepsRule;
  if (metric_ == Metric::kPush) used_rules_ |= kPushRule;
  for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
    const PieceClass& piece_class = puzzle.classes[class_index];
    piece_classes_.insert(piece_classes_.end(), piece_class.pieces.size(), class_index);
    for (const CellOffset offset : piece_class.shape)
      cell_offsets_[class_index].push_back((offset.row * puzzle.column_count) + offset.column);
    add_entries(puzzle, class_index);
    for (std::size_t anchor = 0; anchor < piece_class.is_stop.size(); ++anchor) {
      if (!piece_class.is_stop[anchor]) remove_stop(class_index, anchor);
    }
    if (puzzle.can_carry) add_pocket(puzzle, class_index);
  }
}

// Makes each legal placement a stop, and joins it to those on its left and above it.
void RuleTable::add_entries(const Puzzle& puzzle, std::size_t class_index) {
  const PieceClass& piece_class = puzzle.classes[class_index];
  const auto [leftmost, rightmost] =
      std::ranges::minmax(piece_class.shape, {}, &CellOffset::column);
  // True if the placement on `anchor` is legal, and none of its cells has the thin wall `wall`.
  const auto can_leave = [&](int anchor, ThinWallSet wall) {
    const auto has_wall = [&](int offset) {
      return (puzzle.thin_walls[anchor + offset] & wall) != 0;
    };
    return is_stop(class_index, anchor) &&
           (puzzle.thin_walls.empty() ||
            std::ranges::none_of(cell_offsets_[class_index], has_wall));
  };
  for (int row = 0; row + piece_class.shape.back().row < puzzle.row_count; ++row) {
    for (int column = -leftmost.column; column + rightmost.column < puzzle.column_count; ++column) {
      const auto anchor = static_cast<CellIndex>((row * puzzle.column_count) + column);
      const auto is_allowed = [&](int offset) {
        return piece_class.is_cell_allowed[anchor + offset];
      };
      if (!std::ranges::all_of(cell_offsets_[class_index], is_allowed) ||
          find_spanned_wall(puzzle, piece_class.shape, anchor))
        continue;
      get_entry(class_index, anchor).is_stop = true;
      if (piece_class.moves_horizontally && column > 0 && can_leave(anchor - 1, kRightThinWall))
        toggle_step(class_index, anchor, kLeft);
      if (piece_class.moves_vertically && row > 0 &&
          can_leave(anchor - puzzle.column_count, kBottomThinWall))
        toggle_step(class_index, anchor, kUp);
    }
  }
}

void RuleTable::add_pocket(const Puzzle& puzzle, std::size_t class_index) {
  const std::vector<CellOffset> cells = compute_pocket(puzzle.classes[class_index].shape);
  Pocket& pocket = pockets_[class_index];
  pocket.max_piece_count = count_fitting_pieces(puzzle, class_index, cells.size());
  CHECK(pocket.max_piece_count <= kMaxCarriedPieceCount,
        "the pocket of class_index={} can hold {} pieces", class_index, pocket.max_piece_count);
  if (pocket.max_piece_count == 0) return;
  used_rules_ |= kCarryRule;
  for (const CellOffset cell : cells)
    pocket.offsets.push_back((cell.row * puzzle.column_count) + cell.column);
}

void RuleTable::toggle_step(std::size_t class_index, CellIndex anchor, Direction direction) {
  const int reverse_direction = kUp - direction;
  get_entry(class_index, anchor).steps ^= 1U << direction;
  get_entry(class_index, anchor + step_distances_[direction]).steps ^= 1U << reverse_direction;
}

void RuleTable::remove_step(std::size_t class_index, CellIndex anchor, Direction direction) {
  CHECK(take_step(class_index, anchor, direction).has_value(),
        "class_index={} has no step {} from anchor={}", class_index, kDirectionLetters[direction],
        anchor);
  toggle_step(class_index, anchor, direction);
  used_rules_ |= kBlockedStepsRule;
}

void RuleTable::remove_stop(std::size_t class_index, CellIndex anchor) {
  if (is_stop(class_index, anchor)) used_rules_ |= kStopsRule;
  get_entry(class_index, anchor).is_stop = false;
}

// A straight move takes the piece's foremost cell to an empty cell, which with the direction
// identifies the move. On n anchors, a shape of k cells covers at least n + k - 1 cells, so a piece
// or a group has at most one destination per empty cell.
std::size_t RuleTable::compute_max_move_count() const {
  const std::size_t piece_count = piece_classes_.size();
  const auto column_count = static_cast<std::size_t>(step_distances_[kDown]);
  const std::size_t line_move_count = column_count + (cell_count_ / column_count) - 2;
  // A piece pushes one group per direction, and stays in its row or column.
  if (metric_ == Metric::kPush)
    return piece_count * std::min(line_move_count, 4 * empty_cell_count_);
  std::size_t carried_group_count = 0;
  for (const std::size_t class_index : piece_classes_)
    carried_group_count += (std::size_t{1} << pockets_[class_index].max_piece_count) - 1;
  if (metric_ == Metric::kStep)
    return 4 * (std::min(piece_count, empty_cell_count_) + carried_group_count);
  if (metric_ == Metric::kSlide)
    return (4 * empty_cell_count_) +
           (carried_group_count * std::min(line_move_count, empty_cell_count_));
  return (std::min(piece_count, 4 * empty_cell_count_) + carried_group_count) * empty_cell_count_;
}

}  // namespace neroli
