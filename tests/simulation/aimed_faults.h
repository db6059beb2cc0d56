#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "tests/simulation/analysis_check.h"
#include "tests/simulation/large_job.h"
#include "tests/simulation/representation_check.h"

namespace neroli::simulation {

struct AimedPuzzle {
  Puzzle puzzle;
  SolvedPuzzle solved;
  std::optional<PuzzleAnalysis> analysis;
};

// Returns a puzzle that bit matrices can represent.
const AimedPuzzle& get_aimed_puzzle(std::uint64_t seed);
// Returns a scenario in which each step has several tasks, a cut and a lookahead.
Scenario draw_aimed_scenario(Random& random, const PuzzleResult& result);
JobOptions draw_aimed_options(Random& random, const AimedPuzzle& aimed);
// Returns the first difference from the reference, or an empty string.
std::string compare_aimed_outcome(const SearchOutcome& outcome, const AimedPuzzle& aimed,
                                  const JobOptions& options);

// Compares a search of bit matrices with the reference. Up to five faults each follow a probe of
// the cut, the lookahead or a replay by a few events, from a depth near the conversion, the first
// goal or the end. The seed also draws the puzzle, the job's options and the cluster.
RepresentationCheck check_aimed_faults(std::uint64_t seed);
RepresentationCheck check_puzzle_with_aimed_faults(const AimedPuzzle& aimed, std::uint64_t seed);

}  // namespace neroli::simulation
