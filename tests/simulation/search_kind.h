#pragma once

// A seed selects positions, a conversion, matrices, a bounded search, labels or weighted positions.

#include <cstdint>

#include "tests/simulation/aimed_faults.h"

namespace neroli::simulation {

enum class SearchKind : std::uint8_t {
  kPositions,
  kConversion,
  kMatrices,
  kBounded,
  kLabels,
  kWeighted
};

SearchKind get_search_kind(std::uint64_t seed);
const AimedPuzzle& get_search_kind_puzzle(std::uint64_t seed);
// Changes `tuning` and `options` so that the search of that puzzle is of the seed's kind.
void apply_search_kind(std::uint64_t seed, Random& random, SearchTuning& tuning,
                       JobOptions& options);

}  // namespace neroli::simulation
