#include "engine/driver/search_time.h"

#include <algorithm>
#include <utility>

namespace neroli {

SearchTime::SearchTime(Clock& clock) : clock_(clock) { schedule_check(); }

// The clock advances while the process is suspended, so only a late timer shows a suspension.
void SearchTime::schedule_check() {
  constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
  check_time_ = clock_.get_time() + kCheckInterval;
  timer_ = clock_.start_timer(kCheckInterval, [this] {
    suspended_time_ = get_suspended_time();
    schedule_check();
  });
}

Duration SearchTime::get_suspended_time() const {
  return suspended_time_ + std::max(clock_.get_time() - check_time_, Duration::zero());
}

Duration SearchTime::add_round(Duration elapsed, Duration max_wait_time, Duration earlier_total) {
  const Duration earlier_time = std::exchange(round_end_suspended_time_, get_suspended_time());
  const Duration excluded_time = max_wait_time + round_end_suspended_time_ - earlier_time;
  const Duration round_time = std::max(elapsed - excluded_time, Duration::zero());
  round_total_ = std::max(round_total_, earlier_total) + round_time;
  return round_time;
}

Duration SearchTime::get_idle_time() const {
  const TimePoint now = clock_.get_time();
  return now - start_time_ - task_time_->get_totals(now).running_time - remote_time_ +
         get_suspended_time();
}

}  // namespace neroli
