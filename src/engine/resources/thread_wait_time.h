#pragma once

#include <mutex>

#include "runtime/environment.h"

namespace neroli {

// Measures the time in which a job has queued tasks and no running one, because other work occupies
// the node's threads. Thread-safe.
class ThreadWaitTime {
 public:
  void record_submission(TimePoint now) { update_counts(now, 1, 0); }
  void record_start(TimePoint now) { update_counts(now, -1, 1); }
  void record_end(TimePoint now) { update_counts(now, 0, -1); }

  [[nodiscard]] Duration get_total(TimePoint now) { return update_counts(now, 0, 0); }

 private:
  Duration update_counts(TimePoint now, int queued_change, int running_change) {
    const std::scoped_lock lock(mutex_);
    // Threads can read the clock in another order than they take the lock.
    if (now > update_time_) {
      if (queued_count_ > 0 && running_count_ == 0) total_ += now - update_time_;
      update_time_ = now;
    }
    queued_count_ += queued_change;
    running_count_ += running_change;
    return total_;
  }

  std::mutex mutex_;
  int queued_count_ = 0;
  int running_count_ = 0;
  TimePoint update_time_ = TimePoint::min();
  Duration total_{};
};

}  // namespace neroli
