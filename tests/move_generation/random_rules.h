#pragma once

#include <random>

#include "puzzle/rule_table.h"

namespace neroli {

// Returns the table of `puzzle` without about one in eight of its steps, and with `removes_stops`
// without about one in four of its stops.
RuleTable draw_random_rules(const Puzzle& puzzle, bool removes_stops, std::mt19937_64& random);

}  // namespace neroli
