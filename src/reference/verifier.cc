#include "reference/verifier.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "reference/move_generator.h"

namespace neroli {
namespace {

using Violations = std::vector<std::string>;

void check_histogram(const Puzzle& puzzle, const PuzzleResult& result, Violations& violations) {
  const std::vector<std::uint64_t>& histogram = result.depth_histogram;
  if (histogram.empty() || histogram[0] != 1) {
    violations.emplace_back("depth_histogram does not begin with 1");
  }
  if (const auto zero = std::ranges::find(histogram, 0U); zero != histogram.end()) {
    violations.push_back(fmt::format("depth_histogram[{}] is 0", zero - histogram.begin()));
  }
  __uint128_t sum = 0;
  for (const std::uint64_t count : histogram) sum += count;
  if (sum != result.reachable_positions) {
    violations.push_back(fmt::format("depth_histogram sums to {}, but reachable_positions is {}",
                                     sum, result.reachable_positions));
  }
  std::uint64_t neighbor_count = 0;
  reference::MoveGenerator(puzzle).visit_neighbors(get_start_position(puzzle),
                                                   [&](const Position&) { ++neighbor_count; });
  const std::uint64_t stated_count = histogram.size() > 1 ? histogram[1] : 0;
  if (stated_count != neighbor_count) {
    violations.push_back(fmt::format("depth_histogram[1] is {}, but the start has {} legal moves",
                                     stated_count, neighbor_count));
  }
}

void check_goal_fields(const Puzzle& puzzle, const PuzzleResult& result, Violations& violations) {
  if (result.solvable.has_value() == puzzle.goals.empty()) {
    violations.emplace_back("solvable must be null if and only if the puzzle has no goal");
  }
  const auto check_agreement = [&](bool is_present, std::string_view requirement) {
    if (is_present == result.solvable.value_or(false)) return;
    violations.push_back(fmt::format("{} if and only if solvable is true", requirement));
  };
  if (result.has_counts()) {
    check_agreement(result.goal_positions > 0, "goal_positions must be positive");
  }
  check_agreement(result.optimal_moves.has_value(), "optimal_moves must be an integer");
  check_agreement(result.solution.has_value(), "solution must be a list");
  if (!result.optimal_moves) {
    if (is_goal_position(puzzle, get_start_position(puzzle))) {
      violations.emplace_back("optimal_moves is null, but the start is a goal position");
    }
    return;
  }
  __uint128_t candidate_count = 0;
  for (std::uint64_t depth = *result.optimal_moves; depth < result.depth_histogram.size();
       ++depth) {
    candidate_count += result.depth_histogram[depth];
  }
  if (result.goal_positions > candidate_count) {
    violations.push_back(
        fmt::format("goal_positions is {}, but only {} positions have a depth of at least "
                    "optimal_moves={}",
                    result.goal_positions, candidate_count, *result.optimal_moves));
  }
}

void check_solution(const Puzzle& puzzle, const PuzzleResult& result, Violations& violations) {
  if (!result.solution) return;
  const std::vector<Move>& moves = *result.solution;
  if (result.optimal_moves && *result.optimal_moves != moves.size()) {
    violations.push_back(fmt::format("solution has {} moves, but optimal_moves is {}", moves.size(),
                                     *result.optimal_moves));
  }
  try {
    std::size_t move_count = 0;
    std::optional<std::size_t> goal_move_count;
    visit_move_positions(puzzle, moves, [&](const PieceAnchors& anchors) {
      if (!goal_move_count && is_goal_position(puzzle, anchors)) goal_move_count = move_count;
      ++move_count;
    });
    if (!goal_move_count) {
      violations.emplace_back("solution does not end at a goal position");
    } else if (*goal_move_count != moves.size()) {
      violations.push_back(fmt::format("solution reaches a goal position after {} of its {} moves",
                                       *goal_move_count, moves.size()));
    }
  } catch (const InputError& error) {
    violations.push_back(fmt::format("solution: {}", error.what()));
  }
}

}  // namespace

std::vector<std::string> verify_result(const Puzzle& puzzle, const PuzzleResult& result) {
  Violations violations;
  if (result.has_counts()) check_histogram(puzzle, result, violations);
  check_goal_fields(puzzle, result, violations);
  check_solution(puzzle, result, violations);
  return violations;
}

}  // namespace neroli
