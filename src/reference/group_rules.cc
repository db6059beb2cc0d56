#include "reference/group_rules.h"

#include <algorithm>
#include <utility>

namespace neroli::reference {
namespace {

bool is_in_pocket(const Puzzle& puzzle, const std::vector<CellOffset>& shape, CellOffset cell) {
  const auto sees_shape = [&](std::size_t direction) {
    const CellOffset step = kDirectionOffsets[direction];
    for (int distance = 1; distance < std::max(puzzle.row_count, puzzle.column_count); ++distance) {
      const CellOffset other{cell.row + (distance * step.row),
                             cell.column + (distance * step.column)};
      if (std::ranges::binary_search(shape, other)) return true;
    }
    return false;
  };
  return !std::ranges::binary_search(shape, cell) &&
         ((sees_shape(0) && sees_shape(3)) || (sees_shape(1) && sees_shape(2)));
}

}  // namespace

GroupRules::GroupRules(const Puzzle& puzzle) : puzzle_(&puzzle), pieces_(list_pieces(puzzle)) {
  if (!puzzle.can_carry) return;
  for (const PieceClass& piece_class : puzzle.classes) {
    std::vector<CellOffset>& pocket = pockets_.emplace_back();
    const auto [left, right] = std::ranges::minmax(piece_class.shape, {}, &CellOffset::column);
    for (int row = 0; row <= piece_class.shape.back().row; ++row) {
      for (int column = left.column; column <= right.column; ++column) {
        if (is_in_pocket(puzzle, piece_class.shape, {row, column})) pocket.push_back({row, column});
      }
    }
  }
}

std::vector<Group> GroupRules::list_groups(const PieceAnchors& anchors,
                                           const std::vector<std::uint8_t>& occupants) const {
  std::vector<Group> groups;
  if (puzzle_->can_carry) {
    for (std::size_t carrier = 0; carrier < pieces_.size(); ++carrier)
      add_carried_groups(anchors, carrier, groups);
  }
  if (puzzle_->metric == Metric::kPush) {
    for (std::size_t direction = 0; direction < kDirections.size(); ++direction)
      add_pushed_groups(anchors, occupants, direction, groups);
  }
  for (Group& group : groups) {
    std::ranges::sort(group.members.begin() + 1, group.members.end(), {},
                      [&](std::size_t member) { return anchors[member]; });
  }
  return groups;
}

void GroupRules::add_carried_groups(const PieceAnchors& anchors, std::size_t carrier,
                                    std::vector<Group>& groups) const {
  const std::vector<CellOffset>& pocket = pockets_[pieces_[carrier].class_index];
  const int width = puzzle_->column_count;
  const std::size_t first_index = groups.size();
  for (std::size_t piece = 0; !pocket.empty() && piece < pieces_.size(); ++piece) {
    const auto is_enclosed = [&](CellOffset cell) {
      return std::ranges::binary_search(
          pocket, CellOffset{cell.row + (anchors[piece] / width) - (anchors[carrier] / width),
                             cell.column + (anchors[piece] % width) - (anchors[carrier] % width)});
    };
    if (!std::ranges::all_of(pieces_[piece].piece_class->shape, is_enclosed)) continue;
    const std::size_t end_index = groups.size();
    for (std::size_t index = first_index; index < end_index; ++index) {
      Group group = groups[index];
      group.members.push_back(piece);
      groups.push_back(std::move(group));
    }
    groups.push_back({.members = {carrier, piece}});
  }
}

std::vector<std::size_t> GroupRules::list_pushed_pieces(const PieceAnchors& anchors,
                                                        const std::vector<std::uint8_t>& occupants,
                                                        std::size_t pusher,
                                                        std::size_t direction) const {
  const int width = puzzle_->column_count;
  std::vector<std::size_t> pushed{pusher};
  for (std::size_t index = 0; index < pushed.size(); ++index) {
    const std::size_t piece = pushed[index];
    for (const CellOffset cell : pieces_[piece].piece_class->shape) {
      const int row = (anchors[piece] / width) + cell.row + kDirectionOffsets[direction].row;
      const int column =
          (anchors[piece] % width) + cell.column + kDirectionOffsets[direction].column;
      if (row < 0 || row >= puzzle_->row_count || column < 0 || column >= width) continue;
      const std::size_t occupant = occupants[(row * width) + column];
      if (occupant != kNoPiece && std::ranges::count(pushed, occupant) == 0)
        pushed.push_back(occupant);
    }
  }
  return pushed;
}

void GroupRules::add_pushed_groups(const PieceAnchors& anchors,
                                   const std::vector<std::uint8_t>& occupants,
                                   std::size_t direction, std::vector<Group>& groups) const {
  for (std::size_t cell = 0; cell < occupants.size(); ++cell) {
    const std::size_t pusher = occupants[cell];
    if (pusher == kNoPiece || anchors[pusher] != cell) continue;
    const std::vector<std::size_t> members =
        list_pushed_pieces(anchors, occupants, pusher, direction);
    const auto pushes_all_back = [&](std::size_t member) {
      const std::vector<std::size_t> pushed =
          list_pushed_pieces(anchors, occupants, member, 3 - direction);
      return std::ranges::all_of(
          members, [&](std::size_t other) { return std::ranges::count(pushed, other) > 0; });
    };
    const auto is_equal = [&](const Group& group) {
      return group.direction == direction && std::ranges::is_permutation(group.members, members);
    };
    if (members.size() > 1 && std::ranges::none_of(groups, is_equal) &&
        std::any_of(members.rbegin(), members.rend(), pushes_all_back))
      groups.push_back({members, direction});
  }
}

}  // namespace neroli::reference
