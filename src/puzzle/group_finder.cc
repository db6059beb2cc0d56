#include "puzzle/group_finder.h"

#include <algorithm>
#include <bitset>
#include <ranges>

namespace neroli {

std::span<const MoveGroup> GroupFinder::find_groups(const RuleTable& rules,
                                                    std::span<const CellIndex> anchors,
                                                    std::span<const PieceIndex> occupants) {
  const Board board{rules, anchors, occupants};
  const auto pieces = std::views::iota(PieceIndex{0}, static_cast<PieceIndex>(anchors.size()));
  groups_.clear();
  members_.clear();
  group_ends_.clear();
  for (const PieceIndex piece : pieces) {
    members_.push_back(piece);
    end_group(kAllDirections, /*is_duplicate=*/false);
  }
  if (rules.uses_rule(kCarryRule)) {
    for (const PieceIndex piece : pieces) add_carried_groups(board, piece);
  }
  if (rules.uses_rule(kPushRule)) {
    for (const PieceIndex piece : pieces) {
      for (const Direction direction : kStepDirections) add_pushed_group(board, piece, direction);
    }
  }
  // Until here, members_ can be reallocated.
  std::size_t begin = 0;
  for (std::size_t index = 0; index < groups_.size(); begin = group_ends_[index++])
    groups_[index].members = std::span(members_).subspan(begin, group_ends_[index] - begin);
  return groups_;
}

void GroupFinder::end_group(DirectionSet first_directions, bool is_duplicate) {
  groups_.push_back({{}, first_directions, is_duplicate});
  group_ends_.push_back(members_.size());
}

void GroupFinder::add_carried_groups(const Board& board, PieceIndex carrier) {
  const std::vector<std::size_t>& classes = board.rules.get_piece_classes();
  const std::vector<int>& pocket = board.rules.get_pocket_offsets(classes[carrier]);
  const CellIndex anchor = board.anchors[carrier];
  candidates_.clear();
  for (const int offset : pocket) {
    const PieceIndex piece = board.occupants[anchor + offset];
    if (piece != kNoOccupant &&
        ++pocket_cell_counts_[piece] == board.rules.get_cell_offsets(classes[piece]).size())
      candidates_.push_back(piece);
  }
  for (const int offset : pocket) pocket_cell_counts_[board.occupants[anchor + offset]] = 0;
  for (std::size_t subset = 1; subset >> candidates_.size() == 0; ++subset) {
    members_.push_back(carrier);
    for (std::size_t index = 0; index < candidates_.size(); ++index) {
      if (((subset >> index) & 1) != 0) members_.push_back(candidates_[index]);
    }
    end_group(kAllDirections, /*is_duplicate=*/false);
  }
}

bool GroupFinder::collect_pushed_pieces(const Board& board, PieceIndex pusher,
                                        Direction direction) {
  std::bitset<kMaxPieceCount> is_pushed;
  is_pushed[pusher] = true;
  candidates_.assign(1, pusher);
  contacts_.clear();
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends elements.
  for (std::size_t index = 0; index < candidates_.size(); ++index) {
    const PieceIndex piece = candidates_[index];
    const std::size_t class_index = board.rules.get_piece_classes()[piece];
    const auto next = board.rules.take_step(class_index, board.anchors[piece], direction);
    if (!next) return false;
    for (const int offset : board.rules.get_cell_offsets(class_index)) {
      const PieceIndex occupant = board.occupants[*next + offset];
      if (occupant == kNoOccupant || occupant == piece) continue;
      contacts_.push_back({piece, occupant});
      if (!is_pushed[occupant]) candidates_.push_back(occupant);
      is_pushed[occupant] = true;
    }
  }
  return true;
}

void GroupFinder::collect_pushers(PieceIndex piece) {
  std::bitset<kMaxPieceCount> is_pusher;
  is_pusher[piece] = true;
  pushers_.assign(1, piece);
  // Most contacts follow those of their pusher, so the first pass in reverse usually finds all.
  for (std::size_t count = 0; count < pushers_.size();) {
    count = pushers_.size();
    for (const Contact contact : contacts_ | std::views::reverse) {
      if (!is_pusher[contact.pushed] || is_pusher[contact.pusher]) continue;
      is_pusher[contact.pusher] = true;
      pushers_.push_back(contact.pusher);
    }
  }
}

// A piece pushes in the opposite direction exactly the pieces that push it in `direction`.
void GroupFinder::add_pushed_group(const Board& board, PieceIndex pusher, Direction direction) {
  if (!collect_pushed_pieces(board, pusher, direction) || candidates_.size() == 1) return;
  const auto can_push_all_back = [&](PieceIndex piece) {
    collect_pushers(piece);
    return pushers_.size() == candidates_.size();
  };
  if (std::ranges::none_of(candidates_ | std::views::reverse, can_push_all_back)) return;
  collect_pushers(pusher);
  members_.insert(members_.end(), candidates_.begin(), candidates_.end());
  end_group(1U << direction, std::ranges::any_of(pushers_, [&](PieceIndex other) {
              return board.anchors[other] < board.anchors[pusher];
            }));
}

}  // namespace neroli
