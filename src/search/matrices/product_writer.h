#pragma once

#include "search/matrices/band_tables.h"
#include "search/matrices/crossing_list.h"

namespace neroli {

class TableLimit;

// Sets the product sets of `tables` to the products of `list`. Returns
// the words for tables.shuffles.
std::vector<std::uint32_t> write_products(const MatrixPlan& plan, const CrossingList& list,
                                          VectorShape shape, TableLimit& limit, BandTables& tables);

}  // namespace neroli
