#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"

// Compares the figures of a result of unknown origin with a search of the puzzle.
namespace neroli {

inline constexpr std::uint64_t kMaxComparedPositions = 20'000'000;

struct ResultComparison {
  std::optional<std::string> mismatch;  // The first field that the search contradicts.
  // True if the result states the figure, and the search has ended too early to decide it.
  bool is_optimum_unchecked = false;
  bool are_counts_unchecked = false;

  [[nodiscard]] bool is_complete() const { return !is_optimum_unchecked && !are_counts_unchecked; }
};

// Searches up to `max_positions` on the calling thread. The outcome is deterministic.
// Precondition: `stated` passes verify_result.
ResultComparison compare_with_local_search(const Puzzle& puzzle, const PuzzleResult& stated,
                                           std::uint64_t max_positions = kMaxComparedPositions);

// Describes the first figure of `stated` that differs from `searched`.
// Precondition: `searched` has counts if `stated` has.
std::optional<std::string> find_result_mismatch(const PuzzleResult& stated,
                                                const PuzzleResult& searched);

}  // namespace neroli
