#include "tests/simulation/representation_check.h"

#include <hwy/targets.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "base/errors.h"
#include "puzzle/position.h"
#include "puzzle/result_json.h"
#include "puzzle/rule_keys.h"
#include "search/matrices/matrix_choice.h"
#include "search/moves/position_space.h"
#include "testing/puzzle_generator/random_puzzle.h"
#include "testing/puzzle_generator/yard_puzzle.h"
#include "tests/simulation/large_job.h"

namespace neroli::simulation {

namespace {

std::string find_difference(const SearchOutcome& outcome, const SolvedPuzzle& expected,
                            bool has_faults) {
  if (outcome.result != expected.result) {
    return fmt::format("result={}, expected {}", encode_result(outcome.result).dump(),
                       encode_result(expected.result).dump());
  }
  if (outcome.hardest_start != expected.hardest_start) return "hardest_start differs";
  const SearchStatistics& statistics = outcome.statistics;
  const std::uint64_t expected_count =
      expected.result.reachable_positions * (expected.hardest_start ? 2 : 1);
  if ((has_faults || statistics.recoveries == 0) &&
      statistics.positions_expanded >= expected_count &&
      statistics.positions_expanded <= expected_count * (statistics.recoveries + 1)) {
    return "";
  }
  return fmt::format("recoveries={} and positions_expanded={} for {} positions and has_faults={}",
                     statistics.recoveries, statistics.positions_expanded, expected_count,
                     has_faults);
}

// The job must complete with a limit of exactly the positions up to the solution's depth.
std::string find_solution_only_difference(LargeJob& job, RepresentationKind kind,
                                          PuzzleResult expected) {
  std::span<const std::uint64_t> counts = expected.depth_histogram;
  if (expected.optimal_moves) counts = counts.first(*expected.optimal_moves + 1);
  const std::uint64_t position_count = std::reduce(counts.begin(), counts.end());
  expected.clear_counts();
  job.cluster.simulator.run_until([&] { return job.cluster.is_healthy(0); }, 1min);
  const auto run_job = [&](std::uint64_t max_positions) {
    job.submit_job(0, {.max_positions = max_positions,
                       .force = true,
                       .representation = kind,
                       .solution_only = true});
    return job.wait_for_end(0).outcome;
  };
  for (const std::uint64_t max_positions : {std::uint64_t{0}, position_count}) {
    const auto outcome = run_job(max_positions);
    if (!outcome || outcome->result != expected)
      return fmt::format("the result of solution_only differs with max_positions={}",
                         max_positions);
  }
  return position_count > 1 && run_job(position_count - 1)
             ? "solution_only has completed beyond max_positions"
             : "";
}

// Returns the first puzzle of `generate_puzzle` whose plan is small.
Puzzle draw_matrix_puzzle(std::uint64_t seed, Puzzle (*generate_puzzle)(std::uint64_t)) {
  for (;; seed += std::uint64_t{1} << 32) {
    Puzzle puzzle = generate_puzzle(seed);
    try {
      choose_matrix_plan(puzzle, {.node_count = 30'000, .move_count = 30'000});
    } catch (const RepresentationError&) {
      continue;
    }
    return puzzle;
  }
}

// Adds a thin wall to about one inner edge in 12, unless a start or goal placement spans it.
void add_thin_walls(Puzzle& puzzle, std::uint64_t seed) {
  const auto is_spanned = [&] {
    bool result = false;
    const auto test_placement = [&](std::size_t class_index, CellIndex anchor) {
      result |= find_spanned_wall(puzzle, puzzle.classes[class_index].shape, anchor).has_value();
    };
    for (const PieceView& view : list_pieces(puzzle))
      test_placement(view.class_index, view.piece->start_anchor);
    for (const Goal& goal : puzzle.goals) {
      for (const auto& [class_index, anchors] : goal.placements) {
        for (const CellIndex anchor : anchors) test_placement(class_index, anchor);
      }
    }
    return result;
  };
  std::mt19937_64 random(seed);
  puzzle.thin_walls.resize(puzzle.terrain.size());
  for (int row = 0; row + 1 < puzzle.row_count; ++row) {
    for (int column = 0; column + 1 < puzzle.column_count; ++column) {
      ThinWallSet& walls = puzzle.thin_walls[(row * puzzle.column_count) + column];
      if (random() % 6 != 0) continue;
      walls = random() % 2 == 0 ? kRightThinWall : kBottomThinWall;
      if (is_spanned()) walls = 0;
    }
  }
}

Puzzle generate_walled_yard_puzzle(std::uint64_t seed) {
  for (;; seed += std::uint64_t{1} << 32) {
    Puzzle puzzle = generate_weighted_puzzle(seed);
    add_thin_walls(puzzle, seed);
    if (std::ranges::max(puzzle.thin_walls) != 0 && create_weighted_space(puzzle) != nullptr)
      return puzzle;
  }
}

// The seed also selects the instruction set.
RepresentationCheck check_with_target(const Puzzle& puzzle, RepresentationKind kind,
                                      std::uint64_t seed) {
  const std::vector<std::int64_t> targets = hwy::SupportedAndGeneratedTargets();
  // 0 allows every target, including those that this file does not list.
  const std::size_t index = seed % (targets.size() + 2);
  hwy::SetSupportedTargetsForTest(index < targets.size() ? targets[index] : 0);
  RepresentationCheck check = check_representation(puzzle, kind, seed);
  hwy::SetSupportedTargetsForTest(0);
  return check;
}

}  // namespace

bool restart_members(Simulator& simulator) {
  constexpr int kRestartCount = 3;
  Random& random = simulator.get_random();
  const auto count_frames = [&] {
    return simulator.get_network().get_channel_traffic(Channel::kSearchData).message_count;
  };
  for (int count = 0; count < kRestartCount; ++count) {
    const std::uint64_t frame_count = count_frames() + draw_log_uniform(random, 4, 400);
    if (!simulator.run_until([&] { return count_frames() >= frame_count; }, 5s)) return count > 0;
    const NodeId node_id = random.draw_integer(0, simulator.get_node_count() - 1);
    simulator.crash_node(node_id);
    simulator.get_disk(node_id).restore_snapshot({});
    simulator.start_node(node_id);
  }
  return true;
}

RepresentationCheck check_representation(const Puzzle& puzzle, RepresentationKind kind,
                                         std::uint64_t seed) {
  const SolvedPuzzle expected = solve_puzzle("checked", puzzle);
  Scenario scenario = create_large_job_scenario(1 + (seed % 5), seed);
  scenario.options.max_thread_count = 2;
  scenario.tuning = draw_scenario(seed, scenario.options.node_count).tuning;
  scenario.tuning.bounded_search_depth.reset();
  scenario.tuning.min_probe_work = UINT32_MAX;
  LargeJob job(scenario, expected);
  // No lower bound of a representation may exceed the exact count.
  job.submit_job(0, {.max_positions = seed % 3 == 0 ? 0 : expected.result.reachable_positions,
                     .find_hardest_start = true,
                     .representation = kind});
  const std::uint64_t rejection_count = get_probe_counts()["engine.rejected_step"];
  const bool has_faults = seed % 2 == 1 && restart_members(job.cluster.simulator);
  const Job ended_job = job.wait_for_end(0);
  if (!ended_job.outcome) return {ended_job.error, ""};
  if (get_probe_counts()["engine.rejected_step"] != rejection_count)
    return {"", "a replay has not reproduced the digests"};
  return {"", find_difference(*ended_job.outcome, expected, has_faults) +
                  find_solution_only_difference(job, kind, expected.result)};
}

RepresentationCheck check_random_matrices(std::uint64_t seed) {
  return check_with_target(draw_matrix_puzzle(seed, &generate_random_puzzle),
                           RepresentationKind::kMatrices, seed);
}

RepresentationCheck check_representation_with_rules(std::uint64_t seed) {
  if (seed % 13 == 0)
    return check_with_target(generate_walled_yard_puzzle(seed), RepresentationKind::kAuto, seed);
  if (seed % 13 <= 6)
    return check_with_target(generate_random_rule_lot(seed), RepresentationKind::kLabels, seed);
  return check_with_target(draw_matrix_puzzle(seed, &generate_random_rule_puzzle),
                           RepresentationKind::kMatrices, seed);
}

Puzzle generate_weighted_puzzle(std::uint64_t seed) {
  return generate_yard_puzzle(
      seed, [](const Puzzle& puzzle) { return create_weighted_space(puzzle) != nullptr; });
}

Puzzle generate_wide_puzzle(std::uint64_t seed) {
  for (;; seed += std::uint64_t{1} << 32) {
    Puzzle puzzle =
        generate_random_puzzle(seed, seed % 4 == 0 ? BoardSize::kLarge : BoardSize::kMedium);
    if (create_position_space(puzzle)->get_key_word_count() > 1) return puzzle;
  }
}

}  // namespace neroli::simulation
