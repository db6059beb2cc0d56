#pragma once

#include <cstdint>
#include <functional>

#include "design/hints/hint_table.h"
#include "search/local/retained_search.h"

namespace neroli {

struct NearbyHintLimits {
  std::uint32_t max_distance = 0;
  std::uint64_t max_position_count = UINT64_MAX;
  MemoryAccountant memory_accountant = MemoryAccountant();
  RepresentationKind representation = RepresentationKind::kAuto;  // Tests force one.
};

// Visits each position that is at most limits.max_distance moves from a position of any optimal
// solution; none if the puzzle is unsolvable. A next_move leads to another of them if any does.
// Returns false, without a visit, beyond limits.max_position_count. Throws SearchMemoryError.
bool visit_nearby_hints(const Puzzle& puzzle, const NearbyHintLimits& limits,
                        const ParallelContext& threads,
                        const std::function<void(const Hint&)>& visit);

}  // namespace neroli
