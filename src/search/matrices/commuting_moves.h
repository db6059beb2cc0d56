#pragma once

#include <cstdint>

#include "search/matrices/band_tables.h"
#include "search/matrices/crossing_list.h"

namespace neroli {

// Sets tables.commuting_moves for the band that has `list`. Precondition: `tables` has its
// neighbors, and tables.words is not empty.
void write_commuting_moves(const CrossingList& list, std::uint32_t move_parity, BandTables& tables);

}  // namespace neroli
