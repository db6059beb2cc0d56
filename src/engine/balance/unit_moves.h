#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/balance/unit_neighbors.h"
#include "engine/balance/work_forecast.h"
#include "engine/protocol/exchange_grid.h"

namespace neroli {

// An interval of prefixes that changes its owner as a whole. Costs are in microseconds.
struct Unit {
  UnitNeighbors neighbors;
  Slot owner = 0;
  float table_cost = 0;
  // Its search and its traffic in both directions, if all its candidates were for other members.
  WorkProfile work{};
  float traffic_share = 0.5F;  // Of `work`.
  float transfer_ratio = 1;    // What its records cost each end of a move, relative to work[0].
  bool is_frozen = false;      // It has just moved, and stays unless its owner leaves.
};

// Gives each slot a few intervals of `units`, whose tables and work are proportional to its element
// of `shares`. See Representation::has_complementary_halves. Precondition: some share is positive.
void partition_units(std::span<Unit> units, std::span<const std::uint32_t> shares,
                     bool has_complementary_halves = false);

// Changes the owner of each unit whose move saves traffic and waiting worth its transfer, plus
// `repayment_factor` times its tables. A slot beyond `shares` loses all its units, and one with a
// share of 0 loses 1 / `drain_round_count` of them. Precondition: some share is positive.
void move_units(std::span<Unit> units, std::span<const std::uint32_t> shares,
                float repayment_factor, std::uint32_t drain_round_count = 1);

}  // namespace neroli
