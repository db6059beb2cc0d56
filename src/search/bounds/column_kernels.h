#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "search/bounds/abstract_board.h"
#include "search/moves/batch_decoder.h"

// The vector loops of table lookups. Each may also process the rows after `row_count`, so those
// must be 0 or have values from an earlier batch.

namespace neroli {

// Replaces each cell by its element of `images`.
void map_column(const BatchColumn<CellIndex>& cells, std::span<const CellIndex> images,
                std::size_t row_count, BatchColumn<CellIndex>& output);
void map_column(const BatchColumn<CellIndex>& cells, std::span<const Slot> images,
                std::size_t row_count, BatchColumn<Slot>& output);

// Adds `weight` to a row of `sums` for each of `others` that is less than `column` in that row.
void add_smaller_counts(std::span<const BatchColumn<Slot>> others, const BatchColumn<Slot>& column,
                        std::uint16_t weight, BatchColumn<std::uint16_t>& sums);

}  // namespace neroli
