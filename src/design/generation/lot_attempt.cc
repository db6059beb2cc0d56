#include <fmt/core.h>

#include <map>
#include <utility>

#include "base/errors.h"
#include "design/analysis/component_hasher.h"
#include "design/analysis/puzzle_edit.h"
#include "design/generation/card_attempt.h"
#include "puzzle/position.h"
#include "puzzle/resolver.h"

namespace neroli {
namespace {

// journal/generation.md has the measurements of these limits.
constexpr std::uint64_t kMaxCandidatePositions = 10'000;
constexpr std::uint64_t kMaxLotPositions = 2'000'000;
// After this work, an attempt accepts min_moves instead of its target.
constexpr std::uint64_t kTargetWorkCount = 20'000'000;
constexpr std::uint64_t kMaxLotWorkCount = 4 * kTargetWorkCount;

// Returns a lot whose only vehicle is at the exit.
Puzzle create_empty_lot(int board_size) {
  std::string start;
  for (int row = 0; row < board_size; ++row) {
    start += std::string(board_size - 2, '.') + (row == (board_size - 1) / 2 ? "AA\n" : "..\n");
  }
  return resolve_puzzle({.kind = PuzzleKind::kParking, .start = start}).puzzle;
}

// Replaces lot.puzzle by `reduced` if that has no shorter solution. Returns false if the search
// exceeds `limits`.
bool try_reduction(GeneratedPuzzle& lot, Puzzle reduced, const LocalSearchLimits& limits) {
  LocalSearch search(create_position_space(reduced), limits);
  if (find_goal_depth(search, lot.optimal_moves - 1)) return true;
  if (search.get_state() != LocalSearchState::kRunning) return false;
  lot.puzzle = std::move(reduced);
  return true;
}

// Removes vehicles, and walls beyond `min_wall_count`, while that keeps optimal_moves. Returns
// false unless it has proven that no more are removable.
bool minimize_lot(GeneratedPuzzle& lot, std::size_t min_wall_count,
                  const LocalSearchLimits& limits) {
  bool is_proven = false;
  for (Puzzle previous; previous != lot.puzzle;) {
    previous = lot.puzzle;
    is_proven = true;
    for (const PieceView& view : list_pieces(previous)) {
      if (std::optional<Puzzle> reduced = remove_piece(lot.puzzle, view.piece->label))
        is_proven &= try_reduction(lot, std::move(*reduced), limits);
    }
    for (const CellIndex cell : list_walls(previous)) {
      if (list_walls(lot.puzzle).size() == min_wall_count) break;
      Puzzle reduced = lot.puzzle;
      set_terrain(reduced, cell, Terrain::kFloor);
      is_proven &= try_reduction(lot, std::move(reduced), limits);
    }
  }
  return is_proven;
}

void label_in_reading_order(Puzzle& lot) {
  std::map<CellIndex, Piece*> vehicles;
  for (std::size_t index = 0; index < lot.classes.size(); ++index) {
    if (count_goal_placements(lot, index) > 0) continue;
    for (Piece& piece : lot.classes[index].pieces) vehicles[piece.start_anchor] = &piece;
  }
  std::size_t label_index = 0;
  for (const auto& [anchor, piece] : vehicles) piece->label = get_generated_label(++label_index);
}

}  // namespace

void validate_lot_rules(const LotRules& rules) {
  if (rules.board_size < kMinLotSize || rules.board_size > kMaxLotSize) {
    throw InputError(fmt::format("--board-size {} is not from {} to {}", rules.board_size,
                                 kMinLotSize, kMaxLotSize));
  }
  const std::size_t max_wall_count = rules.board_size * (rules.board_size - 1U);
  if (rules.min_wall_count > rules.max_wall_count || rules.min_wall_count > max_wall_count) {
    throw InputError(fmt::format("--walls {}-{} is not an ascending range that begins at 0 to {}",
                                 rules.min_wall_count, rules.max_wall_count, max_wall_count));
  }
  if (rules.max_car_count == 0) throw InputError("--cars 0 leaves no car for the target");
}

Cards run_attempt(const LotAttempt& attempt, const std::stop_token& stop_token) {
  std::mt19937_64 random(attempt.seed);
  Puzzle lot = create_empty_lot(attempt.rules.board_size);
  const PieceMutator mutator(lot, attempt.rules);
  while (list_walls(lot).size() < attempt.rules.min_wall_count) mutator.add_wall(lot, random);
  while (mutator.add_piece(lot, random)) {
  }
  DesignOptimizer optimizer(std::move(lot), mutator, random(),
                            create_card_limits(kMaxCandidatePositions, stop_token));
  GeneratedPuzzle best;
  while (best.optimal_moves < attempt.target_moves && !stop_token.stop_requested() &&
         optimizer.get_work_count() <
             (best.optimal_moves < attempt.min_moves ? kMaxLotWorkCount : kTargetWorkCount)) {
    if (optimizer.try_mutation() && optimizer.get_move_count() > best.optimal_moves) {
      best = optimizer.select_start(attempt.target_moves).value();
    }
  }
  const LocalSearchLimits limits = create_card_limits(kMaxLotPositions, stop_token);
  if (best.optimal_moves < attempt.min_moves ||
      !minimize_lot(best, attempt.rules.min_wall_count, limits)) {
    return {};
  }
  const std::optional<std::uint64_t> component_id = hash_goal_positions(best.puzzle, limits);
  if (!component_id) return {};
  best.component_id = *component_id;
  label_in_reading_order(best.puzzle);
  return {std::move(best)};
}

}  // namespace neroli
