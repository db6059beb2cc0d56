#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

// A plain single-machine breadth-first search that shares no code with the engine.

namespace neroli {

struct ReferenceOptions {
  int thread_count = 0;  // 0: one thread per core. Small depths always use one thread.
  // Called after each depth, on the calling thread.
  std::function<void(std::uint64_t depth, std::uint64_t positions_so_far)> report_progress{};
};

// Returns the six result fields, with the canonical solution.
PuzzleResult solve_reference(const Puzzle& puzzle, const ReferenceOptions& options = {});

// Like solve_reference, but returns nullopt if more than `max_positions` positions are reachable.
std::optional<PuzzleResult> try_solve_reference(const Puzzle& puzzle, std::uint64_t max_positions,
                                                const ReferenceOptions& options = {});

// Returns nullopt if no goal position is reachable.
std::optional<HardestStart> find_reference_hardest_start(const Puzzle& puzzle,
                                                         const ReferenceOptions& options = {});

}  // namespace neroli
