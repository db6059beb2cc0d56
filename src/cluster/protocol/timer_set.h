#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "runtime/environment.h"

namespace neroli {

// Owns timers that are never cancelled one by one. Destroying the set cancels them all.
class TimerSet {
 public:
  explicit TimerSet(Clock& clock) : clock_(clock) {}

  void run_after(Duration delay, std::function<void()> callback) {
    const std::uint64_t id = next_id_++;
    timers_[id] = clock_.start_timer(delay, [this, id, callback = std::move(callback)] {
      callback();
      timers_.erase(id);
    });
  }

 private:
  Clock& clock_;
  std::uint64_t next_id_ = 0;
  std::map<std::uint64_t, std::unique_ptr<Timer>> timers_;
};

}  // namespace neroli
