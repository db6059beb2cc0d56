#pragma once

#include <cstdint>

#include "tests/simulation/representation_check.h"

namespace neroli::simulation {

// Compares a search with the reference while its machines get SIGTERM in turn. The stops interrupt
// steps and replays. With an odd seed, crashes follow them by a few events; with an even one, no
// recovery of a large search may be counted. The seed also draws the puzzle, its representation,
// the job's options and the cluster.
RepresentationCheck check_planned_stops(std::uint64_t seed);

}  // namespace neroli::simulation
