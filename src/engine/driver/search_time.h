#pragma once

#include <memory>

#include "engine/resources/thread_wait_time.h"
#include "runtime/environment.h"

namespace neroli {

// Separates the time in which a job searches from its waits, on its driver. During a round, only
// the driver's own tasks and add_remote_time count. The rest is known once every member has
// reported.
class SearchTime {
 public:
  // `clock` must outlive this object.
  explicit SearchTime(Clock& clock);
  SearchTime(const SearchTime&) = delete;
  SearchTime& operator=(const SearchTime&) = delete;

  [[nodiscard]] const std::shared_ptr<ThreadWaitTime>& get_task_time() const { return task_time_; }
  void set_task_time(std::shared_ptr<ThreadWaitTime> time) { task_time_ = std::move(time); }

  // Returns the search time of a round that has just ended, in which a member has waited
  // `max_wait_time` for a thread. `earlier_total` is that of all earlier rounds, on any driver.
  Duration add_round(Duration elapsed, Duration max_wait_time, Duration earlier_total);
  [[nodiscard]] Duration get_round_total() const { return round_total_; }
  // Adds time in which tasks of the job have run only on other members.
  void add_remote_time(Duration duration) { remote_time_ += duration; }
  // Returns the time in which no task of the job is known to have run, or the process was
  // suspended.
  [[nodiscard]] Duration get_idle_time() const;

 private:
  void schedule_check();
  [[nodiscard]] Duration get_suspended_time() const;

  Clock& clock_;
  TimePoint start_time_ = clock_.get_time();
  std::shared_ptr<ThreadWaitTime> task_time_ = std::make_shared<ThreadWaitTime>();
  Duration round_total_{};
  Duration remote_time_{};
  TimePoint check_time_;                 // When timer_ is due.
  Duration suspended_time_{};            // The sum of its earlier delays.
  Duration round_end_suspended_time_{};  // get_suspended_time() at the end of the last round.
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
