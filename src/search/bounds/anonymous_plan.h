#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "search/bounds/pattern.h"

namespace neroli {

// An abstraction that keeps some classes, and of the others only which cells they leave empty.
// Any of their shapes may move wherever it fits into those *anonymous* cells.
//
// Its table has one row per set of empty tracked cells, and one column per placement of the kept
// pieces. A kept piece that leaves the tracked cells, as through a gate, makes more of them empty.
// Such a placement has no column, and gets the distance that the kept pieces need by themselves.
struct AnonymousPlan {
  std::vector<std::size_t> kept_classes;
  Pattern kept_pattern;  // One section for each of kept_classes.
  std::vector<std::size_t> anonymous_kinds;
  std::vector<CellIndex> tracked_cells;  // Ascending. They include all anonymous cells.
  // By section, then by slot: whether a piece there covers as many tracked cells as it can.
  std::vector<std::vector<bool>> is_slot_inside;
  std::size_t empty_cell_count = 0;  // Of the tracked cells, if all kept pieces are inside.

  double row_count = 0;
  double max_column_count = 0;
  double placement_count = 0;

  // Returns the number of entries that take as long to compute as the whole table.
  [[nodiscard]] double estimate_entry_cost() const;
};

// Keeps the named classes, and then the largest ones, while the table's cost is at most that of
// `max_entry_count` entries. Returns nullopt if no named class fits.
std::optional<AnonymousPlan> plan_anonymous_bound(const AbstractBoard& board,
                                                  double max_entry_count);

}  // namespace neroli
