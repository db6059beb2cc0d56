#pragma once

#include <cstdint>

#include "engine/protocol/round_summary.h"
#include "engine/protocol/search_tuning.h"
#include "search/moves/position_space.h"

namespace neroli {

// Chooses how far apart the depths are that the solution trace needs. The trace visits all
// neighbors of a position, while the search omits many, so some rounds count them for a sample.

// Returns true if the tasks of the round that starts with `state` call count_neighbors, provided
// that its phase retains depths.
bool is_sampling_round(const wire::SearchState& state);

// Counts the neighbors of the first few `keys` in `counters`.
void count_neighbors(const PositionSpace& space, std::span<const KeyWord> keys, SumList& counters);

// Sets state.neighbor_count if the round of `summary` has a sample.
void update_neighbor_count(wire::SearchState& state, const wire::RoundSummary& summary);

// Returns the greatest distance at which the trace's search around one position is estimated to be
// small, and smaller than a depth of `frontier_size` positions.
std::uint64_t choose_trace_interval(std::uint64_t neighbor_count, std::uint64_t frontier_size,
                                    const SearchTuning& tuning);

}  // namespace neroli
