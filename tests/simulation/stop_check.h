#pragma once

#include <cstdint>
#include <string>

#include "jobs/job.h"
#include "tests/simulation/representation_check.h"

namespace neroli::simulation {

// Returns an empty string unless a plain enumeration has repeated work without a recovery.
std::string find_repeated_expansions(const SearchStatistics& statistics, const PuzzleResult& result,
                                     const JobOptions& options);

// Returns an empty string unless stops alone have counted a recovery. The known issue is exempt:
// each of the `timeout_count` handover timeouts repeats one round and its lookahead, and all of
// them count as one recovery.
std::string find_repeated_stop_work(const SearchStatistics& statistics, const PuzzleResult& result,
                                    const JobOptions& options, std::uint64_t timeout_count);

// Compares a search with the reference while its machines get SIGTERM in turn. The stops interrupt
// steps and replays. With an odd seed, crashes follow them by a few events; with an even one, no
// recovery of a large search may be counted. The seed also draws the puzzle, its representation,
// the job's options and the cluster.
RepresentationCheck check_planned_stops(std::uint64_t seed);

}  // namespace neroli::simulation
