#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/environment.h"

namespace neroli {

// The recent speed of one of a member's workers, including the time that it loses to other
// processes and to slow links.
class SpeedEstimate {
 public:
  void add_round(std::uint64_t load, Duration busy_time) {
    // The fixed costs of a small round would make a member with little work look slow.
    constexpr std::uint64_t kMinLoad = 100'000;
    if (load == 0) return;
    const double cost = static_cast<double>(busy_time.count()) / static_cast<double>(load);
    // Such a round still shows a speedup, so that a member can regain the work that it lost.
    if (load < kMinLoad && cost >= cost_) return;
    constexpr double kRoundWeight = 0.12;
    // The bound keeps one pause from taking all of a member's work.
    cost_ = cost_ == 0 ? cost : cost_ + (std::min(cost, 3 * cost_) - cost_) * kRoundWeight;
  }

  // Returns the load per 10 microseconds, or 0 before the first measurement.
  [[nodiscard]] std::uint32_t get_speed() const {
    return cost_ == 0 ? 0 : 1 + static_cast<std::uint32_t>(std::min(10'000 / cost_, 1e7));
  }

 private:
  double cost_ = 0;  // Nanoseconds per unit of load.
};

}  // namespace neroli
