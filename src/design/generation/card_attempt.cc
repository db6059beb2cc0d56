#include "design/generation/card_attempt.h"

#include <utility>

namespace neroli {

LocalSearchLimits create_card_limits(std::uint64_t max_positions, std::stop_token stop_token) {
  return {.max_positions = max_positions,
          .memory_accountant = MemoryAccountant(kMaxAttemptBytes),
          .stop_token = std::move(stop_token),
          .merge_threshold_bytes = kMaxAttemptBytes / 8};
}

Cards run_card_attempt(const CardAttempt& attempt, const std::stop_token& stop_token) {
  return std::visit([&](const auto& description) { return run_attempt(description, stop_token); },
                    attempt);
}

}  // namespace neroli
