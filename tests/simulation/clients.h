#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "tests/simulation/promise_checker.h"

namespace neroli::simulation {

// Concurrent clients that submit, resubmit, import, read, list, cancel and delete jobs through
// random nodes. Every reply goes through check_reply.
class Clients {
 public:
  // Starts the clients.
  Clients(Cluster& cluster, const Scenario& scenario);

  // Lets the requests in flight finish, and starts no other.
  void stop_random_requests() { is_running_ = false; }
  // Submits every job that no reply has shown, and reads every other one that has not ended.
  void poll_unfinished_jobs(NodeId node_id);
  // Reads every job.
  void read_all_jobs(NodeId node_id);

  [[nodiscard]] bool have_all_jobs_ended() const;
  // Ignores the requests to processes that have stopped.
  [[nodiscard]] bool has_pending_request();
  [[nodiscard]] std::size_t get_unavailable_count() const { return unavailable_count_; }
  [[nodiscard]] const std::deque<TrackedJob>& get_jobs() const { return jobs_; }

 private:
  using JobIndices = std::vector<std::size_t>;
  // Returns a reply's description of the job at one position of the request, or null.
  template <typename Value>
  using JobFinder = std::function<const Job*(const Value&, std::size_t position)>;

  void schedule_request();
  void send_random_request(NodeId node_id);
  [[nodiscard]] bool can_create_job() const;
  std::size_t create_job();
  void submit_jobs(NodeId node_id, const JobIndices& indices);
  void read_jobs(NodeId node_id, const JobIndices& indices, Duration wait_timeout);
  void list_jobs(NodeId node_id);
  void cancel_job(NodeId node_id, std::size_t index);
  // Without indices, it asks for the confirmation of all earlier deletions.
  void delete_jobs(NodeId node_id, const JobIndices& indices);
  void import_job(NodeId node_id, std::size_t index);
  // Reads, cancels and deletes the job as a designer who does not own it.
  void request_foreign_job(NodeId node_id, std::size_t index);
  // Without an `owner`, returns the indices of all jobs.
  [[nodiscard]] JobIndices list_job_indices(const std::string& owner = {}) const;
  // Returns that of an admin, or for most requests that of the one designer who owns the jobs.
  [[nodiscard]] JobAccess& select_access(NodeId node_id, const JobIndices& indices);

  // Returns the callback of a request about `indices`.
  template <typename Value>
  ServiceCallback<Value> start_request(NodeId node_id, const JobIndices& indices,
                                       const JobFinder<Value>& find_job);

  Cluster& cluster_;
  const Scenario& scenario_;
  Random& random_;
  bool is_running_ = true;
  std::deque<TrackedJob> jobs_;
  std::uint64_t next_request_id_ = 0;
  std::map<std::uint64_t, std::pair<NodeId, BootId>> pending_requests_;
  std::size_t unavailable_count_ = 0;
};

}  // namespace neroli::simulation
