#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "search/bounds/anonymous_plan.h"
#include "search/bounds/distance_array.h"

namespace neroli {

// The goal distances of an AnonymousPlan, or greater bounds if it has floors.
struct AnonymousTable {
  static constexpr std::uint32_t kNoColumn = UINT32_MAX;

  [[nodiscard]] const std::uint8_t* find_entry(std::uint32_t placement, std::uint32_t row) const {
    const std::size_t column = columns[placement];
    if (column == kNoColumn) return &kept_distances[placement];
    return &distances.get_bytes()[(column * row_ranker.get_placement_count()) + row];
  }

  [[nodiscard]] std::uint64_t get_byte_count() const {
    return distances.get_bytes().size() + (columns.size() * (2 + sizeof(std::uint32_t)));
  }

  PlacementRanker placement_ranker;  // Of the kept pieces.
  PlacementRanker row_ranker;        // Its slots are the indices of the tracked cells.
  // These three are by placement.
  std::vector<std::uint8_t> kept_distances;  // Those of the kept pieces by themselves.
  std::vector<std::uint32_t> columns;
  std::vector<std::uint8_t> floors;  // No position with the placement has a shorter solution.
  DistanceArray distances;  // By column, then by row: neighbors in key order share their column.
};

// Where a table's floors come from. Without either, it is consistent.
struct FloorSource {
  // The floors of a table whose kept classes are the first of this one's.
  std::span<const std::uint8_t> coarse_floors = {};
  // The states per column of a PieceSearch, which must support the plan if this is not 0.
  std::int64_t state_budget = 0;
};

// A logged step.
std::shared_ptr<const AnonymousTable> build_anonymous_table(const AbstractBoard& board,
                                                            const AnonymousPlan& plan,
                                                            const FloorSource& floor_source,
                                                            const ParallelContext& context);

BoundCost estimate_anonymous_cost(const AbstractBoard& board, const AnonymousPlan& plan,
                                  std::int64_t state_budget);

}  // namespace neroli
