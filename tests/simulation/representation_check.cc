#include "tests/simulation/representation_check.h"
#include <nlohmann/json.hpp>
#include "puzzle/result_json.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {

namespace {

std::string find_difference(const SearchOutcome& outcome, const SolvedPuzzle& expected) {
  if (outcome.result != expected.result) {
    return fmt::format("result={}, expected {}", encode_result(outcome.result).dump(),
                       encode_result(expected.result).dump());
  }
  if (outcome.hardest_start != expected.hardest_start) return "hardest_start differs";
  const SearchStatistics& statistics = outcome.statistics;
  const std::uint64_t expected_count =
      expected.result.reachable_positions * (expected.hardest_start ? 2 : 1);
  if (statistics.recoveries == 0 && statistics.positions_expanded == expected_count) return "";
  return fmt::format("recoveries={} and positions_expanded={}, expected 0 and {}",
                     statistics.recoveries, statistics.positions_expanded, expected_count);
}

}  // namespace

RepresentationCheck check_representation(const Puzzle& puzzle, RepresentationKind kind,
                                         std::uint64_t seed) {
  const SolvedPuzzle expected = solve_puzzle("checked", puzzle);
  Scenario scenario = create_large_job_scenario(1 + (seed % 5), seed);
  scenario.options.max_thread_count = 2;
  scenario.tuning = draw_scenario(seed, scenario.options.node_count).tuning;
  LargeJob job(scenario, expected);
  job.submit_job(0, {.find_hardest_start = true, .representation = kind});
  const Job ended_job = job.wait_for_end(0);
  return {ended_job.error, ended_job.outcome ? find_difference(*ended_job.outcome, expected) : ""};
}

}  // namespace neroli::simulation
