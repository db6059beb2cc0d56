#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <utility>

#include "jobs/record_store.h"
#include "runtime/environment.h"

namespace neroli {

// The long polls of one node.
class JobWaiters {
 public:
  explicit JobWaiters(Clock& clock) : clock_(clock) {}

  // Runs `callback` once notify_job_ended has named all of `ids`, after `timeout`, or when the
  // event thread stops `stop_token`. It can run inside the call.
  void wait_for_jobs(std::set<JobId> ids, Duration timeout, const std::stop_token& stop_token,
                     std::function<void()> callback);
  void notify_job_ended(const JobId& id);

 private:
  using StopCallback = std::stop_callback<std::function<void()>>;
  struct Waiter {
    std::set<JobId> remaining_ids;
    std::function<void()> callback;
    std::unique_ptr<Timer> timer;
    std::unique_ptr<StopCallback> stop_callback;
  };

  void wake_waiter(std::uint64_t waiter_id);

  Clock& clock_;
  std::uint64_t next_waiter_id_ = 0;
  std::map<std::uint64_t, Waiter> waiters_;
  std::set<std::pair<JobId, std::uint64_t>> waiters_by_job_;
};

}  // namespace neroli
