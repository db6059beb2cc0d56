#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <memory>
#include "jobs/admission_queue.h"
#include "jobs/job_options.h"
#include "jobs/recovery_policy.h"
#include "jobs/search_outcome.h"
#include "runtime/environment.h"

namespace neroli {

struct SearchRequest {
  std::string job_id;            // Lowercase hexadecimal.
  std::string canonical_puzzle;  // From serialize_puzzle (puzzle/canonical_form.h).
  JobOptions options{};
  // If not 0, the search looks for log entries.
  std::uint32_t earlier_driver_count = 0;
  // The previous driver, if it may still be listed as live. The search does not wait for it.
  std::optional<NodeId> lost_driver_id = std::nullopt;
  JobRank rank{};
  // The grant under which the job has started. The host releases it when the search ends.
  std::shared_ptr<AdmissionClaim> claim = nullptr;
  std::string owner{};  // Only the jobs of one owner share a puzzle's tables.
};

// What a job that has outgrown one core asks for.
struct ShareDemand {
  std::uint32_t useful_machine_count = 1;    // More machines would not shorten its current depths.
  std::vector<NodeId> preferred_ids;         // It uses a prefix of these without a new attempt.
  std::uint64_t min_capacity_bytes = 0;      // A smaller machine cannot hold its tables.
  std::uint32_t repaying_machine_count = 1;  // Starting more would not repay their set-up.
  bool operator==(const ShareDemand&) const = default;
};

// The machines on which a job may search. Only speed depends on it.
struct MachineShare {
  std::vector<NodeId> machine_ids;  // Ascending. Empty: the job waits.
  std::string blocking_job_id;      // While it waits: one of the jobs that have the machines.
};
using ShareHandler = std::function<void(MachineShare)>;

// Why a job cannot continue on its driver.
struct MemoryShortage {
  std::uint64_t min_capacity_bytes = 0;  // A lower bound.
  std::string error;                     // If no node has that much.
};

// The state of a job on the node that its record names.
enum class DriverState : std::uint8_t {
  kQueued,
  kHandedOver,  // Queued, but the previous driver waits to send its search.
  kRunning,     // The SearchService has it.
  kOversized,   // It waits for a larger node.
  kCommitting,  // Until its outcome is committed or discarded.
};

// What the members of searches need from their node or worker. No method may call back into the
// service before it returns.
class MemberHost {
 public:
  virtual ~MemberHost() = default;
  // Asks for another driver than `driver_id`: it is silent toward a member of `attempt_id` on this
  // node, or it is this node and keeps losing its members. The request may have no effect.
  virtual void replace_driver(const std::string& job_id, NodeId driver_id,
                              std::uint64_t attempt_id) = 0;
  // Returns true if this node has a complete, cancelled, failed or deleted record of the job.
  virtual bool is_job_ended(const std::string& job_id) = 0;
  // If it returns true, this machine must create no further file of the job.
  virtual bool is_job_deleted(const std::string& job_id) = 0;
  virtual AdmissionQueue& get_admission_queue() = 0;
};

// What the drivers also need, from the node's scheduler.
class SearchHost : public MemberHost {
 public:
  // Returns the nodes and workers that are believed to be up. Only speed depends on its accuracy.
  virtual std::vector<NodeId> list_live_nodes() = 0;
  // Returns true if `node_id` is believed to be a node that replace_driver can choose.
  virtual bool is_node_ready(NodeId node_id) = 0;
  // Returns the capacity and the readiness of every node. A ready node counts as reachable.
  virtual std::vector<NodeCondition> list_node_conditions() = 0;
  // Returns std::nullopt unless the job's record names this process, or it is committing one.
  virtual std::optional<DriverState> get_driver_state(const std::string& job_id) = 0;
  // Returns the node that the record of an unfinished job names.
  virtual std::optional<NodeId> find_driver_id(const std::string& job_id) = 0;
  // Replaces the job's earlier request. `on_share` receives each new share, until release_share or
  // the end of the search.
  virtual void request_share(const std::string& job_id, ShareDemand demand,
                             ShareHandler on_share) = 0;
  virtual void release_share(const std::string& job_id) = 0;
  // Asks one of `successor_ids`, or any ready node if that is empty, to drive the job in place of
  // this node. The request may have no effect.
  virtual void hand_over_job(const std::string& job_id, std::vector<NodeId> successor_ids) = 0;
  // Publishes the optimal solution of a search that continues. Only the first call counts.
  virtual void report_solution(const std::string& job_id, std::vector<Move> solution) = 0;
  // Exactly one of these three ends each search that is not stopped.
  virtual void complete_search(const std::string& job_id, SearchOutcome outcome) = 0;
  virtual void fail_search(const std::string& job_id, std::string error,
                           const SearchProgress& progress) = 0;
  // Passes the job to a larger node, waits for one, or fails it.
  virtual void report_oversized_job(const std::string& job_id, MemoryShortage shortage,
                                    SearchProgress progress) = 0;
};

// Takes part in the attempts of other machines' drivers.
class MemberService {
 public:
  virtual ~MemberService() = default;
  // Moves this node's part of every distributed search to other nodes, and takes no new part. Runs
  // `completion` when the node can stop without losing such work. A resize and a signal can both
  // call it, in any order.
  virtual void hand_over_searches(std::function<void()> completion) = 0;

  // Ends the members of deleted jobs, and starts to remove their files. Then passes the IDs of all
  // jobs that still have a file, or std::nullopt if the files cannot be listed.
  using JobIdsCallback = std::function<void(std::optional<std::set<std::string>>)>;
  virtual void remove_deleted_jobs(JobIdsCallback callback) = 0;
};

// Runs searches on one node: as the driver of the jobs that the scheduler starts here, and as a
// member of other drivers' attempts. A driver recovers by itself from the loss of any other node.
// Two drivers of one job waste work and still agree.
class SearchService : public MemberService {
 public:
  // Does nothing if this node already drives the job.
  virtual void start_search(SearchRequest request) = 0;
  // Stops driving the job. Its log stays until is_job_ended holds.
  virtual void stop_search(const std::string& job_id) = 0;

  // Passes a rough count of the puzzle's positions, if it finds one, to `completion`. That runs
  // later.
  virtual void estimate_positions(std::string canonical_puzzle,
                                  std::function<void(std::optional<double>)> completion) = 0;

  // Returns std::nullopt unless this node drives the job.
  [[nodiscard]] virtual std::optional<SearchProgress> get_progress(
      const std::string& job_id) const = 0;
  // Returns the progress of this node's latest snapshot of the job, if it has one.
  [[nodiscard]] virtual std::optional<SearchProgress> find_logged_progress(
      const std::string& job_id) const = 0;
};

class Gatherer;
using MemberServiceFactory =
    std::function<std::unique_ptr<MemberService>(Environment&, Gatherer&, MemberHost&)>;
using SearchServiceFactory =
    std::function<std::unique_ptr<SearchService>(Environment&, Gatherer&, SearchHost&)>;

}  // namespace neroli
