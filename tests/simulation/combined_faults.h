#pragma once

#include <cstdint>

#include "tests/simulation/representation_check.h"

namespace neroli::simulation {

// Compares a search and its progress with the reference while stops, stragglers, short disks and
// losses overlap. Each fault follows a probe by a few events. Most seeds spill, and some have over
// 32 members. A seed that is a multiple of 8 has only stops and stragglers, which repeat no work.
RepresentationCheck check_combined_faults(std::uint64_t seed);

// The same, while a resize adds and removes nodes. It starts after the first fault, and must
// finish.
RepresentationCheck check_resize_with_faults(std::uint64_t seed);

}  // namespace neroli::simulation
