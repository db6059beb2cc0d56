#pragma once

#include <cstdint>
#include <optional>

#include "puzzle/puzzle.h"
#include "search/local/local_search.h"

namespace neroli {

// Returns the component_id of a solvable puzzle, or std::nullopt if its search is over `limits`.
std::optional<std::uint64_t> hash_goal_positions(const Puzzle& puzzle,
                                                 const LocalSearchLimits& limits);

}  // namespace neroli
