#pragma once

#include <vector>

#include "search/moves/reachable_anchors.h"

namespace neroli {

struct GroupMember {
  BoardMask shape;
  BoardMask anchors;
  // Element c counts the ways to give this member and the later ones ascending anchors from cell c
  // on, overlaps included. It has one element more than the board has cells.
  std::vector<double> completion_counts;
};

// Pieces whose anchors are ascending in every position: the straight pieces of one lane, or
// identical pieces that share anchors. The last member has no anchors, and stands for none.
using PieceGroup = std::vector<GroupMember>;

std::vector<PieceGroup> create_piece_groups(const Puzzle& puzzle);

}  // namespace neroli
