// Runs a range of seeds of the whole-cluster simulation. See docs/testing.md.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <tuple>

#include "base/probe.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "tests/simulation/aimed_faults.h"
#include "tests/simulation/bounded_search_check.h"
#include "tests/simulation/combined_faults.h"
#include "tests/simulation/diverged_attempts.h"
#include "tests/simulation/representation_check.h"
#include "tests/simulation/seed_run.h"
#include "tests/simulation/stop_check.h"
#include "tests/support/run_main.h"

namespace neroli::simulation {
namespace {

// About one lot in 700 exceeds a limit of docs/lane-labels.md.
RepresentationCheck accept_label_limits(const RepresentationCheck& check, std::uint64_t seed) {
  if (!check.error.starts_with("representation=labels allows")) return check;
  fmt::print("seed={} refused: {}\n", seed, check.error);
  return {};
}

RepresentationCheck check_random_lot(std::uint64_t seed) {
  return accept_label_limits(
      check_representation(generate_random_lot(seed), RepresentationKind::kLabels, seed), seed);
}

RepresentationCheck check_random_yards(std::uint64_t seed) {
  return check_representation(generate_weighted_puzzle(seed), RepresentationKind::kAuto, seed);
}

RepresentationCheck check_random_wide_keys(std::uint64_t seed) {
  return check_representation(generate_wide_puzzle(seed), RepresentationKind::kPositions, seed);
}

RepresentationCheck check_random_rules(std::uint64_t seed) {
  if (seed % 5 < 3) return accept_label_limits(check_representation_with_rules(seed), seed);
  if (seed % 3 != 0) return check_bounded_search_with_rules(seed);
  return check_representation(generate_random_rule_puzzle(seed), RepresentationKind::kAuto, seed);
}

RepresentationCheck check_random_divergence(std::uint64_t seed) {
  return check_divergence(draw_divergence(seed));
}

void print_probe_counts() {
  for (const auto& [name, count] : get_probe_counts()) fmt::print("probe {} {}\n", name, count);
}

// Prints the failures, and returns their number.
std::size_t count_failures(RepresentationCheck (*run_check)(std::uint64_t),
                           std::uint64_t first_seed, std::uint64_t seed_count) {
  std::size_t failure_count = 0;
  for (std::uint64_t seed = first_seed; seed - first_seed < seed_count; ++seed) {
    const RepresentationCheck check = run_check(seed);
    if (check.error.empty() && check.difference.empty()) continue;
    fmt::print("seed={} FAILED {}{}\n", seed, check.error, check.difference);
    std::fflush(stdout);
    ++failure_count;
  }
  fmt::print("puzzles={} failures={}\n", seed_count, failure_count);
  print_probe_counts();
  return failure_count;
}

int run_program(int argument_count, char** arguments) {
  std::uint32_t first_seed = 1;
  std::uint32_t seed_count = 1;
  std::optional<std::size_t> node_count;
  bool is_logged = false;
  bool stops_at_failure = false;
  RepresentationCheck (*run_check)(std::uint64_t) = nullptr;
  CLI::App app("Simulates a cluster under faults, and prints one line per seed and per probe.");
  app.add_option("first_seed", first_seed, "The first seed")->required();
  app.add_option("seed_count", seed_count, "The number of consecutive seeds");
  app.add_option("--nodes", node_count, "Replaces the drawn node count")
      ->check(CLI::Range(1, 1000));
  app.add_flag("--log", is_logged, "Prints the scenario and the log of all nodes");
  app.add_flag("--stop-at-failure", stops_at_failure, "Runs no seed after one that fails");
  for (const auto& [flag, check, subject] :
       {std::tuple("--lots", &check_random_lot, "lane labels"),
        std::tuple("--matrices", &check_random_matrices, "bit matrices"),
        std::tuple("--aimed", &check_aimed_faults, "matrices with faults near cuts and seeds"),
        std::tuple("--stops", &check_planned_stops, "searches whose machines get SIGTERM"),
        std::tuple("--combined", &check_combined_faults, "searches under overlapping faults"),
        std::tuple("--resized", &check_resize_with_faults, "the same searches during a resize"),
        std::tuple("--yards", &check_random_yards, "weighted positions"),
        std::tuple("--bounded", &check_random_bounded_search, "bounded searches"),
        std::tuple("--rules", &check_random_rules, "thin walls, stops and groups"),
        std::tuple("--wide", &check_random_wide_keys, "keys of several words")}) {
    app.add_flag_callback(
        flag, [&run_check, check] { run_check = check; },
        fmt::format("Compares {} with the reference on random puzzles instead", subject));
  }
  app.add_flag_callback(
      "--diverged", [&run_check] { run_check = &check_random_divergence; },
      "Lets both sides of a partition search, with unequal representations, instead");
  CLI11_PARSE(app, argument_count, arguments);
  if (run_check != nullptr) return count_failures(run_check, first_seed, seed_count) == 0 ? 0 : 1;

  bool has_failed = false;
  for (std::uint64_t seed = first_seed; seed - first_seed < seed_count; ++seed) {
    const Scenario scenario = draw_scenario(seed, node_count);
    if (is_logged) fmt::print(stderr, "{}\n", format_scenario(scenario));
    const SeedReport report = run_scenario(scenario, is_logged);
    has_failed |= !report.violation.empty();
    fmt::print("seed={} nodes={} jobs={} faults={} events={} seconds={} {}\n", seed,
               scenario.options.node_count, report.job_count, report.fault_count,
               report.event_count, report.simulated_time / 1s,
               report.violation.empty() ? "ok" : "FAILED " + report.violation);
    std::fflush(stdout);
    if (has_failed && stops_at_failure) break;
  }
  print_probe_counts();
  return has_failed ? 1 : 0;
}

}  // namespace
}  // namespace neroli::simulation

int main(int argument_count, char** arguments) {
  return neroli::run_main(neroli::simulation::run_program, argument_count, arguments);
}
