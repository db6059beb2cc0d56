#pragma once

#include <vector>

#include "puzzle/puzzle.h"
#include "search/moves/lane/lane_layout.h"

namespace neroli {

// A piece and the interval of its anchors. Anchors are cell indices, `cell_stride` apart.
struct ConfinedPiece {
  LanePiece piece;
  int first_lane_cell = 0;
  int start_anchor = 0;
  int first_anchor = 0;
  int last_anchor = 0;

  [[nodiscard]] int get_extent() const { return piece.length * piece.cell_stride; }
};

// Returns the pieces by lane and anchor, each with an interval that contains its reachable anchors.
// The result is empty if some piece is not confined to a lane.
std::vector<ConfinedPiece> list_confined_pieces(const Puzzle& puzzle, const RuleTable& rules);

}  // namespace neroli
