#pragma once

#include <cstdint>
#include <string>

#include "jobs/search_outcome.h"
#include "tests/simulation/puzzle_pool.h"
#include "tests/simulation/representation_check.h"

namespace neroli::simulation {

// Returns how often a search of this process has refuted or abandoned a move limit.
std::uint64_t count_unsolved_limits();

// Returns the violation if `progress` rules out the optimum, or has a solution that does not
// replay. Otherwise returns an empty string.
std::string find_wrong_solution_bound(const SolvedPuzzle& puzzle, const SearchProgress& progress);

// Compares a bounded search of a random puzzle with the reference, on a simulated cluster. The seed
// draws the kind of puzzle, the tuning, whether the search is forced or replaces an exhaustive one,
// and whether nodes restart without their position files.
RepresentationCheck check_random_bounded_search(std::uint64_t seed);
// The same for a puzzle with thin walls, stops or groups.
RepresentationCheck check_bounded_search_with_rules(std::uint64_t seed);

}  // namespace neroli::simulation
