#pragma once

#include <cstdint>

#include "tests/simulation/representation_check.h"

namespace neroli::simulation {

// Compares a search of bit matrices with the reference. Up to five faults each follow a probe of
// the cut, the lookahead or a replay by a few events, from a depth near the conversion, the first
// goal or the end. The seed also draws the puzzle, the job's options and the cluster.
RepresentationCheck check_aimed_faults(std::uint64_t seed);

}  // namespace neroli::simulation
