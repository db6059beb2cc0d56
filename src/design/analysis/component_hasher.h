#pragma once

#include <cstdint>
#include <optional>

#include "puzzle/puzzle.h"
#include "search/local/local_search.h"

namespace neroli {

// Returns the component_id of `puzzle`, or std::nullopt if it is unsolvable or over `limits`.
std::optional<std::uint64_t> hash_goal_positions(const Puzzle& puzzle,
                                                 const LocalSearchLimits& limits);

}  // namespace neroli
