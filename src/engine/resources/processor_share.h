#pragma once

#include <array>
#include <cstdint>

#include "runtime/environment.h"

namespace neroli {

// The part of their duration for which a member's tasks run on a processor. Unlike a speed, it does
// not depend on the puzzle or on the size of the tasks.
class ProcessorShare {
 public:
  // The least time for which the share has been at most get_percent().
  static constexpr Duration kMeasurementDuration = std::chrono::milliseconds(600);

  explicit ProcessorShare(std::size_t thread_count) : thread_count_(thread_count) {}

  void add_task(Duration elapsed_time, Duration processor_time);

  // Returns the greatest share of the last few windows, so one pause does not lower it. Returns 0
  // until there are enough windows.
  [[nodiscard]] std::uint32_t get_percent() const;

 private:
  static constexpr std::size_t kWindowCount = 3;

  std::size_t thread_count_;
  Duration elapsed_time_{};  // This and the next field are sums over the current window.
  Duration processor_time_{};
  std::size_t task_count_ = 0;
  std::size_t window_count_ = 0;
  std::array<std::uint32_t, kWindowCount> percents_{};
};

}  // namespace neroli
