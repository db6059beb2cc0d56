#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "search/bounds/piece_search.h"

namespace neroli {

// Defers the entries that the search of an AnonymousTable reaches below the floors of their
// columns. Its arguments must outlive it.
class ColumnFloors {
 public:
  // It limits the memory. Few columns are deferred at one depth.
  static constexpr std::size_t kMaxPieceSearchCount = 8;

  struct Column {
    std::uint32_t index = 0;
    std::uint32_t placement = 0;
    std::uint64_t uncovered_cells = 0;  // As in PieceSearch::Query.
    std::int64_t state_budget = 0;
    std::vector<std::uint32_t> rows = {};  // Those of the deferred entries.
  };

  // With a `piece_search`, it raises `floors`, which are by placement.
  ColumnFloors(std::span<std::uint8_t> floors, std::optional<PieceSearch> piece_search,
               std::size_t part_count)
      : floors_(floors), piece_search_(std::move(piece_search)), new_entries_(part_count) {}

  // Precondition: the column has no goal.
  void add_column(const Column& column) { columns_.emplace(column.index, column); }

  // Calls with different parts can be concurrent. Precondition: the column is added and not
  // released.
  void defer_entry(std::size_t part_index, std::uint32_t column, std::uint32_t row) {
    new_entries_[part_index].emplace_back(column, row);
  }

  [[nodiscard]] bool has_entries() const { return !reached_columns_.empty(); }

  // Removes and returns the reached columns whose floor is at most `distance`. It can be repeated
  // after TaskStoppedError. Precondition: the table is complete below `distance`.
  std::vector<Column> release_columns(std::uint8_t distance, const ParallelContext& context);

 private:
  std::span<std::uint8_t> floors_;
  std::optional<PieceSearch> piece_search_;
  std::map<std::uint32_t, Column> columns_;  // By index.
  std::vector<std::uint32_t> reached_columns_;
  std::vector<std::vector<std::pair<std::uint32_t, std::uint32_t>>> new_entries_;  // By part.
};

}  // namespace neroli
