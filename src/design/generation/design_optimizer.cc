#include "design/generation/design_optimizer.h"

#include <algorithm>
#include <utility>

#include "design/analysis/puzzle_edit.h"
#include "puzzle/position.h"
#include "search/keys/key_array.h"

namespace neroli {
namespace {

// The fixed costs of a search, in searched positions.
constexpr std::uint64_t kWorkPerDesign = 1000;
constexpr std::uint64_t kWorkPerDepth = 50;
// A position takes this many times as long if pieces can move in groups.
constexpr std::uint64_t kGroupWorkFactor = 12;
// kWorkPerDesign applies to each such multiple of the number of cells times that of classes.
constexpr std::size_t kPlacementsPerDesign = 512;

// Returns a pseudorandom key of the search's depth, or an empty key if `is_eligible` rejects all.
// The choice does not depend on the order of the keys, which can differ between processors.
Key select_key(const LocalSearch& search, std::uint64_t salt,
               const std::function<bool(std::span<const KeyWord>)>& is_eligible) {
  const PositionSpace& space = search.get_space();
  const std::size_t word_count = space.get_key_word_count();
  Key selected_key;
  std::uint64_t greatest_hash = 0;
  search.visit_keys(kPreviousRole, [&](std::span<const KeyWord> keys) {
    for (; !keys.empty(); keys = keys.subspan(word_count)) {
      const auto key = keys.first(word_count);
      const std::uint64_t hash = (hash_key(key) ^ salt) * kHashMultiplier;
      if (hash < greatest_hash || !is_eligible(key)) continue;
      greatest_hash = hash;
      selected_key.assign(key.begin(), key.end());
    }
  });
  return selected_key;
}

}  // namespace

DesignOptimizer::DesignOptimizer(Puzzle design, PieceMutator mutator, std::uint64_t seed,
                                 LocalSearchLimits limits, GateRule gate_rule)
    : mutator_(std::move(mutator)),
      random_(seed),
      limits_(std::move(limits)),
      gate_rule_(gate_rule),
      current_(evaluate_design(std::move(design))) {}

bool DesignOptimizer::try_mutation(int selectivity) {
  // Each position of the component has other empty cells for a new piece.
  Puzzle puzzle = current_.starts.empty()
                      ? current_.puzzle
                      : apply_start(current_.starts[random_() % current_.starts.size()]);
  const std::vector<PieceClass> initial_classes = puzzle.classes;
  mutator_.mutate_pieces(puzzle, random_);
  work_count_ +=
      kWorkPerDesign * (1 + (puzzle.terrain.size() * puzzle.classes.size() / kPlacementsPerDesign));
  if (puzzle.classes == initial_classes) return false;
  Evaluation evaluation = evaluate_design(std::move(puzzle));
  if (evaluation.starts.empty() && !current_.starts.empty()) return false;
  const std::uint64_t old_count = get_move_count();
  const std::uint64_t new_count = evaluation.get_move_count();
  for (int count = 0; count < selectivity && old_count > 0 && new_count < old_count; ++count) {
    if (random_() % old_count >= new_count) return false;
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
  const std::uint64_t position_count = search.restart_from_goals();
  const std::uint64_t search_work_count =
      position_count * space->get_key_word_count() *
      (puzzle.can_carry || puzzle.metric == Metric::kPush ? kGroupWorkFactor : 1);
  work_count_ += search_work_count;
  const bool avoids_gates =
      gate_rule_ == GateRule::kKeepEmpty && std::ranges::count(puzzle.terrain, Terrain::kGate) > 0;
  const auto is_eligible = [&](std::span<const KeyWord> key) {
    return !avoids_gates || !covers_gate(puzzle, space->decode_key(key));
  };
  std::vector<Start> starts;
  MemoryReservation memory;
  // The vector doubles, and each key is an allocation.
  const std::size_t start_bytes =
      (3 * sizeof(Start)) + ((space->get_key_word_count() + 2) * sizeof(KeyWord));
  if (search.get_state() == LocalSearchState::kRunning) {
    while (search.complete_next_depth() &&
           limits_.memory_accountant.extend_reservation(memory, start_bytes, limits_.stop_token)) {
      Key key = select_key(search, random_(), is_eligible);
      if (!key.empty()) starts.push_back({search.get_depth(), std::move(key)});
    }
    // A search that a limit has ended lacks the hardest starts.
    if (search.get_state() != LocalSearchState::kComplete) {
      starts = std::vector<Start>();
      memory = {};
    }
    work_count_ += search_work_count + (kWorkPerDepth * search.get_depth());
  }
  return {std::move(puzzle), space, std::move(starts), position_count, std::move(memory)};
}

Puzzle DesignOptimizer::apply_start(const Start& start) const {
  return replace_start(current_.puzzle, current_.space->decode_key(start.key));
}

}  // namespace neroli
