#include "cluster/job_waiters.h"

namespace neroli {

void JobWaiters::wait_for_jobs(std::set<JobId> ids, Duration timeout,
                               const std::stop_token& stop_token, std::function<void()> callback) {
  if (ids.empty() || stop_token.stop_requested()) return callback();
  const std::uint64_t waiter_id = next_waiter_id_++;
  for (const JobId& id : ids) waiters_by_job_.emplace(id, waiter_id);
  const auto wake = [this, waiter_id] { wake_waiter(waiter_id); };
  waiters_[waiter_id] = {std::move(ids), std::move(callback), clock_.start_timer(timeout, wake),
                         std::make_unique<StopCallback>(stop_token, wake)};
}

void JobWaiters::notify_job_ended(const JobId& id) {
  while (true) {
    const auto entry = waiters_by_job_.lower_bound({id, 0});
    if (entry == waiters_by_job_.end() || entry->first != id) return;
    const std::uint64_t waiter_id = waiters_by_job_.extract(entry).value().second;
    std::set<JobId>& remaining_ids = waiters_.at(waiter_id).remaining_ids;
    remaining_ids.erase(id);
    if (remaining_ids.empty()) wake_waiter(waiter_id);
  }
}

void JobWaiters::wake_waiter(std::uint64_t waiter_id) {
  const Waiter waiter = std::move(waiters_.extract(waiter_id).mapped());
  for (const JobId& id : waiter.remaining_ids) waiters_by_job_.erase({id, waiter_id});
  waiter.callback();
}

}  // namespace neroli
