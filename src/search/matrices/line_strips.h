#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "search/matrices/word_graph.h"

namespace neroli {

// Consecutive rows, or columns, of one block.
struct LineStrip {
  ByParity first_ranks{};
  ByParity end_ranks{};

  [[nodiscard]] ByParity get_line_counts() const {
    return {end_ranks[0] - first_ranks[0], end_ranks[1] - first_ranks[1]};
  }
  bool operator==(const LineStrip&) const = default;
};

// Divides the paths of `node` into strips, so that no matrix has more than `max_area` bits. Appends
// the first ranks of all strips but the first to `boundaries`, for the rows and then the columns.
// Returns the number of strips of each side.
//
// A boundary separates lines that differ as near to the cut as possible, because only a move that
// changes such an item can cross it. Such a move is a product, so the strips of `mobile_side` are
// the larger ones.
std::array<std::uint32_t, 2> divide_block(const WordGraph& graph, WordGraph::NodeIndex node,
                                          std::uint32_t max_area, Side mobile_side,
                                          std::vector<ByParity>& boundaries);

}  // namespace neroli
