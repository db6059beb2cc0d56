#pragma once

#include <cstddef>
#include <optional>

#include "puzzle/puzzle.h"

namespace neroli {

// Counts the placements of the pieces on the anchors that they may reach, which is an upper bound
// of the reachable positions. A count that needs more than about `state_budget` states is sampled
// several times instead, and gets a margin for the samples' range, times `sampling_margin`. Returns
// std::nullopt if no sample is a placement, or beyond 1e300.
std::optional<double> count_placements(const Puzzle& puzzle, std::size_t state_budget,
                                       double sampling_margin = 1);

// Returns the reachable positions of a small puzzle, and otherwise count_placements. Takes about
// 0.2 s divided by `effort_divisor`, and at most kEstimateMemoryBytes.
std::optional<double> estimate_position_count(const Puzzle& puzzle, std::size_t effort_divisor = 1);

inline constexpr std::size_t kEstimateMemoryBytes = std::size_t{8} << 20;

}  // namespace neroli
