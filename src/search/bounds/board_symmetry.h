#pragma once

#include <vector>

#include "search/bounds/abstract_board.h"

namespace neroli {

// A reflection or rotation that maps the floor onto itself.
struct BoardSymmetry {
  std::vector<CellIndex> images;  // By cell. A wall is its own image.
  // By kind: whether it maps the kind's steps and stops onto themselves. Except for the identity,
  // only kinds of single cells qualify.
  std::vector<bool> preserves_kind;
};

// The first one is the identity.
std::vector<BoardSymmetry> list_board_symmetries(const AbstractBoard& board);

}  // namespace neroli
