#pragma once

#include <cstdint>

#include "puzzle/definition.h"
#include "puzzle/puzzle.h"

// Seeded random puzzles for tests. Together they use every key of the format and every metric, but
// only the generate_random_rule_ functions have thin walls, stops, `carry` and the push metric. A
// seed gives the same puzzle on every platform. Each has at most kMaxRandomPositionCount positions,
// and most have 20 to 2,000.

namespace neroli {

inline constexpr std::uint64_t kMaxRandomPositionCount = 20000;

enum class BoardSize : std::uint8_t {
  kSmall,   // Up to 6x6; the key fits in 64 bits.
  kMedium,  // Up to 10x10; often over 64 cells, with a key over 64 bits.
  kLarge,   // Up to 32 cells on a side; over 64 cells, usually with a key over 128 bits.
};

PuzzleDefinition generate_random_definition(std::uint64_t seed, BoardSize size);

// Derives the size from the seed: of 7 consecutive seeds, 4 are small, 2 medium and 1 large.
PuzzleDefinition generate_random_definition(std::uint64_t seed);

// Shorthands for resolve_puzzle(generate_random_definition(...)).puzzle.
Puzzle generate_random_puzzle(std::uint64_t seed, BoardSize size);
Puzzle generate_random_puzzle(std::uint64_t seed);

// Returns a parking puzzle with scattered cars, from sparse to nearly full, and up to 32 cells
// long.
Puzzle generate_random_lot(std::uint64_t seed);
// The same with thin walls, stops or both.
Puzzle generate_random_rule_lot(std::uint64_t seed);

// Returns a puzzle with one or more of thin walls, stops, and `carry` or the push metric.
PuzzleDefinition generate_random_rule_definition(std::uint64_t seed);
Puzzle generate_random_rule_puzzle(std::uint64_t seed);

}  // namespace neroli
