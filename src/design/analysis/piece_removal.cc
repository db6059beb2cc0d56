#include "design/analysis/piece_removal.h"

#include <algorithm>
#include <optional>

#include "base/errors.h"
#include "design/analysis/puzzle_edit.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "search/moves/pair_reachability.h"

namespace neroli {
namespace {

// One piece must not use up the positions of all others.
constexpr std::uint64_t kMinTestedPieceCount = 4;

// Returns the length of `solution` without the moves of `label`, if that solves `reduced_puzzle`.
std::optional<std::uint64_t> count_remaining_moves(const Puzzle& reduced_puzzle,
                                                   std::vector<Move> solution,
                                                   const std::string& label) {
  std::erase_if(solution, [&](const Move& move) { return move.piece == label; });
  try {
    if (is_goal_position(reduced_puzzle, replay_moves(reduced_puzzle, solution).back()))
      return solution.size();
    return std::nullopt;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

// Returns true only if each goal places a piece on anchors that its class provably cannot reach.
bool is_goal_excluded_by_anchors(const Puzzle& puzzle) {
  const RuleTable rules(puzzle);
  std::optional<std::vector<BoardMask>> piece_anchors = find_anchors_by_fact_pairs(puzzle, rules);
  if (!piece_anchors) piece_anchors = find_reachable_anchors(puzzle, rules);
  std::vector<BoardMask> class_anchors(puzzle.classes.size());
  for (std::size_t piece_index = 0; const PieceView& view : list_pieces(puzzle))
    class_anchors[view.class_index] |= (*piece_anchors)[piece_index++];
  const auto is_reachable = [&](const GoalPlacement& placement) {
    return std::ranges::any_of(placement.anchors, [&](CellIndex anchor) {
      return class_anchors[placement.class_index].test(anchor);
    });
  };
  return std::ranges::none_of(puzzle.goals, [&](const Goal& goal) {
    return std::ranges::all_of(goal.placements, is_reachable);
  });
}

// Returns std::nullopt if `search` exceeds its limits first.
std::optional<bool> has_optimal_moves(LocalSearch& search,
                                      std::optional<std::uint64_t> optimal_moves,
                                      bool has_solution) {
  if (has_solution && optimal_moves == 0U) return true;
  const std::optional<std::uint64_t> goal_depth =
      find_goal_depth(search, optimal_moves.value_or(UINT64_MAX) - (has_solution ? 1 : 0));
  if (goal_depth || search.get_state() == LocalSearchState::kComplete)
    return goal_depth == optimal_moves;
  if (search.get_state() != LocalSearchState::kRunning) return std::nullopt;
  return has_solution;
}

}  // namespace

PieceRemovals test_small_removals(const Puzzle& puzzle, const PuzzleResult& result,
                                  LocalSearchLimits limits) {
  PieceRemovals removals;
  if (puzzle.goals.empty()) return removals;
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  // Without the only piece, the start satisfies every goal that places no piece.
  if (pieces.size() == 1 && count_goal_placements(puzzle, 0) == 0 && result.optimal_moves == 0U)
    removals.removable_labels.push_back(pieces.front().piece->label);
  std::uint64_t position_budget = limits.max_positions;
  limits.max_positions /= kMinTestedPieceCount;
  for (const PieceView& view : pieces) {
    if (limits.stop_token.stop_requested()) throw TaskStoppedError();
    const std::string& label = view.piece->label;
    const std::optional<Puzzle> reduced_puzzle = remove_piece(puzzle, label);
    if (!reduced_puzzle) continue;
    const std::optional<std::uint64_t> move_count =
        result.solution ? count_remaining_moves(*reduced_puzzle, *result.solution, label)
                        : std::nullopt;
    if (move_count && move_count != result.optimal_moves) continue;
    std::optional<bool> is_removable;
    if (position_budget > 0) {
      LocalSearch search(create_position_space(*reduced_puzzle), limits);
      is_removable = has_optimal_moves(search, result.optimal_moves, move_count.has_value());
      // A search that has exceeded a limit can have expanded only a few of its positions.
      position_budget -= std::min(
          position_budget, is_removable ? search.get_position_count() : limits.max_positions);
    }
    if (!is_removable && !result.optimal_moves && is_goal_excluded_by_anchors(*reduced_puzzle))
      is_removable = true;
    if (!is_removable) removals.untested_pieces.push_back({label, move_count.has_value()});
    if (is_removable == true) removals.removable_labels.push_back(label);
  }
  return removals;
}

}  // namespace neroli
