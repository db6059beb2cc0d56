// What a Scheduler does with the jobs that need more memory than its node has.

#include <utility>

#include "cluster/scheduling/scheduler.h"

namespace neroli {

// The wait can take minutes, so the job holds neither a slot nor the memory of a search.
void Scheduler::report_oversized_job(const std::string& job_id, MemoryShortage shortage,
                                     SearchProgress progress) {
  DrivenJob* const job = find_job(job_id, DriverState::kRunning);
  if (job == nullptr) return;
  const Environment& environment = context_.environment;
  set_state(*job, DriverState::kOversized);
  job->shortage = std::make_unique<Shortage>(std::move(shortage), environment.clock->get_time());
  SearchProgress& kept = reported_progress_[job->rank.id] = std::move(progress);
  if (!place_oversized_job(*job)) return;
  if (!oversized_timer_) schedule_oversized_check();

  const std::size_t byte_count =
      sizeof(std::uint64_t) * (kept.depth_histogram.size() + kept.distance_histogram.size());
  if (auto reservation = oversized_budget_.try_reserve_bytes(byte_count, MemoryClass::kTransient)) {
    job->shortage->memory = {std::move(*reservation),
                             environment.memory_accountant.charge_bytes(byte_count)};
    return;
  }
  kept.depth_histogram = std::vector<std::uint64_t>();
  kept.distance_histogram = std::vector<std::uint64_t>();
}

// A job stays until its record names another driver, because a request can be lost.
bool Scheduler::place_oversized_job(DrivenJob& job) {
  const Environment& environment = context_.environment;
  const MemoryShortage& demand = job.shortage->demand;
  RecoveryDecision decision = decide_recovery(
      {.nodes = list_node_conditions(),
       .driver_id = environment.node_id,
       .min_capacity_bytes = demand.min_capacity_bytes,
       .memory_error = demand.error,
       .memory_wait_time = environment.clock->get_time() - job.shortage->start_time});
  SearchProgress& progress = reported_progress_[job.rank.id];
  if (decision.action == RecoveryAction::kFail) {
    progress.waiting_reason.clear();
    fail_job(job, std::move(decision.message), SearchProgress(progress));
    return false;
  }
  progress.waiting_reason = std::move(decision.message);
  if (decision.action == RecoveryAction::kHandOver) {
    request_successor(job.rank.id, {.successor_ids = std::move(decision.successor_ids)});
  }
  return true;
}

void Scheduler::schedule_oversized_check() {
  constexpr Duration kCheckInterval = std::chrono::seconds(2);
  constexpr std::size_t kMaxCheckedJobCount = 256;
  oversized_timer_ = context_.environment.clock->start_timer(kCheckInterval, [this] {
    std::vector<JobId> ids;
    for (const auto& [id, job] : jobs_) {
      if (job.state == DriverState::kOversized && ids.size() < kMaxCheckedJobCount)
        ids.push_back(id);
    }
    for (const JobId& id : ids) place_oversized_job(jobs_.at(id));
    if (ids.empty()) return oversized_timer_.reset();
    schedule_oversized_check();
  });
}

}  // namespace neroli
