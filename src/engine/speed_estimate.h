#pragma once

#include <chrono>
#include <cstdint>

#include "runtime/environment.h"

namespace neroli {

// A member's recent speed, including the time that it loses to other processes and to slow links.
class SpeedEstimate {
 public:
  void add_round(std::uint64_t load, Duration busy_time) {
    // The fixed costs of a small round would make a member with little work look slow.
    constexpr std::uint64_t kMinLoad = 100'000;
    constexpr double kDecay = 0.9;
    if (load < kMinLoad) return;
    load_ = load_ * kDecay + static_cast<double>(load);
    milliseconds_ =
        milliseconds_ * kDecay + std::chrono::duration<double, std::milli>(busy_time).count();
  }

  // Returns the load per 10 microseconds, or 0 until there are enough measurements.
  [[nodiscard]] std::uint32_t get_capacity() const {
    constexpr double kMinMilliseconds = 30;
    if (milliseconds_ < kMinMilliseconds) return 0;
    return 1 + static_cast<std::uint32_t>(load_ / milliseconds_ / 100);
  }

 private:
  double load_ = 0;
  double milliseconds_ = 0;
};

}  // namespace neroli
