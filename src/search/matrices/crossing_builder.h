#pragma once

#include <array>
#include <vector>
#include "search/matrices/block_tables.h"
#include "search/matrices/line_set.h"

namespace neroli {

// By the parity and the rank of a row: the cells that the row's crossing moves sweep.
using CrossingCells = std::array<std::vector<CellSet>, 2>;

// Appends the tables of the moves that leave the block of `node`, whose rows and columns are
// `lines`. Throws
// RepresentationError.
CrossingCells write_crossing_tables(const MatrixPlan& plan, WordGraph::NodeIndex node,
                                    const std::array<LineSet, 2>& lines, BlockTables& tables);

}  // namespace neroli
