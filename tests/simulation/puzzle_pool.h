#pragma once

#include <optional>
#include <string>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"
#include "testing/simulation/random.h"

namespace neroli::simulation {

// A puzzle with the answers of the reference solver.
struct SolvedPuzzle {
  std::string name;
  std::string canonical_puzzle;
  PuzzleResult result;
  std::optional<HardestStart> hardest_start;
  bool is_lot = false;
};

SolvedPuzzle solve_puzzle(const std::string& name, const Puzzle& puzzle);

// Returns one of a fixed pool of random puzzles and small workloads. Each is solved at its first
// use, and lives until the process ends. Not thread-safe.
const SolvedPuzzle& draw_puzzle(Random& random);
// Returns the one with the longest solution among several draws.
const SolvedPuzzle& draw_deep_puzzle(Random& random);
// Returns the puzzle of workloads/`name`.toml, in the same way.
const SolvedPuzzle& get_workload(const std::string& name);

}  // namespace neroli::simulation
