#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>

#include "base/errors.h"
#include "base/parallel.h"
#include "design/analysis/component_hasher.h"
#include "design/generation/generator.h"

namespace neroli {
namespace {

// A variant of a small design can have this many positions.
constexpr std::uint64_t kMinVariantPositionLimit = 100'000;
// Bounds the successors of the last depth, which the position limits do not count.
constexpr std::uint64_t kMaxVariantSearchBytes = std::uint64_t{1} << 30;

struct DesignFigures {
  std::uint64_t position_count = 0;
  std::optional<std::uint64_t> optimal_moves;
};

DesignFigures measure_design(const Puzzle& design, const std::stop_token& stop_token) {
  validate_design(design);
  LocalSearch search(create_position_space(design),
                     {.max_positions = kMaxMutatedPositions,
                      .memory_accountant = MemoryAccountant(kMaxVariantSearchBytes),
                      .stop_token = stop_token,
                      .merge_threshold_bytes = kCommandMergeThresholdBytes});
  const std::optional<std::uint64_t> optimal_moves = find_goal_depth(search, UINT64_MAX);
  while (search.complete_next_depth()) {
  }
  if (search.get_state() == LocalSearchState::kMemoryLimit && !stop_token.stop_requested()) {
    throw InputError(fmt::format("the search of the design exceeds its memory limit of {} MiB",
                                 kMaxVariantSearchBytes >> 20));
  }
  if (search.get_state() != LocalSearchState::kComplete && !stop_token.stop_requested()) {
    throw InputError(fmt::format(
        "the design has more than {} positions, which is too many to search its variants",
        kMaxMutatedPositions));
  }
  return {search.get_position_count(), optimal_moves};
}

// The longest variants so far, descending. Thread-safe.
class VariantRanking {
 public:
  VariantRanking(const GeneratorOptions& options, std::uint64_t min_moves)
      : options_(options), min_moves_(min_moves) {}

  [[nodiscard]] bool is_long_enough(std::uint64_t move_count) const {
    return move_count >= min_moves_;
  }

  void add_variant(GeneratedPuzzle variant) {
    const std::scoped_lock lock(mutex_);
    if (!is_long_enough(variant.optimal_moves) ||
        options_.excluded_component_ids.contains(variant.component_id) ||
        std::ranges::count(variants_, variant.component_id, &GeneratedPuzzle::component_id) > 0) {
      return;
    }
    options_.on_puzzle(variant);
    const auto next = std::ranges::upper_bound(variants_, variant.optimal_moves, std::greater(),
                                               &GeneratedPuzzle::optimal_moves);
    variants_.insert(next, std::move(variant));
    if (variants_.size() < options_.puzzle_count) return;
    variants_.resize(options_.puzzle_count);
    min_moves_ = variants_.back().optimal_moves + 1;
  }

  std::vector<GeneratedPuzzle> take_variants() && { return std::move(variants_); }

 private:
  const GeneratorOptions& options_;
  std::atomic<std::uint64_t> min_moves_;
  std::mutex mutex_;
  std::vector<GeneratedPuzzle> variants_;
};

}  // namespace

Cards generate_variants(const Puzzle& design, const GeneratorOptions& options) {
  const DesignFigures figures = measure_design(design, options.stop_token);
  VariantRanking ranking(options,
                         std::max(options.min_moves, figures.optimal_moves.value_or(0) + 1));
  std::stop_source stop_source;
  const std::stop_callback forward_stop(options.stop_token, [&] { stop_source.request_stop(); });
  const LocalSearchLimits limits{
      .max_positions =
          std::max(kMinVariantPositionLimit, kMaxVariantGrowth * figures.position_count),
      .memory_accountant = MemoryAccountant(kMaxVariantSearchBytes),
      .stop_token = stop_source.get_token(),
      .merge_threshold_bytes = kCommandMergeThresholdBytes};
  std::atomic<std::uint64_t> next_seed = std::mt19937_64(options.seed)();
  run_in_parallel(options.thread_count, stop_source, [&] {
    DesignOptimizer optimizer(design, PieceMutator(design), next_seed++, limits);
    for (bool is_new = true;
         !stop_source.stop_requested() && ranking.is_long_enough(options.max_moves);
         is_new = optimizer.try_mutation()) {
      if (!is_new || !ranking.is_long_enough(optimizer.get_move_count())) continue;
      std::optional<GeneratedPuzzle> variant = optimizer.select_start(options.max_moves);
      if (!variant) continue;
      if (const auto component_id = hash_goal_positions(variant->puzzle, limits)) {
        variant->component_id = *component_id;
        ranking.add_variant(std::move(*variant));
      }
    }
  });
  return std::move(ranking).take_variants();
}

}  // namespace neroli
