#include "tests/simulation/puzzle_pool.h"

#include <fmt/core.h>

#include <array>
#include <functional>
#include <map>

#include "base/check.h"
#include "puzzle/canonical_form.h"
#include "puzzle/rule_table.h"
#include "reference/solver.h"
#include "reference/verifier.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/simulation/representation_check.h"
#include "tests/support/workloads.h"

namespace neroli::simulation {
namespace {

// Solving a puzzle costs more than simulating its search, so seeds share a pool.
constexpr std::uint64_t kRandomPuzzleCount = 300;
constexpr std::uint64_t kRulePuzzleCount = 33;  // The last of those have the rule keys.
constexpr std::uint64_t kWeightedPuzzleCount = 40;
constexpr std::uint64_t kWidePuzzleCount = 10;
constexpr std::array kWorkloadNames = {
    "small-huarong-dao-step",   "small-huarong-dao-piece", "small-parking",
    "small-disconnected-piece", "small-interchangeable",   "small-distinct",
    "small-start-is-goal",      "small-no-legal-move",
};

const SolvedPuzzle& get_solved_puzzle(const std::string& name,
                                      const std::function<Puzzle()>& create_puzzle) {
  static std::map<std::string, SolvedPuzzle> solved_puzzles;
  const auto [entry, is_new] = solved_puzzles.try_emplace(name);
  if (is_new) entry->second = solve_puzzle(name, create_puzzle());
  return entry->second;
}

}  // namespace

SolvedPuzzle solve_puzzle(const std::string& name, const Puzzle& puzzle) {
  const ReferenceOptions options{.thread_count = 1};
  SolvedPuzzle solved{
      name, serialize_puzzle(puzzle), solve_reference(puzzle, options),
      find_reference_hardest_start(puzzle, options),
      puzzle.kind == PuzzleKind::kParking && !RuleTable(puzzle).uses_rule(kGroupRules)};
  CHECK(verify_result(puzzle, solved.result).empty(),
        "the reference solution of {} does not replay", name);
  return solved;
}

const SolvedPuzzle& get_workload(const std::string& name) {
  return get_solved_puzzle(name, [&] { return read_workload(name); });
}

const SolvedPuzzle& draw_puzzle(Random& random) {
  if (random.draw_boolean(0.02)) return get_workload(random.draw_element(kWorkloadNames));
  const std::uint64_t seed =
      random.draw_integer(1, kRandomPuzzleCount + kWeightedPuzzleCount + kWidePuzzleCount);
  return get_solved_puzzle(fmt::format("random-{}", seed), [seed] {
    if (seed <= kRandomPuzzleCount - kRulePuzzleCount) return generate_random_puzzle(seed);
    if (seed <= kRandomPuzzleCount) return generate_random_rule_puzzle(seed);
    return seed <= kRandomPuzzleCount + kWeightedPuzzleCount ? generate_weighted_puzzle(seed)
                                                             : generate_wide_puzzle(seed);
  });
}

const SolvedPuzzle& draw_deep_puzzle(Random& random) {
  const SolvedPuzzle* deepest = &draw_puzzle(random);
  for (int count = 1; count < 8; ++count) {
    const SolvedPuzzle& puzzle = draw_puzzle(random);
    if (puzzle.result.optimal_moves > deepest->result.optimal_moves) deepest = &puzzle;
  }
  return *deepest;
}

}  // namespace neroli::simulation
