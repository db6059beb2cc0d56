#include "engine/driver/planned_stop.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace neroli {
namespace {

constexpr Duration kLeavePollInterval = std::chrono::milliseconds(50);
// The time that a new driver has to invite this node.
constexpr int kMaxDriverlessPollCount = 60;
// The polls that a released node adds for its last frames and acknowledgements.
constexpr int kMaxExchangePollCount = 10;

}  // namespace

void PlannedStop::request_stop(std::function<void()> completion) {
  completions_.push_back(std::move(completion));
  if (completions_.size() > 1) return;
  CHECK(running_poll_count_ == 0, "a stop begins with running_poll_count={}", running_poll_count_);
  node_.begin_stop();
  lost_drivers_.clear();
  is_released_ = false;
  exchange_poll_count_ = 0;
  start_time_ = poll_time_ = node_.get_environment().clock->get_time();
  time_without_progress_ = {};
  for (const auto& [job_id, driver_id] : node_.list_drivers()) {
    driverless_poll_counts_[job_id] = 0;
    initial_job_ids_.insert(job_id);
  }
  schedule_poll({});
}

void PlannedStop::finish_stop() {
  for (const auto& completion : std::exchange(completions_, {})) completion();
}

// Adds the searches that have started or grown on this node since the stop began.
void PlannedStop::add_late_jobs(const std::map<std::string, NodeId>& driver_ids) {
  for (const auto& [job_id, driver_id] : driver_ids) {
    if (driver_id == node_.get_environment().node_id && !driverless_poll_counts_.contains(job_id) &&
        driven_jobs_->request_handover(job_id)) {
      driverless_poll_counts_[job_id] = 0;
    }
  }
}

// Each new attempt of a job invites this node again to hand over the entries that it lists.
void PlannedStop::add_released_jobs(const std::map<std::string, NodeId>& driver_ids) {
  for (const auto& [job_id, driver_id] : driver_ids) {
    if (driver_id == node_.get_environment().node_id || driverless_poll_counts_.contains(job_id) ||
        lost_drivers_.contains({job_id, driver_id}) || node_.list_entries(job_id).empty())
      continue;
    driverless_poll_counts_[job_id] = 0;
    initial_job_ids_.erase(job_id);
  }
}

// In a narrow depth, a driver releases this node before the other members have its last frames and
// acknowledgements. They would report its exit as a failure. The last acknowledgement gets one more
// poll to arrive, because the exit can reset its connection.
bool PlannedStop::extend_for_exchange() {
  const bool was_exchanging = std::exchange(is_exchanging_, node_.has_unfinished_exchange());
  return driverless_poll_counts_.empty() && (was_exchanging || is_exchanging_) &&
         exchange_poll_count_++ < kMaxExchangePollCount;
}

// An exit would discard the runs that this node has yet to send or to save.
bool PlannedStop::has_timed_out() {
  const Environment& environment = node_.get_environment();
  const TimePoint now = environment.clock->get_time();
  const std::uint64_t used_bytes = environment.file_system->get_usage().used_bytes;
  const bool has_written = std::exchange(used_disk_bytes_, used_bytes) < used_bytes;
  if (!std::exchange(has_running_attempt_, false) && !has_written)
    time_without_progress_ += now - poll_time_;
  poll_time_ = now;
  return time_without_progress_ >= node_.get_resources().tuning.stop_timeout;
}

void PlannedStop::schedule_poll(Duration delay) {
  timer_ = node_.get_environment().clock->start_timer(delay, [this] {
    if (has_timed_out()) {
      record_probe("engine.stop_timeout");
      spdlog::warn("the handover makes no progress; leaving without it");
      return finish_stop();
    }
    const std::map<std::string, NodeId> driver_ids = node_.list_drivers();
    std::erase_if(driverless_poll_counts_,
                  [&](const auto& entry) { return !driver_ids.contains(entry.first); });
    if (driven_jobs_) add_late_jobs(driver_ids);
    admits_new_jobs_ = std::ranges::any_of(initial_job_ids_, [&](const auto& job_id) {
      return driverless_poll_counts_.contains(job_id);
    });
    const bool must_stay =
        (driven_jobs_ && driven_jobs_->has_uncommitted_outcome()) || extend_for_exchange();
    if (!is_released_ || must_stay || !driverless_poll_counts_.empty())
      add_released_jobs(driver_ids);
    is_released_ = !must_stay;
    if (driverless_poll_counts_.empty())
      return must_stay ? schedule_poll(kLeavePollInterval) : finish_stop();
    for (const auto& [job_id, count] : driverless_poll_counts_) {
      // A successor invites this node only once its AdmissionQueue has granted the job.
      const auto successor_id =
          count > 0 && driven_jobs_ ? driven_jobs_->find_driver_id(job_id) : std::nullopt;
      poll_driver(job_id, successor_id.value_or(driver_ids.at(job_id)));
    }
  });
}

void PlannedStop::poll_driver(const std::string& job_id, NodeId driver_id) {
  wire::SearchCall call;
  call.set_job_id(job_id);
  call.mutable_leave()->set_stop_microseconds((poll_time_ - start_time_) /
                                              std::chrono::microseconds(1));
  ++running_poll_count_;
  node_.call_nodes(call, {driver_id}, [this, job_id, driver_id](const GatherReplies& replies) {
    wire::LeaveReply reply;
    const bool has_reply =
        !replies.empty() && reply.ParseFromString(replies.begin()->second.payload);
    int& driverless_count = driverless_poll_counts_[job_id];
    driverless_count = reply.is_driver() ? 0 : driverless_count + 1;
    const bool is_driver_lost = !has_reply || driverless_count > kMaxDriverlessPollCount;
    const bool has_released = reply.is_driver() && !reply.is_needed();
    if (is_driver_lost) lost_drivers_.emplace(job_id, driver_id);
    if (is_driver_lost || has_released) driverless_poll_counts_.erase(job_id);
    if (!has_released) is_released_ = false;
    has_running_attempt_ |= reply.is_needed() && reply.has_running_attempt();
    // A new attempt could invite this node during kLeavePollInterval.
    if (--running_poll_count_ == 0) schedule_poll(is_released_ ? Duration{} : kLeavePollInterval);
  });
}

}  // namespace neroli
