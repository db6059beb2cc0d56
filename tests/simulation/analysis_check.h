#pragma once

#include <optional>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"
#include "tests/simulation/puzzle_pool.h"

namespace neroli::simulation {

// Counts the solutions forward in an explicit graph, and solves the puzzle without each piece with
// the reference solver. Returns std::nullopt if one of those has more than `max_positions`.
std::optional<PuzzleAnalysis> compute_reference_analysis(const Puzzle& puzzle,
                                                         std::uint64_t max_positions);

// Huarong Dao with two enclosed pieces. The removal of each is nearly as long as its own search.
const SolvedPuzzle& get_analyzed_puzzle();
const PuzzleAnalysis& get_expected_analysis();

}  // namespace neroli::simulation
