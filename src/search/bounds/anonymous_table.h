#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/bounds/anonymous_plan.h"
#include "search/bounds/distance_array.h"

namespace neroli {

// The goal distances of an AnonymousPlan.
struct AnonymousTable {
  static constexpr std::uint32_t kNoColumn = UINT32_MAX;

  [[nodiscard]] const std::uint8_t* find_entry(std::uint32_t placement, std::uint32_t row) const {
    const std::size_t column = columns[placement];
    if (column == kNoColumn) return &kept_distances[placement];
    return &distances.get_bytes()[(column * row_ranker.get_placement_count()) + row];
  }

  [[nodiscard]] std::uint64_t get_byte_count() const {
    return distances.get_bytes().size() + (columns.size() * (1 + sizeof(std::uint32_t)));
  }

  PlacementRanker placement_ranker;  // Of the kept pieces.
  PlacementRanker row_ranker;        // Its slots are the indices of the tracked cells.
  // These two are by placement. The distances are those of the kept pieces by themselves.
  std::vector<std::uint8_t> kept_distances;
  std::vector<std::uint32_t> columns;
  DistanceArray distances;  // By column, then by row: neighbors in key order share their column.
};

AnonymousTable build_anonymous_table(const AbstractBoard& board, const AnonymousPlan& plan,
                                     const ParallelContext& context);

BoundCost estimate_anonymous_cost(const AbstractBoard& board, const AnonymousPlan& plan);

}  // namespace neroli
