#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "cluster/scheduling/driver_handover.h"
#include "cluster/scheduling/job_rank.h"

namespace neroli {

// The jobs of this driver that need more memory than it has, while every larger node is down. They
// have no running search, and one periodic request finds a larger node for all of them.
class OversizedJobs {
 public:
  using Outcome = std::shared_ptr<const SearchOutcome>;
  using RestartHandler = std::function<void(const JobRank&, Outcome)>;
  using FailureHandler = std::function<void(const JobId&, std::string error)>;

  // `restart_job` receives each job once it is known that no larger node exists. `fail_job`
  // receives it instead if no larger node returns before its deadline.
  OversizedJobs(Environment& environment, Gatherer& gatherer, const Membership& membership,
                RestartHandler restart_job, FailureHandler fail_job);

  // `outcome` may be null. If the memory budget is exhausted, it discards `outcome` and clears the
  // histograms of `progress`, which the caller keeps; the next driver then searches again.
  // With `is_idle`, this driver has not searched the job.
  void add_job(const JobRank& rank, Outcome outcome, SearchProgress& progress, bool is_idle);
  void remove_job(const JobRank& rank);
  [[nodiscard]] bool contains_job(const JobRank& rank) const { return jobs_.contains(rank); }
  // Sends the outcomes of distributed searches to other nodes, because this one stops.
  void hand_over_outcomes();

 private:
  struct Entry {
    Outcome outcome;
    std::size_t byte_count = 0;
    TimePoint deadline;
    bool is_idle = false;
  };

  void schedule_check();
  void handle_largest_node(const LargestNode& node);
  void fail_expired_jobs(const std::vector<NodeId>& absent_ids);

  Environment& environment_;
  Gatherer& gatherer_;
  const Membership& membership_;
  RestartHandler restart_job_;
  FailureHandler fail_job_;
  std::map<JobRank, Entry> jobs_;
  MemoryReservation memory_ = environment_.memory_accountant.charge_bytes(0);
  std::unique_ptr<Timer> timer_;  // Until the check that it starts has ended.
};

}  // namespace neroli
