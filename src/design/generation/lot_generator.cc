#include <algorithm>
#include <span>
#include <utility>

#include "design/generation/attempt_round.h"

namespace neroli {
namespace {

// A round after the first has about this many attempts, of which it skips the needless ones. That
// occupies a cluster even if only one card is missing.
constexpr std::size_t kAttemptsPerRound = 4096;
constexpr std::size_t kAttemptsPerReplacement = 8;

// Returns the move count that each card aims at, the slowest first.
std::vector<std::uint64_t> list_targets(const GeneratorOptions& options) {
  std::vector<std::uint64_t> targets = options.move_counts;
  const std::uint64_t range_size = options.max_moves - options.min_moves + 1;
  for (std::size_t index = targets.size(); index < options.puzzle_count; ++index) {
    targets.push_back(options.max_moves -
                      (((2 * index) + 1) * range_size / (2 * options.puzzle_count)));
  }
  std::ranges::sort(targets, std::greater());
  return targets;
}

// Replaces each of the descending `lots` that misses its target, if a few longer attempts reach it.
// If they fail for the hardest target, the range is too high, and the others stay too.
void replace_easy_lots(Cards& lots, const LotRules& rules, std::set<std::uint64_t> used_ids,
                       std::size_t round_index, const GeneratorOptions& options) {
  const std::vector<std::uint64_t> targets = list_targets(options);
  const std::uint64_t margin = get_move_tolerance(options) / 2;
  const auto replace_lots = [&](std::span<const std::size_t> indices) {
    const AttemptRound round{.search_count = indices.size(),
                             .attempts_per_search = kAttemptsPerReplacement,
                             .create_attempt =
                                 [&](std::size_t search_index, std::mt19937_64& random) {
                                   const std::uint64_t target = targets[indices[search_index]];
                                   return LotAttempt{rules, random(), target - margin, target};
                                 },
                             .is_successful =
                                 [&](const Cards& cards) {
                                   options.on_progress();
                                   return !cards.empty() &&
                                          !used_ids.contains(cards[0].component_id);
                                 },
                             .round_index = round_index++};
    std::vector<Cards> results = run_attempt_round(round, options);
    bool has_replaced = false;
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (results[index].empty() || !used_ids.insert(results[index][0].component_id).second)
        continue;
      lots[indices[index]] = std::move(results[index][0]);
      has_replaced = true;
    }
    return has_replaced;
  };
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < lots.size(); ++index) {
    if (lots[index].optimal_moves + margin < targets[index]) indices.push_back(index);
  }
  if (!indices.empty() && replace_lots(std::span(indices).first(1)))
    replace_lots(std::span(indices).subspan(1));
}

}  // namespace

Cards generate_parking_lots(const LotRules& rules, const GeneratorOptions& options) {
  validate_lot_rules(rules);
  Cards lots;
  std::vector<std::uint64_t> targets = list_targets(options);  // Of the missing cards.
  std::set<std::uint64_t> used_ids = options.excluded_component_ids;
  std::set<std::uint64_t> reported_ids = used_ids;
  AttemptRound round;
  round.create_attempt = [&](std::size_t search_index, std::mt19937_64& random) {
    std::uint64_t target = targets[search_index];
    if (!options.move_counts.empty()) return LotAttempt{rules, random(), target, target};
    // A small board may have too few lots of the card's own move count.
    if (round.round_index > 0 && random() % 4 == 0)
      target = options.min_moves + (random() % (options.max_moves - options.min_moves + 1));
    return LotAttempt{rules, random(), options.min_moves, target};
  };
  round.is_successful = [&](const Cards& cards) {
    if (cards.empty() || used_ids.contains(cards[0].component_id)) return false;
    if (reported_ids.insert(cards[0].component_id).second) options.on_puzzle(cards[0]);
    return true;
  };
  for (; !targets.empty() && !options.stop_token.stop_requested(); ++round.round_index) {
    round.search_count = targets.size();
    if (round.round_index > 0) round.attempts_per_search = 1 + (kAttemptsPerRound / targets.size());
    std::vector<Cards> results = run_attempt_round(round, options);
    // A stop can have interrupted an earlier attempt, and a complete pack must not depend on that.
    const std::size_t max_count =
        options.puzzle_count - (options.stop_token.stop_requested() ? 1 : 0);
    std::vector<std::uint64_t> missing_targets;
    for (std::size_t index = 0; index < results.size(); ++index) {
      Cards& cards = results[index];
      if (!cards.empty() && lots.size() < max_count &&
          used_ids.insert(cards[0].component_id).second) {
        lots.push_back(std::move(cards[0]));
      } else {
        missing_targets.push_back(targets[index]);
      }
    }
    targets = std::move(missing_targets);
  }
  if (options.requires_max_moves && targets.empty()) {
    std::ranges::stable_sort(lots, std::greater(), &GeneratedPuzzle::optimal_moves);
    replace_easy_lots(lots, rules, std::move(used_ids), round.round_index, options);
  }
  std::ranges::stable_sort(lots, {}, &GeneratedPuzzle::optimal_moves);
  return lots;
}

}  // namespace neroli
