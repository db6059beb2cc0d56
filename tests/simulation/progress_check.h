#pragma once

#include <cstdint>
#include <string>

#include "tests/simulation/large_job.h"

namespace neroli::simulation {

// Returns an empty string unless the histograms or bounds of `progress` contradict the reference.
std::string find_wrong_progress(const SolvedPuzzle& solved, const SearchProgress& progress);

// Reads the job from node 0 until it has ended or passed `depth`. Throws std::runtime_error at the
// first wrong progress, because a search with a wrong depth need not end.
Job wait_for_checked_depth(LargeJob& job, const SolvedPuzzle& solved, std::uint64_t depth);

}  // namespace neroli::simulation
