#include "search/bounds/column_floors.h"

#include <algorithm>
#include <atomic>

namespace neroli {

std::vector<ColumnFloors::Column> ColumnFloors::release_columns(std::uint8_t distance,
                                                                const ParallelContext& context) {
  for (auto& entries : new_entries_) {
    for (const auto& [column, row] : std::exchange(entries, {})) {
      std::vector<std::uint32_t>& rows = columns_.at(column).rows;
      if (rows.empty()) reached_columns_.push_back(column);
      rows.push_back(row);
    }
  }
  // By reached column: what remains of its budget, if it is below its floor.
  std::vector<std::optional<std::int64_t>> budgets(reached_columns_.size());
  std::atomic<std::size_t> next_index = 0;
  context.run_parts(std::min(budgets.size(), piece_search_ ? kMaxPieceSearchCount : 1),
                    [&](std::size_t /*part*/) {
                      for (std::size_t index = next_index++; index < budgets.size();
                           index = next_index++) {
                        const Column& column = columns_.at(reached_columns_[index]);
                        const PieceSearch::Query query{column.index, column.rows,
                                                       column.uncovered_cells, distance};
                        std::int64_t budget = column.state_budget;
                        if (distance < floors_[column.placement] ||
                            (piece_search_ && piece_search_->refute_limit(query, budget, context)))
                          budgets[index] = budget;
                      }
                    });
  std::vector<Column> released_columns;
  auto next_budget = budgets.begin();
  for (const std::uint32_t index : std::exchange(reached_columns_, {})) {
    Column& column = columns_.at(index);
    if (const std::optional<std::int64_t> budget = *next_budget++) {
      column.state_budget = *budget;
      reached_columns_.push_back(index);
    } else {
      floors_[column.placement] = distance;
      released_columns.push_back(std::move(column));
    }
  }
  return released_columns;
}

}  // namespace neroli
