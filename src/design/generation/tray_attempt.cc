#include <array>
#include <map>
#include <set>
#include <utility>

#include "base/errors.h"
#include "design/analysis/component_hasher.h"
#include "design/analysis/puzzle_edit.h"
#include "design/generation/card_attempt.h"
#include "puzzle/position.h"

namespace neroli {
namespace {

// journal/generation.md has the measurements of these values.
constexpr int kMinWalkCount = 4;
constexpr int kMaxWalkCount = 8;
// A walk ends after this many mutations per cell and piece without a new card.
constexpr std::size_t kMaxFailedMutations = 10;
// A walk takes one of each at random. Loose trays are large and easy, so most walks avoid them.
constexpr auto kMaxAbsentCounts = std::to_array<std::size_t>({0, 0, 1, 1, 2, 3, kMaxPieceCount});
constexpr auto kSelectivities = std::to_array({1, 2, 3, 5});
// These bound the size of an attempt's result.
constexpr std::size_t kMaxCardsPerMoveCount = 3;
constexpr std::size_t kMaxCardsPerAttempt = 512;

// Runs several walks, and collects the components that they visit.
class TraySearch {
 public:
  TraySearch(const TrayAttempt& attempt, const std::stop_token& stop_token)
      : design_(attempt.design),
        max_work_count_(attempt.max_work_count),
        limits_(create_card_limits(attempt.max_positions, stop_token)),
        random_(attempt.seed) {}

  Cards find_cards() && {
    const std::optional<GeneratedPuzzle> solved_tray = solve_goal_pieces();
    for (int count = 0; count < kMaxWalkCount && has_capacity(0); ++count) run_walk(solved_tray);
    return std::move(cards_);
  }

 private:
  [[nodiscard]] bool has_capacity(std::uint64_t walk_work_count) const {
    return work_count_ + walk_work_count < max_work_count_ && cards_.size() < kMaxCardsPerAttempt &&
           !limits_.stop_token.stop_requested();
  }

  // Returns a goal position of only the pieces that the goals need.
  std::optional<GeneratedPuzzle> solve_goal_pieces() {
    Puzzle puzzle = design_;
    for (const PieceView& view : list_pieces(design_)) {
      if (count_goal_placements(design_, view.class_index) > 0) continue;
      puzzle = remove_piece(puzzle, view.piece->label).value_or(puzzle);
    }
    return DesignOptimizer(puzzle, PieceMutator(puzzle), random_(), limits_).select_start(0);
  }

  void run_walk(const std::optional<GeneratedPuzzle>& solved_tray) {
    const std::size_t piece_count = list_pieces(design_).size();
    const std::size_t max_absent_count = kMaxAbsentCounts.at(random_() % kMaxAbsentCounts.size());
    const int selectivity = kSelectivities.at(random_() % kSelectivities.size());
    const PieceMutator mutator = PieceMutator::create_for_subsets(
        design_, piece_count - std::min(piece_count, max_absent_count));
    Puzzle puzzle = design_;
    // Any filling of a solved tray is solvable, which the design itself need not be.
    if (solved_tray && random_() % 4 != 0) {
      puzzle = solved_tray->puzzle;
      while (mutator.add_piece(puzzle, random_)) {
      }
    }
    DesignOptimizer optimizer(std::move(puzzle), mutator, random_(), limits_, GateRule::kKeepEmpty);
    collect_component(optimizer);
    const std::size_t max_failure_count =
        kMaxFailedMutations * design_.terrain.size() * piece_count;
    for (std::size_t failure_count = 0;
         failure_count < max_failure_count &&
         optimizer.get_work_count() < max_work_count_ / kMinWalkCount &&
         has_capacity(optimizer.get_work_count());) {
      const std::size_t card_count = cards_.size();
      if (optimizer.try_mutation(selectivity)) collect_component(optimizer);
      failure_count = cards_.size() > card_count ? 0 : failure_count + 1;
    }
    work_count_ += optimizer.get_work_count();
  }

  void collect_component(const DesignOptimizer& optimizer) {
    const std::uint64_t move_count = optimizer.get_move_count();
    std::set<std::uint64_t>& known_counts = position_counts_[move_count];
    if (move_count == 0 || known_counts.size() == kMaxCardsPerMoveCount ||
        !known_counts.insert(optimizer.get_position_count()).second) {
      return;
    }
    GeneratedPuzzle card = optimizer.select_start(move_count).value();
    work_count_ += optimizer.get_position_count();
    if (const auto component_id = hash_goal_positions(card.puzzle, limits_)) {
      card.component_id = *component_id;
      cards_.push_back(std::move(card));
    }
  }

  const Puzzle& design_;
  std::uint64_t max_work_count_;
  LocalSearchLimits limits_;
  std::mt19937_64 random_;
  std::uint64_t work_count_ = 0;
  Cards cards_;
  // By move count. Walks revisit the same components often, and their sizes spare most hashes.
  std::map<std::uint64_t, std::set<std::uint64_t>> position_counts_;
};

}  // namespace

void validate_design(const Puzzle& design) {
  if (design.goals.empty()) throw InputError("the design has no goal, so it has no move count");
}

Cards run_attempt(const TrayAttempt& attempt, const std::stop_token& stop_token) {
  return TraySearch(attempt, stop_token).find_cards();
}

}  // namespace neroli
