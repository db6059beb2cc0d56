#pragma once

#include <functional>
#include <mutex>

#include "runtime/environment.h"

namespace neroli {

// Measures how long the tasks of a job wait for the node's threads, and run on them. Thread-safe.
class ThreadWaitTime {
 public:
  struct Totals {
    Duration wait_time{};     // With queued tasks and no running one.
    Duration running_time{};  // With at least one running task.
  };

  void record_submission(TimePoint now) { update_counts(now, 1, 0); }
  void record_withdrawal(TimePoint now) { update_counts(now, -1, 0); }
  void record_start(TimePoint now) { update_counts(now, -1, 1); }
  void record_end(TimePoint now) { update_counts(now, 0, -1); }

  // Runs `work`, whose submission has not been recorded, as a task. `work` must not throw.
  void run_task(const Clock& clock, const std::function<void()>& work) {
    update_counts(clock.get_time(), 0, 1);
    work();
    record_end(clock.get_time());
  }

  [[nodiscard]] Totals get_totals(TimePoint now) { return update_counts(now, 0, 0); }

  // Returns how long the job has had queued tasks and no running one, without interruption.
  [[nodiscard]] Duration get_current_wait_time(TimePoint now) {
    const std::scoped_lock lock(mutex_);
    return is_waiting() ? now - wait_start_time_ : Duration{};
  }

 private:
  [[nodiscard]] bool is_waiting() const { return queued_count_ > 0 && running_count_ == 0; }

  Totals update_counts(TimePoint now, int queued_change, int running_change) {
    const std::scoped_lock lock(mutex_);
    // Threads can read the clock in another order than they take the lock.
    if (now > update_time_) {
      if (running_count_ > 0) {
        totals_.running_time += now - update_time_;
      } else if (queued_count_ > 0) {
        totals_.wait_time += now - update_time_;
      }
      update_time_ = now;
    }
    if (!is_waiting()) wait_start_time_ = now;
    queued_count_ += queued_change;
    running_count_ += running_change;
    return totals_;
  }

  std::mutex mutex_;
  int queued_count_ = 0;
  int running_count_ = 0;
  TimePoint update_time_ = TimePoint::min();
  TimePoint wait_start_time_;
  Totals totals_;
};

}  // namespace neroli
