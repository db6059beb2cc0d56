#include "design/analysis/piece_removal.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "design/analysis/puzzle_edit.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "search/keys/key_set.h"
#include "search/keys/key_sorter.h"

namespace neroli {
namespace {

// One piece must not use up the positions of all others.
constexpr std::uint64_t kMinTestedPieceCount = 4;

// Returns the positions of `solution` without the moves of `label`, or none unless that solves
// `reduced_puzzle`.
std::vector<PieceAnchors> replay_remaining_moves(const Puzzle& reduced_puzzle,
                                                 std::vector<Move> solution,
                                                 const std::string& label) {
  std::erase_if(solution, [&](const Move& move) { return move.piece == label; });
  try {
    std::vector<PieceAnchors> path = replay_moves(reduced_puzzle, solution);
    if (!is_goal_position(reduced_puzzle, path.back())) path.clear();
    return path;
  } catch (const InputError&) {
    return {};
  }
}

// Returns the ascending keys of the positions nearest to `path`, as far as the limits allow.
std::vector<KeyWord> list_nearby_keys(const Puzzle& puzzle, std::vector<PieceAnchors> path,
                                      LocalSearch& search) {
  const PositionSpace& space = search.get_space();
  std::vector<KeyWord> keys;
  for (PieceAnchors& anchors : path) {
    auto first = anchors.begin();
    for (const PieceClass& piece_class : puzzle.classes) {
      std::sort(first, first + std::ssize(piece_class.pieces));
      first += std::ssize(piece_class.pieces);
    }
    std::ranges::copy(space.encode_position(anchors), std::back_inserter(keys));
  }
  search.restart_search(std::exchange(keys, {}));
  while (search.complete_next_depth())
    std::ranges::copy(search.list_keys(), std::back_inserter(keys));
  keys.resize(sort_unique_keys(keys, space.get_key_word_count()).size());
  return keys;
}

// Returns true if a solution of fewer than `move_count` moves stays among the ascending `keys`.
bool has_shorter_solution(const PositionSpace& space, std::span<const KeyWord> keys,
                          std::uint64_t move_count) {
  const std::size_t word_count = space.get_key_word_count();
  const std::unique_ptr<MoveGenerator> generator = space.create_move_generator();
  std::vector<bool> is_visited(keys.size() / word_count);
  std::vector<KeyWord> next_keys = space.get_start_key();
  const auto add_successors = [&](std::span<const KeyWord> successors) {
    for (; !successors.empty(); successors = successors.subspan(word_count)) {
      const std::optional<std::size_t> index = find_key_index(keys, successors.first(word_count));
      if (!index || is_visited[*index]) continue;
      is_visited[*index] = true;
      std::ranges::copy(successors.first(word_count), std::back_inserter(next_keys));
    }
  };
  const std::size_t batch_size = generator->get_max_batch_size() * word_count;
  generator->set_successor_sink(batch_size, add_successors);
  for (std::uint64_t depth = 0; depth < move_count; ++depth) {
    const std::vector<KeyWord> parents = std::exchange(next_keys, {});
    for (std::size_t offset = 0; offset < parents.size(); offset += batch_size) {
      const MoveGenerator::Expansion expansion = generator->expand_keys(
          std::span(parents).subspan(offset, std::min(batch_size, parents.size() - offset)));
      if (!expansion.goal_keys.empty()) return true;
      add_successors(expansion.successors);
    }
  }
  return false;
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
    const std::vector<PieceAnchors> path =
        result.solution ? replay_remaining_moves(*reduced_puzzle, *result.solution, label)
                        : std::vector<PieceAnchors>();
    const bool keeps_solution = !path.empty();
    if (keeps_solution && path.size() - 1 != result.optimal_moves) continue;
    std::optional<bool> is_removable;
    if (position_budget > 0) {
      LocalSearch search(create_position_space(*reduced_puzzle), limits);
      is_removable = has_optimal_moves(search, result.optimal_moves, keeps_solution);
      position_budget -= std::min(position_budget, search.get_position_count());
      // The cells of a removed piece mostly allow a shortcut near the known solution.
      if (!is_removable && keeps_solution &&
          has_shorter_solution(search.get_space(), list_nearby_keys(*reduced_puzzle, path, search),
                               path.size() - 1))
        continue;
    }
    if (!is_removable) removals.untested_pieces.push_back({label, keeps_solution});
    if (is_removable == true) removals.removable_labels.push_back(label);
  }
  return removals;
}

}  // namespace neroli
