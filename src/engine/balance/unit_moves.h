#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/balance/work_forecast.h"
#include "engine/protocol/exchange_grid.h"

namespace neroli {

// An interval of prefixes that changes its owner as a whole. Costs are in microseconds.
struct Unit {
  Slot owner = 0;
  float table_cost = 0;
  WorkProfile work{};
  bool is_frozen = false;  // It has just moved, and stays unless its owner leaves.
};

// Gives each slot a few intervals of `units`, whose tables and work are proportional to its element
// of `shares`. See Representation::has_complementary_halves. Precondition: some share is positive.
void partition_units(std::span<Unit> units, std::span<const std::uint32_t> shares,
                     bool has_complementary_halves = false);

// Changes the owner of each unit whose move saves more waiting than it adds traffic, by at least
// `repayment_factor` times the cost of its tables and its transfer. Leaves no unit to a slot
// without a positive element of `shares`. Precondition: some share is positive.
void move_units(std::span<Unit> units, std::span<const std::uint32_t> shares,
                float repayment_factor);

}  // namespace neroli
