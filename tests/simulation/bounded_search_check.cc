#include "tests/simulation/bounded_search_check.h"

#include <nlohmann/json.hpp>

#include "puzzle/canonical_form.h"
#include "puzzle/result_json.h"
#include "reference/verifier.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {
namespace {

Puzzle draw_puzzle_with_goal(Random& random) {
  for (;;) {
    const std::uint64_t seed = random.draw_bits() >> 32;
    const std::uint64_t kind = random.draw_integer(0, 9);
    Puzzle puzzle = kind == 0   ? generate_weighted_puzzle(seed)
                    : kind <= 2 ? generate_random_lot(seed)
                                : generate_random_puzzle(seed);
    if (!puzzle.goals.empty()) return puzzle;
  }
}

std::string compare_bounded_outcome(const Job& job, const SolvedPuzzle& puzzle) {
  const SearchOutcome& outcome = *job.outcome;
  PuzzleResult expected = puzzle.result;
  if (job.options.solution_only) expected.clear_counts();
  if (outcome.result != expected) {
    return fmt::format("result={}, expected {}", encode_result(outcome.result).dump(),
                       encode_result(expected).dump());
  }
  if (job.options.find_hardest_start && outcome.hardest_start != puzzle.hardest_start)
    return "hardest_start differs";
  const bool is_bounded = outcome.statistics.method == SearchMethod::kBounded;
  if (is_bounded && expected.solvable == false) return "a bounded search reports unsolvable";
  return job.options.method == SearchMethod::kBounded && expected.solvable == true && !is_bounded
             ? "an exhaustive search has found the solution"
             : "";
}

}  // namespace

std::uint64_t count_unsolved_limits() {
  auto counts = get_probe_counts();
  return counts["engine.refute_move_limit"] + counts["engine.abandon_move_limit"];
}

std::string find_wrong_solution_bound(const SolvedPuzzle& puzzle, const SearchProgress& progress) {
  const std::optional<std::uint64_t> optimum = puzzle.result.optimal_moves;
  if (optimum && progress.lower_bound > optimum)
    return fmt::format("lower_bound={} exceeds optimal_moves={}", *progress.lower_bound, *optimum);
  if (!progress.best_known_solution) return "";
  PuzzleResult result;
  result.solvable = true;
  result.optimal_moves = progress.best_known_solution->size();
  result.solution = progress.best_known_solution;
  return verify_result(deserialize_puzzle(puzzle.canonical_puzzle), result).empty()
             ? ""
             : "best_known_solution does not replay";
}

namespace {

RepresentationCheck check_bounded_search(const SolvedPuzzle& puzzle, std::uint64_t seed,
                                         Random& random) {
  Scenario scenario = create_large_job_scenario(random.draw_integer(1, 5), seed);
  scenario.options.max_thread_count = 2;
  scenario.tuning = draw_scenario(seed, scenario.options.node_count).tuning;
  draw_bounded_tuning(random, scenario.tuning);
  JobOptions options{.solution_only = random.draw_boolean(0.8)};
  options.find_hardest_start = !options.solution_only && random.draw_boolean(0.5);
  if (options.solution_only && random.draw_boolean(0.75)) options.method = SearchMethod::kBounded;
  if (random.draw_boolean(0.3)) options.max_positions = puzzle.result.reachable_positions;

  const std::uint64_t earlier_search_count = count_unsolved_limits();
  const std::uint64_t rejection_count = get_probe_counts()["engine.rejected_step"];
  LargeJob job(scenario, puzzle);
  job.submit_job(0, options);
  if (random.draw_boolean(0.5)) restart_members(job.cluster.simulator);
  std::string difference;
  const Job last_job = job.wait_for_job(0, [&](const Job& shown) {
    if (shown.progress) difference = find_wrong_solution_bound(puzzle, *shown.progress);
    return shown.has_ended() || !difference.empty();
  });
  if (!last_job.outcome) return {last_job.error, difference};
  if (get_probe_counts()["engine.rejected_step"] != rejection_count)
    return {"", "a replay has not reproduced the digests"};
  // Two exhaustive searches can surround the last bounded one, and the goal distances follow.
  const std::uint64_t search_count = count_unsolved_limits() - earlier_search_count + 4;
  const SearchStatistics& statistics = last_job.outcome->statistics;
  if (statistics.positions_expanded >
      search_count * (statistics.recoveries + 1) * puzzle.result.reachable_positions)
    return {"", "a position was expanded twice for one limit"};
  return {"", compare_bounded_outcome(last_job, puzzle)};
}

}  // namespace

RepresentationCheck check_random_bounded_search(std::uint64_t seed) {
  Random random(seed);
  return check_bounded_search(solve_puzzle("checked", draw_puzzle_with_goal(random)), seed, random);
}

RepresentationCheck check_bounded_search_with_rules(std::uint64_t seed) {
  Random random(seed);
  Puzzle puzzle;
  while (puzzle.goals.empty()) puzzle = generate_random_rule_puzzle(random.draw_bits() >> 32);
  return check_bounded_search(solve_puzzle("checked", puzzle), seed, random);
}

}  // namespace neroli::simulation
