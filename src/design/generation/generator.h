#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <set>
#include <stop_token>
#include <vector>

#include "design/generation/card_attempt.h"
#include "puzzle/definition.h"

namespace neroli {

// Returns run_card_attempt(attempt, stop_token). Concurrent calls have distinct thread indices.
using AttemptRunner = std::function<Cards(std::size_t thread_index, const CardAttempt& attempt,
                                          const std::stop_token& stop_token)>;

struct GeneratorOptions {
  std::size_t puzzle_count = 1;
  std::uint64_t min_moves = 1;
  std::uint64_t max_moves = std::numeric_limits<std::uint32_t>::max();
  bool requires_max_moves = false;  // If false, a pack can end wherever its first attempts do.
  // If not empty, it has puzzle_count elements and replaces the range. Only for packs.
  std::vector<std::uint64_t> move_counts{};
  std::set<std::uint64_t> excluded_component_ids{};
  std::uint64_t seed = 0;
  std::size_t thread_count = 1;
  AttemptRunner run_attempt = [](std::size_t /*thread_index*/, const CardAttempt& attempt,
                                 const std::stop_token& stop_token) {
    return run_card_attempt(attempt, stop_token);
  };
  // After a stop request, a generator returns the puzzles that it has.
  std::stop_token stop_token = {};
  // Receives each new candidate for the result. Calls come from any thread, one at a time.
  std::function<void(const GeneratedPuzzle&)> on_puzzle = [](const GeneratedPuzzle&) {};
  // Called likewise after each attempt of a round that has found a candidate. The pack depends on
  // the rest of that round, so a timeout for lack of progress must not end it.
  std::function<void()> on_progress = [] {};
};

// Both return a pack, ascending by move count and spread over the range. Each card has its own
// component. Without a stop request, the pack is complete, and depends neither on thread_count nor
// on timing. They throw like the validation of their first argument.
Cards generate_parking_lots(const LotRules& rules, const GeneratorOptions& options);
Cards generate_tray_cards(const Puzzle& design, const GeneratorOptions& options);

// Returns by how many moves a card can miss its target: each card's share of the range.
inline std::uint64_t get_move_tolerance(const GeneratorOptions& options) {
  return 1 + ((options.max_moves - options.min_moves) / options.puzzle_count);
}

// Returns the elements of options.move_counts that have no card.
inline std::multiset<std::uint64_t> list_missing_move_counts(const Cards& cards,
                                                             const GeneratorOptions& options) {
  std::multiset<std::uint64_t> counts(options.move_counts.begin(), options.move_counts.end());
  for (const GeneratedPuzzle& card : cards) counts.extract(card.optimal_moves);
  return counts;
}

inline constexpr std::uint64_t kMaxMutatedPositions = 20'000'000;
// A variant can have this many times the design's positions.
inline constexpr std::uint64_t kMaxVariantGrowth = 4;
inline constexpr std::uint64_t kMaxVariantPositions = kMaxVariantGrowth * kMaxMutatedPositions;

// Mutates `design` until a stop is requested. Returns the longest variants, descending. Each has
// its own component and more moves than `design`. Throws InputError if `design` has no goal, or
// more than kMaxMutatedPositions positions.
Cards generate_variants(const Puzzle& design, const GeneratorOptions& options);

// Returns the native form of a variant of the design that `definition` describes.
PuzzleDefinition define_variant(PuzzleDefinition definition, const Puzzle& variant);

}  // namespace neroli
