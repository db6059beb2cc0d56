#pragma once

#include <cstdint>
#include <stop_token>
#include <variant>
#include <vector>

#include "design/generation/design_optimizer.h"

// An attempt is the unit of a pack's search: a few seconds of one core at most, and a pure function
// of its description. Any thread or node can therefore run or repeat it.
namespace neroli {

inline constexpr int kMinLotSize = 4;
inline constexpr int kMaxLotSize = 9;
inline constexpr std::uint64_t kMaxCardPositions = 8'000'000;
inline constexpr std::uint64_t kMaxTrayWorkCount = 60'000'000;
inline constexpr std::uint64_t kMaxAttemptBytes = std::uint64_t{64} << 20;

// Searches for one square parking lot without a removable vehicle. The target is A, in the exit
// row.
struct LotAttempt {
  LotRules rules;
  std::uint64_t seed = 0;
  std::uint64_t min_moves = 1;  // It accepts this few if `target_moves` takes long.
  std::uint64_t target_moves = 1;
};

// Searches for the hardest starts of components that have a subset of the pieces of `design`.
struct TrayAttempt {
  Puzzle design;
  std::uint64_t seed = 0;
  std::uint64_t max_positions = kMaxCardPositions;  // Of one component.
  std::uint64_t max_work_count = kMaxTrayWorkCount;
};

using CardAttempt = std::variant<LotAttempt, TrayAttempt>;
using Cards = std::vector<GeneratedPuzzle>;

// Throws InputError if no lot or no card can obey the argument.
void validate_lot_rules(const LotRules& rules);
void validate_design(const Puzzle& design);

// Returns the limits of a search of one card, within kMaxAttemptBytes.
LocalSearchLimits create_card_limits(std::uint64_t max_positions, std::stop_token stop_token);

// A stop request can leave fewer or easier cards. Precondition: the rules or the design are valid.
Cards run_attempt(const LotAttempt& attempt, const std::stop_token& stop_token);
Cards run_attempt(const TrayAttempt& attempt, const std::stop_token& stop_token);
Cards run_card_attempt(const CardAttempt& attempt, const std::stop_token& stop_token);

}  // namespace neroli
