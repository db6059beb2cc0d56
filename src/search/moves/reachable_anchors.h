#pragma once

#include <bitset>
#include <vector>

#include "puzzle/definition.h"
#include "puzzle/rule_table.h"

namespace neroli {

// Indexed by CellIndex.
using BoardMask = std::bitset<std::size_t{kMaxBoardSide} * kMaxBoardSide>;

// Returns the cells of a piece whose anchor is cell 0.
BoardMask create_shape_mask(const Puzzle& puzzle, const PieceClass& piece_class);

// Returns a superset of the anchors that each piece can reach, in the order of list_pieces. It has
// the anchors that a piece only passes too. Without groups, a step is excluded if another piece
// blocks it from all of its own anchors.
std::vector<BoardMask> find_reachable_anchors(const Puzzle& puzzle, const RuleTable& rules);

}  // namespace neroli
