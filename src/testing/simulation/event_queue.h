#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "runtime/environment.h"

namespace neroli::simulation {

// Simulated time. Events run in order of time, and in order of scheduling at equal times.
class EventQueue {
 public:
  // Returns the time since the start of the simulation.
  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] std::uint64_t get_executed_event_count() const { return executed_event_count_; }

  // A negative `delay` counts as zero.
  void schedule_event(Duration delay, std::function<void()> callback);

  // Runs the next event if it is due by `deadline`. Otherwise advances the time to `deadline` and
  // returns false.
  bool run_next_event(Duration deadline);

 private:
  struct Event {
    Duration time;
    std::uint64_t sequence_number;
    std::size_t callback_index;
    auto operator<=>(const Event&) const = default;
  };

  Duration time_{};
  std::uint64_t next_sequence_number_ = 0;
  std::uint64_t executed_event_count_ = 0;
  std::vector<Event> heap_;
  std::vector<std::function<void()>> callbacks_;
  std::vector<std::size_t> free_callback_indices_;
};

}  // namespace neroli::simulation
