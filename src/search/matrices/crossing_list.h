#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/matrices/line_mapper.h"

namespace neroli {

class TableLimit;

// The moves that can leave a band, each as a map of rows and a map of columns into one band. Ranks
// are relative to their strips.
struct CrossingList {
  // A part of `ranges`, by parity. Maps with the same parts are the same map.
  struct LineMap {
    ByParity firsts{};
    ByParity sizes{};
    std::uint32_t target_strip = 0;
    std::uint16_t target_pitch = 0;
  };

  struct Crossing {
    MatrixIndex target_matrix = 0;        // Of the source matrix with even rows and columns.
    std::array<std::uint32_t, 2> maps{};  // By side, in CrossingList::maps.
    bool is_exclusive = false;            // See MatrixPlan::exclusive_moves.
  };

  // The lines that stay in their strip under an inner move that others leave it by.
  struct InnerMap {
    std::uint32_t map = 0;
    bool is_direct = false;
  };

  [[nodiscard]] std::span<const RankRange> get_ranges(std::uint32_t map,
                                                      std::uint32_t parity) const {
    return {ranges.data() + maps[map].firsts[parity], maps[map].sizes[parity]};
  }

  [[nodiscard]] std::size_t get_byte_count() const {
    return std::span(ranges).size_bytes() + std::span(maps).size_bytes() +
           std::span(crossings).size_bytes();
  }

  std::vector<RankRange> ranges;
  std::vector<LineMap> maps;
  std::vector<Crossing> crossings;
  std::array<std::vector<InnerMap>, 2> inner_maps;  // By side.
};

// Replaces `list` with the moves of `band`, whose strips are `lines`, that are closed in neither.
void list_crossings(const MatrixPlan& plan, const MatrixBand& band,
                    const std::array<LineSet, 2>& lines, TableLimit& limit, CrossingList& list);

}  // namespace neroli
