#pragma once

#include <cstdint>
#include <functional>

#include "puzzle/puzzle.h"

namespace neroli {

// Returns a seeded random puzzle whose tray has yards around it that only piece X may enter. Its
// goals, which can be many, are drawn from a random walk. It has at most kMaxRandomPositionCount
// positions.
// It draws candidates until one satisfies `is_accepted`.
Puzzle generate_yard_puzzle(std::uint64_t seed,
                            const std::function<bool(const Puzzle&)>& is_accepted);

}  // namespace neroli
