#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "base/parallel.h"
#include "design/analysis/component_hasher.h"
#include "design/analysis/puzzle_edit.h"
#include "design/generation/generator.h"
#include "puzzle/position.h"

namespace neroli {
namespace {

// journal/generation.md has the measurements of these limits.
constexpr std::uint64_t kMaxCandidatePositions = 10'000;
constexpr std::uint64_t kMaxLotPositions = 2'000'000;
// After this work, an attempt accepts any move count in the range instead of its target.
constexpr std::uint64_t kTargetWorkCount = 20'000'000;
constexpr std::uint64_t kMaxAttemptWorkCount = 8 * kTargetWorkCount;

Puzzle create_random_lot(int board_size, std::mt19937_64& random) {
  Puzzle lot;
  lot.kind = PuzzleKind::kParking;
  lot.metric = Metric::kSlide;
  lot.row_count = lot.column_count = board_size;
  lot.terrain.resize(static_cast<std::size_t>(board_size) * board_size);
  const int exit_row = (board_size - 1) / 2;
  const auto exit_anchor = static_cast<CellIndex>(((exit_row + 1) * board_size) - 2);
  lot.classes.push_back(create_vehicle_class(lot, 2, /*is_horizontal=*/true));
  lot.classes[0].pieces.push_back({get_generated_label(0), exit_anchor});
  lot.goals.emplace_back().placements.push_back({0, {exit_anchor}});
  const PieceMutator mutator(lot);
  while (mutator.add_piece(lot, random)) {
  }
  return lot;
}

// Removes vehicles while that keeps optimal_moves. Returns false unless it has proven that no
// remaining vehicle is removable.
bool minimize_vehicles(GeneratedPuzzle& lot, const LocalSearchLimits& limits) {
  bool is_proven = false;
  for (Puzzle previous; previous != lot.puzzle;) {
    previous = lot.puzzle;
    is_proven = true;
    for (const PieceView& view : list_pieces(previous)) {
      std::optional<Puzzle> reduced = remove_piece(lot.puzzle, view.piece->label);
      if (!reduced) continue;
      LocalSearch search(create_position_space(*reduced), limits);
      if (find_goal_depth(search, lot.optimal_moves - 1)) continue;
      if (search.get_state() == LocalSearchState::kRunning) {
        lot.puzzle = std::move(*reduced);
      } else {
        is_proven = false;
      }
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

// Runs numbered attempts, each a pure function of its index, and accepts their lots in that order.
class LotGenerator {
 public:
  LotGenerator(int board_size, const GeneratorOptions& options)
      : board_size_(board_size), options_(options) {}

  std::vector<GeneratedPuzzle> generate_lots() && {
    const std::stop_callback forward_stop(options_.stop_token,
                                          [this] { stop_source_.request_stop(); });
    run_in_parallel(options_.thread_count, stop_source_, [this] {
      while (const std::optional<std::size_t> index = claim_attempt()) {
        record_attempt(*index, run_attempt(*index));
      }
    });
    // A stop leaves gaps in the order. The lots after a gap never complete the pack, because a
    // complete pack must not depend on timing.
    for (auto& [index, lot] : pending_outcomes_) {
      if (lot && lots_.size() + 1 < options_.puzzle_count) accept_lot(std::move(*lot));
    }
    std::ranges::stable_sort(lots_, {}, &GeneratedPuzzle::optimal_moves);
    return std::move(lots_);
  }

 private:
  // Each failure permits two more attempts: threads neither idle on a difficult range nor run
  // needless attempts on an easy one.
  std::optional<std::size_t> claim_attempt() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, stop_source_.get_token(), [this] {
      return started_count_ < options_.puzzle_count + (2 * failure_count_);
    });
    if (stop_source_.stop_requested()) return std::nullopt;
    return started_count_++;
  }

  // The first attempts cover the range evenly, the slowest first.
  [[nodiscard]] std::uint64_t choose_target(std::size_t index, std::mt19937_64& random) const {
    const std::uint64_t range_size = options_.max_moves - options_.min_moves + 1;
    if (index >= options_.puzzle_count) return options_.min_moves + (random() % range_size);
    return options_.max_moves - (((2 * index) + 1) * range_size / (2 * options_.puzzle_count));
  }

  [[nodiscard]] std::optional<GeneratedPuzzle> run_attempt(std::size_t index) const {
    std::seed_seq seeds{options_.seed, options_.seed >> 32, index};
    std::mt19937_64 random(seeds);
    const std::uint64_t target = choose_target(index, random);
    Puzzle initial_lot = create_random_lot(board_size_, random);
    DesignOptimizer optimizer(
        std::move(initial_lot), random(),
        {.max_positions = kMaxCandidatePositions, .stop_token = stop_source_.get_token()});
    GeneratedPuzzle best;
    while (
        best.optimal_moves < target && !stop_source_.stop_requested() &&
        optimizer.get_work_count() <
            (best.optimal_moves < options_.min_moves ? kMaxAttemptWorkCount : kTargetWorkCount)) {
      if (optimizer.try_mutation() && optimizer.get_move_count() > best.optimal_moves) {
        best = optimizer.select_start(target).value();
      }
    }
    const LocalSearchLimits limits{.max_positions = kMaxLotPositions,
                                   .stop_token = stop_source_.get_token()};
    if (best.optimal_moves < options_.min_moves || !minimize_vehicles(best, limits))
      return std::nullopt;
    const std::optional<std::uint64_t> component_id = hash_goal_positions(best.puzzle, limits);
    if (!component_id) return std::nullopt;
    best.component_id = *component_id;
    label_in_reading_order(best.puzzle);
    return best;
  }

  void record_attempt(std::size_t index, std::optional<GeneratedPuzzle> outcome) {
    const std::scoped_lock lock(mutex_);
    if (stop_source_.stop_requested()) return;  // The stop may have changed the outcome.
    if (!outcome) {
      ++failure_count_;
    } else if (reported_ids_.insert(outcome->component_id).second) {
      options_.on_puzzle(*outcome);
    }
    pending_outcomes_.emplace(index, std::move(outcome));
    while (lots_.size() < options_.puzzle_count && pending_outcomes_.contains(next_index_)) {
      std::optional<GeneratedPuzzle> lot =
          std::move(pending_outcomes_.extract(next_index_++).mapped());
      if (lot) accept_lot(std::move(*lot));
    }
    condition_.notify_all();
  }

  void accept_lot(GeneratedPuzzle lot) {
    if (!component_ids_.insert(lot.component_id).second) {
      ++failure_count_;
      return;
    }
    lots_.push_back(std::move(lot));
    if (lots_.size() == options_.puzzle_count) stop_source_.request_stop();
  }

  int board_size_;
  const GeneratorOptions& options_;
  std::stop_source stop_source_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any condition_;
  std::size_t started_count_ = 0;
  std::size_t failure_count_ = 0;
  std::size_t next_index_ = 0;  // The first attempt whose outcome has not been applied.
  std::map<std::size_t, std::optional<GeneratedPuzzle>> pending_outcomes_;
  std::set<std::uint64_t> reported_ids_;   // The components that on_puzzle has received.
  std::set<std::uint64_t> component_ids_;  // Those of lots_.
  std::vector<GeneratedPuzzle> lots_;
};

}  // namespace

std::vector<GeneratedPuzzle> generate_parking_lots(int board_size,
                                                   const GeneratorOptions& options) {
  return LotGenerator(board_size, options).generate_lots();
}

}  // namespace neroli
