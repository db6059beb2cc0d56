#pragma once

#include <array>
#include <vector>
#include "search/matrices/block_tables.h"
#include "search/matrices/line_set.h"

namespace neroli {

// Appends the tables of the moves that leave the block of `node`, whose rows and columns are
// `lines`. Returns, by row, the cells that the row's crossing moves sweep. Throws
// RepresentationError.
std::vector<CellSet> write_crossing_tables(const MatrixPlan& plan, WordGraph::NodeIndex node,
                                           const std::array<LineSet, 2>& lines,
                                           BlockTables& tables);

}  // namespace neroli
