#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/matrices/line_mapper.h"

namespace neroli {

class TableLimit;

// The moves that leave a block, each as a map of rows and a map of columns into one other block.
struct CrossingList {
  // A part of `ranges`, by parity. Maps with the same parts are the same map.
  struct LineMap {
    ByParity firsts{};
    ByParity sizes{};
    bool operator==(const LineMap&) const = default;
  };

  struct Crossing {
    const MatrixBlock* target = nullptr;
    MatrixIndex parity_bits = 0;  // Of the sides whose parity changes.
    std::array<LineMap, 2> maps;  // By side.
  };

  [[nodiscard]] std::span<const RankRange> get_ranges(const LineMap& map,
                                                      std::uint32_t parity) const {
    return {ranges.data() + map.firsts[parity], map.sizes[parity]};
  }

  [[nodiscard]] std::size_t get_byte_count() const {
    return std::span(ranges).size_bytes() + std::span(crossings).size_bytes();
  }

  std::vector<RankRange> ranges;
  std::vector<Crossing> crossings;
};

// Replaces `list` with the moves across the cut of the block of `node`, whose sides are `lines`.
void list_crossings(const MatrixPlan& plan, WordGraph::NodeIndex node,
                    const std::array<LineSet, 2>& lines, TableLimit& limit, CrossingList& list);

}  // namespace neroli
