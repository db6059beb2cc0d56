#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "design/generation/generator.h"

namespace neroli {

// Independent searches, each of which runs its attempts until one is successful.
struct AttemptRound {
  std::size_t search_count = 0;
  std::size_t attempts_per_search = 1;
  // `random` depends only on the pack's seed, `round_index` and the attempt's indices.
  std::function<CardAttempt(std::size_t search_index, std::mt19937_64& random)> create_attempt;
  // Calls come one at a time. It must return the same whenever a round calls it with equal cards.
  std::function<bool(const Cards&)> is_successful;
  std::size_t round_index = 0;
};

// Returns, for each search, the cards of its successful attempt with the least index, or none.
// Idle threads run later attempts ahead, which changes the result only after a stop request.
std::vector<Cards> run_attempt_round(const AttemptRound& round, const GeneratorOptions& options);

}  // namespace neroli
