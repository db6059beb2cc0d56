#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <stop_token>
#include <vector>

#include "design/generation/design_optimizer.h"
#include "puzzle/definition.h"

namespace neroli {

struct GeneratorOptions {
  std::size_t puzzle_count = 1;
  std::uint64_t min_moves = 1;
  std::uint64_t max_moves = std::numeric_limits<std::uint32_t>::max();
  std::uint64_t seed = 0;
  std::size_t thread_count = 1;
  // After a stop request, a generator returns the puzzles that it has.
  std::stop_token stop_token = {};
  // Receives each new candidate for the result. Calls come from any thread, one at a time.
  std::function<void(const GeneratedPuzzle&)> on_puzzle = [](const GeneratedPuzzle&) {};
};

inline constexpr int kMinLotSize = 4;
inline constexpr int kMaxLotSize = 9;

// Returns square parking lots, ascending by move count and spread over the range. Each has its own
// component and no removable vehicle; the target is A, in the exit row. Without a stop request,
// the result does not depend on thread_count, and the call returns only once it is complete.
std::vector<GeneratedPuzzle> generate_parking_lots(int board_size, const GeneratorOptions& options);

inline constexpr std::uint64_t kMaxMutatedPositions = 20'000'000;

// Mutates `design` until a stop is requested. Returns the longest variants, descending. Each has
// its own component and more moves than `design`. Throws InputError if `design` has no goal, or
// more than kMaxMutatedPositions positions.
std::vector<GeneratedPuzzle> generate_variants(const Puzzle& design,
                                               const GeneratorOptions& options);

// Returns the native form of a variant of the design that `definition` describes.
PuzzleDefinition define_variant(PuzzleDefinition definition, const Puzzle& variant);

}  // namespace neroli
