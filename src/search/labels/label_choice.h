#pragma once

#include <cstdint>
#include <optional>

#include "puzzle/puzzle.h"

// Both results are pure functions of the puzzle, and of the capacity of the node's accountant.

namespace neroli::labels {

// Returns the parameters with which labels are expected to be fastest.
// Throws RepresentationError if labels cannot hold the puzzle in either orientation.
std::uint32_t choose_label_parameters(const Puzzle& puzzle,
                                      std::uint64_t capacity_bytes = UINT32_MAX);

// The same, but returns std::nullopt unless labels are expected to be faster than positions.
std::optional<std::uint32_t> propose_label_parameters(const Puzzle& puzzle,
                                                      std::uint64_t capacity_bytes);

}  // namespace neroli::labels
