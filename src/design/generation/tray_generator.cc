#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "design/generation/attempt_round.h"

namespace neroli {
namespace {

constexpr std::size_t kTrayAttemptsPerRound = 32;
// Attempts take turns. A low limit visits more components, and a high one serves a roomy tray.
constexpr auto kPositionLimits =
    std::to_array<std::uint64_t>({kMaxCardPositions, 300'000, 50'000, 10'000});
// The easiest card aims at the hardest card's moves divided by this, or lower if move counts would
// repeat, but not below kMinTargetMoves or min_moves.
constexpr std::uint64_t kGradeRatio = 10;
constexpr std::uint64_t kMinTargetMoves = 3;

// The known components with their hardest starts, by move count and then in the order of discovery.
using ComponentPool = std::multimap<std::uint64_t, GeneratedPuzzle>;

// Returns `component` with its hardest start of at most `max_moves`.
std::optional<GeneratedPuzzle> select_card(const GeneratedPuzzle& component,
                                           std::uint64_t max_moves) {
  if (component.optimal_moves <= max_moves) return component;
  std::optional<GeneratedPuzzle> card =
      DesignOptimizer(component.puzzle, PieceMutator(component.puzzle), component.component_id,
                      create_card_limits(kMaxCardPositions, {}), GateRule::kKeepEmpty)
          .select_start(max_moves);
  if (card) card->component_id = component.component_id;
  return card;
}

// Removes the easiest component that has a start of `target` moves from `pool`, or else the hardest
// with at least `min_moves`, and returns its card.
std::optional<GeneratedPuzzle> take_card(ComponentPool& pool, std::uint64_t min_moves,
                                         std::uint64_t target) {
  for (auto entry = pool.lower_bound(target); entry != pool.end(); ++entry) {
    std::optional<GeneratedPuzzle> card = select_card(entry->second, target);
    // It has fewer moves if every start with `target` covers a gate.
    if (!card || card->optimal_moves < min_moves) continue;
    pool.erase(entry);
    return card;
  }
  const auto end = pool.lower_bound(target);
  if (end == pool.begin() || std::prev(end)->first < min_moves) return std::nullopt;
  return std::move(pool.extract(std::prev(end)).mapped());
}

// Hard components are scarce, so the missing cards share the range below the last of `cards`.
std::uint64_t choose_next_target(const Cards& cards, const GeneratorOptions& options) {
  const std::uint64_t last_moves = cards.back().optimal_moves;
  const std::uint64_t missing_count = options.puzzle_count - cards.size();
  const std::uint64_t graded_moves = std::min(cards.front().optimal_moves / kGradeRatio,
                                              last_moves - std::min(last_moves, missing_count));
  const std::uint64_t least_moves =
      std::min(last_moves, std::max({graded_moves, kMinTargetMoves, options.min_moves}));
  return last_moves - ((last_moves - least_moves + (missing_count / 2)) / missing_count);
}

// Returns the best pack of `pool`, descending by move count.
Cards select_pack(ComponentPool pool, const GeneratorOptions& options) {
  Cards cards;
  std::vector<std::uint64_t> targets = options.move_counts;
  std::ranges::sort(targets, std::greater());
  for (const std::uint64_t target : targets) {
    if (auto card = take_card(pool, target, target)) cards.push_back(std::move(*card));
  }
  for (std::uint64_t target = options.max_moves; targets.empty();) {
    std::optional<GeneratedPuzzle> card = take_card(pool, options.min_moves, target);
    // Only components whose easy starts cover a gate remain, or none.
    if (!card) card = take_card(pool, options.min_moves, options.max_moves);
    if (!card) break;
    cards.push_back(std::move(*card));
    if (cards.size() == options.puzzle_count) break;
    target = choose_next_target(cards, options);
  }
  return cards;
}

}  // namespace

Cards generate_tray_cards(const Puzzle& design, const GeneratorOptions& options) {
  validate_design(design);
  ComponentPool pool;
  std::set<std::uint64_t> known_ids = options.excluded_component_ids;
  std::set<std::uint64_t> reported_ids;
  std::uint64_t min_missing_moves = 0;  // A component with fewer moves is no progress.
  bool has_round_progress = false;
  AttemptRound round;
  round.search_count = kTrayAttemptsPerRound;
  round.create_attempt = [&](std::size_t search_index, std::mt19937_64& random) {
    return TrayAttempt{design, random(), kPositionLimits.at(search_index % kPositionLimits.size())};
  };
  round.is_successful = [&](const Cards& cards) {
    for (const GeneratedPuzzle& card : cards) {
      if (card.optimal_moves >= min_missing_moves && !known_ids.contains(card.component_id) &&
          reported_ids.insert(card.component_id).second) {
        options.on_puzzle(card);
        has_round_progress = true;
      }
    }
    if (has_round_progress) options.on_progress();
    return true;
  };
  Cards pack;
  for (; pack.size() < options.puzzle_count && !options.stop_token.stop_requested();
       ++round.round_index) {
    const std::multiset<std::uint64_t> missing_counts = list_missing_move_counts(pack, options);
    min_missing_moves = missing_counts.empty() ? options.min_moves : *missing_counts.begin();
    has_round_progress = false;
    for (Cards& cards : run_attempt_round(round, options)) {
      for (GeneratedPuzzle& card : cards) {
        if (known_ids.insert(card.component_id).second)
          pool.emplace(card.optimal_moves, std::move(card));
      }
    }
    pack = select_pack(pool, options);
  }
  std::ranges::stable_sort(pack, {}, &GeneratedPuzzle::optimal_moves);
  return pack;
}

}  // namespace neroli
