#pragma once

#include <cstdint>
#include <string>

#include "puzzle/puzzle.h"
#include "puzzle/representation_kind.h"
#include "testing/simulation/simulator.h"

namespace neroli::simulation {

struct RepresentationCheck {
  std::string error;       // Of a failed job, such as one whose representation cannot hold it.
  std::string difference;  // The first field that differs from the reference.
};

// Restarts up to three nodes without their position files, each after some search frames. Returns
// false if the search has stayed on one node.
bool restart_members(Simulator& simulator);

// Solves `puzzle` and its hardest start on a simulated cluster. The seed draws the node count,
// the task sizes, the balancing and the spilling. With an odd seed, nodes restart without their
// position files during the search.
RepresentationCheck check_representation(const Puzzle& puzzle, RepresentationKind kind,
                                         std::uint64_t seed);

// Checks bit matrices on a random puzzle whose plan is small, with one of the instruction sets.
RepresentationCheck check_random_matrices(std::uint64_t seed);

// Checks bit matrices, labels or weighted positions on a random puzzle with thin walls or stops,
// with one of the instruction sets.
RepresentationCheck check_representation_with_rules(std::uint64_t seed);

// Seeded random puzzles: one that has a reduction, and one whose key has several words.
Puzzle generate_weighted_puzzle(std::uint64_t seed);
Puzzle generate_wide_puzzle(std::uint64_t seed);

}  // namespace neroli::simulation
