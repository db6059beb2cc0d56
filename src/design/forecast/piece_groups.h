#pragma once

#include <memory>
#include <span>
#include <vector>

#include "search/moves/reachable_anchors.h"

namespace neroli {

struct GroupMember {
  BoardMask shape;
  BoardMask anchors;
  bool is_in_lane = false;
  // Element c counts the ways to give this member and the later ones ascending anchors from cell c
  // on. They may overlap, except in a lane. It has one element more than the board has cells.
  std::span<const double> completion_counts;
  // Element c is the first anchor from cell c on, or the cell count. It has the same size.
  std::span<const CellIndex> next_anchors;
  // Holds both arrays. The last members of all groups share theirs.
  std::shared_ptr<const void> storage;
};

// Pieces whose anchors are ascending in every position: the straight pieces of one lane, or
// identical pieces that share anchors. The last member has no anchors, and stands for none.
using PieceGroup = std::vector<GroupMember>;

std::vector<PieceGroup> create_piece_groups(const Puzzle& puzzle);

}  // namespace neroli
