#include "design/generation/design_optimizer.h"

#include <algorithm>
#include <utility>

#include "design/analysis/puzzle_edit.h"
#include "search/keys/key_array.h"

namespace neroli {
namespace {

// The fixed costs of a search, in searched positions.
constexpr std::uint64_t kWorkPerDesign = 1000;
constexpr std::uint64_t kWorkPerDepth = 50;
// The probability of accepting a mutation falls by this factor for each move that it loses.
constexpr std::uint64_t kAcceptancePercent = 60;

// Returns a pseudorandom key of the search's depth, or an empty key if it has none.
// The choice does not depend on the order of the keys, which can differ between processors.
Key select_key(const LocalSearch& search, std::uint64_t salt) {
  const PositionSpace& space = search.get_space();
  const std::size_t word_count = space.get_key_word_count();
  const std::vector<KeyWord> keys = search.list_keys();
  std::span<const KeyWord> selected_key;
  std::uint64_t greatest_hash = 0;
  for (std::size_t offset = 0; offset < keys.size(); offset += word_count) {
    const auto key = std::span(keys).subspan(offset, word_count);
    const std::uint64_t hash = (hash_key(key) ^ salt) * kHashMultiplier;
    if (hash < greatest_hash) continue;
    greatest_hash = hash;
    selected_key = key;
  }
  return {selected_key.begin(), selected_key.end()};
}

}  // namespace

DesignOptimizer::DesignOptimizer(Puzzle design, std::uint64_t seed, LocalSearchLimits limits)
    : mutator_(design),
      random_(seed),
      limits_(std::move(limits)),
      current_(evaluate_design(std::move(design))) {}

bool DesignOptimizer::try_mutation() {
  // Each position of the component has other empty cells for a new piece.
  Puzzle puzzle = current_.starts.empty()
                      ? current_.puzzle
                      : apply_start(current_.starts[random_() % current_.starts.size()]);
  const std::vector<PieceClass> initial_classes = puzzle.classes;
  mutator_.mutate_pieces(puzzle, random_);
  work_count_ += kWorkPerDesign;
  if (puzzle.classes == initial_classes) return false;
  Evaluation evaluation = evaluate_design(std::move(puzzle));
  if (evaluation.starts.empty() && !current_.starts.empty()) return false;
  for (std::uint64_t count = evaluation.get_move_count(); count < get_move_count(); ++count) {
    if (random_() % 100 >= kAcceptancePercent) return false;
  }
  current_ = std::move(evaluation);
  return true;
}

std::optional<GeneratedPuzzle> DesignOptimizer::select_start(std::uint64_t max_moves) const {
  const auto end = std::ranges::upper_bound(current_.starts, max_moves, {}, &Start::move_count);
  if (end == current_.starts.begin()) return std::nullopt;
  return GeneratedPuzzle{apply_start(*std::prev(end)), std::prev(end)->move_count};
}

DesignOptimizer::Evaluation DesignOptimizer::evaluate_design(Puzzle puzzle) {
  const std::shared_ptr<const PositionSpace> space = create_position_space(puzzle);
  LocalSearch search(space, limits_);
  std::vector<KeyWord> goal_keys = collect_goal_keys(search);
  work_count_ += search.get_position_count();
  std::vector<Start> starts;
  if (search.get_state() == LocalSearchState::kComplete && !goal_keys.empty()) {
    search.restart_search(std::move(goal_keys));
    while (search.complete_next_depth()) {
      Key key = select_key(search, random_());
      if (!key.empty()) starts.push_back({search.get_depth(), std::move(key)});
    }
    // A search that a limit has ended lacks the hardest starts.
    if (search.get_state() != LocalSearchState::kComplete) starts.clear();
    work_count_ += search.get_position_count() + (kWorkPerDepth * search.get_depth());
  }
  return {std::move(puzzle), space, std::move(starts)};
}

Puzzle DesignOptimizer::apply_start(const Start& start) const {
  return replace_start(current_.puzzle, current_.space->decode_key(start.key));
}

}  // namespace neroli
