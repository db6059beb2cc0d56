#include "engine/resources/processor_share.h"

#include <algorithm>
#include <utility>

namespace neroli {

// One pause prolongs the running task of each thread, so a window has at least that many tasks.
void ProcessorShare::add_task(Duration elapsed_time, Duration processor_time) {
  elapsed_time_ += elapsed_time;
  processor_time_ += processor_time;
  if (++task_count_ < thread_count_ ||
      elapsed_time_ < kMeasurementDuration / kWindowCount * thread_count_)
    return;
  task_count_ = 0;
  const auto percent = 100 * std::exchange(processor_time_, {}) / std::exchange(elapsed_time_, {});
  percents_[window_count_++ % kWindowCount] = std::clamp<std::int64_t>(percent, 1, 100);
}

std::uint32_t ProcessorShare::get_percent() const {
  return window_count_ < kWindowCount ? 0 : std::ranges::max(percents_);
}

}  // namespace neroli
