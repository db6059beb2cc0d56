#pragma once

#include <cstddef>
#include <vector>

#include "search/matrices/item_board.h"

namespace neroli {

// Legal in a position that has the item `source`, and no other piece on `swept_cells`.
struct ItemMove {
  CellSet swept_cells = 0;  // Those of both ends, and between them those that others can cover.
  CellSet first_cells = 0;  // Of the items that the move removes or adds.
  ItemIndex source = 0;
  ItemIndex target = 0;
  bool is_direct = false;  // It sweeps only the cells of its two ends.
};

// A puzzle's moves and goals, as conditions on the items of a word.
struct ItemRules {
  // Throws RepresentationError if there are more than `max_move_count` moves.
  ItemRules(const Puzzle& puzzle, const ItemBoard& board, std::size_t max_move_count);

  // By source: one move for each target and each minimal set of swept cells.
  std::vector<std::vector<ItemMove>> moves;
  std::size_t move_count = 0;
  // A goal position has all items of one of these.
  std::vector<Word> goals;
};

}  // namespace neroli
