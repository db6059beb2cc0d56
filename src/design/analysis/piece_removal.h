#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"
#include "search/local/local_search.h"

namespace neroli {

// A piece whose removal needs a large search.
struct UntestedPiece {
  std::string label;
  bool keeps_solution = false;  // The puzzle's solution also solves it without the piece.
};

struct PieceRemovals {
  std::vector<std::string> removable_labels;
  std::vector<UntestedPiece> untested_pieces;
};

// Decides which removals of one piece leave optimal_moves unchanged, as far as searches of
// limits.max_positions in all, or the pieces' reachable anchors, can.
// Precondition: `result` is the result of `puzzle`.
PieceRemovals test_small_removals(const Puzzle& puzzle, const PuzzleResult& result,
                                  LocalSearchLimits limits);

}  // namespace neroli
