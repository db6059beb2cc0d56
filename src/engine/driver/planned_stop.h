#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "engine/member/search_node.h"

namespace neroli {

// Asks the drivers of a node's searches to take its work, and waits until they have. Its calls in
// flight refer to it, so it must live as long as the node.
class PlannedStop {
 public:
  // The jobs that the node itself drives. A worker has none.
  struct DrivenJobs {
    // Returns whether the node must stay until it has handed the job over.
    std::function<bool(const std::string& job_id)> request_handover;
    std::function<std::optional<NodeId>(const std::string& job_id)> find_driver_id;
    std::function<bool()> has_uncommitted_outcome;
  };

  PlannedStop(SearchNode& node, std::optional<DrivenJobs> driven_jobs)
      : node_(node), driven_jobs_(std::move(driven_jobs)) {}
  PlannedStop(const PlannedStop&) = delete;
  PlannedStop& operator=(const PlannedStop&) = delete;

  // Runs `completion` once, when no driver needs this node any more or answers, and no outcome
  // is pending, or at stop_timeout. A call during a stop waits for the same release.
  void request_stop(std::function<void()> completion);

  // Returns false once only jobs that started or grew after the signal delay the stop. A long queue
  // would otherwise prolong it to its timeout.
  [[nodiscard]] bool admits_new_jobs() const { return admits_new_jobs_; }

 private:
  void add_late_jobs(const std::map<std::string, NodeId>& driver_ids);
  void add_released_jobs(const std::map<std::string, NodeId>& driver_ids);
  bool extend_for_exchange();
  bool has_timed_out();
  void finish_stop();
  void schedule_poll(Duration delay);
  void poll_driver(const std::string& job_id, NodeId driver_id);

  SearchNode& node_;
  std::optional<DrivenJobs> driven_jobs_;
  // One for a signal, and one for a resize. A poll is scheduled or in flight while there is any.
  std::vector<std::function<void()>> completions_;
  std::set<std::string> initial_job_ids_;
  bool admits_new_jobs_ = true;
  // By unfinished job: how often in a row its last driver has answered that it no longer drives.
  std::map<std::string, int> driverless_poll_counts_;
  // The (job ID, driver ID) pairs that have not replied, or have exceeded kMaxDriverlessPollCount.
  std::set<std::pair<std::string, NodeId>> lost_drivers_;
  // True if every driver of the latest poll has released this node, and nothing was pending.
  bool is_released_ = false;
  std::size_t running_poll_count_ = 0;
  int exchange_poll_count_ = 0;
  bool is_exchanging_ = false;  // At the last poll.
  TimePoint start_time_;
  Duration time_without_progress_{};
  // Of the last poll.
  TimePoint poll_time_;
  std::uint64_t used_disk_bytes_ = 0;
  bool has_running_attempt_ = false;  // Of a driver that needs this node.
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
