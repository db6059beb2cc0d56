#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/bounds/lower_bound.h"
#include "search/moves/position_space.h"

namespace neroli {

// A breadth-first search that keeps only `width` positions of each depth: those with the
// least bounds, after a penalty for resembling earlier ones (beam_novelty.h). Returns the keys of a
// solution of at most `max_move_count` moves, from the start to a goal, or none. The solution need
// not be optimal. It does not depend on the context's threads. Throws TaskStoppedError.
// Precondition: `space` has no reduction.
std::vector<Key> search_beam(const Puzzle& puzzle, const PositionSpace& space,
                             const LowerBound& bound, std::size_t width,
                             std::uint32_t max_move_count, const ParallelContext& context);

// Returns an upper bound of its memory, without the scratch memory of generators and evaluators.
std::uint64_t estimate_beam_bytes(const PositionSpace& space, std::size_t width,
                                  std::uint32_t max_move_count);

}  // namespace neroli
