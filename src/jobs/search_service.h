#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <memory>
#include "jobs/job_options.h"
#include "puzzle/result.h"
#include "runtime/environment.h"

namespace neroli {

struct SearchOutcome;

struct SearchRequest {
  std::string job_id;            // Lowercase hexadecimal.
  std::string canonical_puzzle;  // From serialize_puzzle (puzzle/canonical_form.h).
  JobOptions options{};
  // If not 0, the search looks for log entries.
  std::uint32_t earlier_driver_count = 0;
  // Those of them that have not searched the job. Each other one has handed over, or counts as a
  // recovery.
  std::uint32_t idle_driver_count = 0;
  // The previous driver, if it may still be listed as live. The search does not wait for it.
  std::optional<NodeId> lost_driver_id = std::nullopt;
  // Not null if the previous driver has finished the search, so that only the analysis remains.
  std::shared_ptr<const SearchOutcome> searched_outcome = nullptr;
  int priority = 0;  // A JobPriority.
};

// How one depth spent its time. Durations are means over the nodes that took part.
struct DepthTiming {
  std::uint64_t depth = 0;
  std::uint32_t node_count = 0;
  double elapsed_seconds = 0;
  double search_seconds = 0;
  double checkpoint_seconds = 0;
  double exchange_seconds = 0;  // From the slowest node's last expansion to the end of the depth.
  double waiting_seconds = 0;   // For the slowest node.
  NodeId slowest_node_id = 0;
  std::uint64_t bytes_sent = 0;
  double lookahead_seconds = 0;  // Search for this depth that overlapped the previous one.
};

struct SearchStatistics {
  RepresentationKind representation = RepresentationKind::kPositions;  // Of the last depth.
  std::uint64_t positions_expanded = 0;
  std::uint64_t records_expanded = 0;
  std::uint64_t successors_generated = 0;
  std::uint64_t successors_sent = 0;
  std::uint64_t messages_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t checkpoint_bytes_sent = 0;  // Part of bytes_sent.
  std::uint64_t spilled_bytes = 0;
  std::uint64_t recoveries = 0;
  std::uint64_t peak_node_memory_bytes = 0;
  double load_imbalance = 1;          // Busiest node's positions over the mean, weighted by work.
  std::vector<DepthTiming> timeline;  // Only depths that ran on several nodes; at most 1,000.
};

struct SearchOutcome {
  PuzzleResult result;
  std::optional<HardestStart> hardest_start;  // If requested and the puzzle is solvable.
  SearchStatistics statistics;
  std::optional<PuzzleAnalysis> analysis = std::nullopt;  // If requested.
};

struct SearchProgress {
  std::vector<std::uint64_t> depth_histogram;  // Unfinished.
  std::uint64_t positions_so_far = 0;
  std::uint32_t node_count = 0;
  std::string waiting_reason;  // Not empty while the search cannot proceed: the job is `queued`.
  // Unfinished. Not empty once the search for the hardest start has begun.
  std::vector<std::uint64_t> distance_histogram = {};
  double elapsed_seconds = 0;  // Excludes the time for which the job has waited.
  std::optional<double> estimated_positions = std::nullopt;
  std::optional<double> estimated_remaining_seconds = std::nullopt;
  double idle_seconds = 0;  // For which none of its tasks has run on this node.

  [[nodiscard]] bool is_behind(const SearchProgress& other) const {
    return positions_so_far != other.positions_so_far
               ? positions_so_far < other.positions_so_far
               : distance_histogram.size() < other.distance_histogram.size();
  }
};

// What a job that has outgrown one core asks for.
struct ShareDemand {
  std::uint32_t useful_machine_count = 1;  // More machines would not shorten its current depths.
  std::vector<NodeId> preferred_ids;       // It uses a prefix of these without a new attempt.
  bool operator==(const ShareDemand&) const = default;
};

// The machines on which a job may search. Only speed depends on it.
struct MachineShare {
  std::vector<NodeId> machine_ids;  // Ascending. Empty: the job waits.
  std::string blocking_job_id;      // While it waits: one of the jobs that have the machines.
};
using ShareHandler = std::function<void(MachineShare)>;

// What the members of searches need from their node or worker. No method may call back into the
// service before it returns.
class MemberHost {
 public:
  virtual ~MemberHost() = default;
  // Asks for another driver than `driver_id`: it is silent toward a member of `attempt_id` on this
  // node, or it is this node and keeps losing its members. With `is_planned`, it is this node,
  // which works and has log entries for its successor. The request may have no effect.
  virtual void replace_driver(const std::string& job_id, NodeId driver_id, std::uint64_t attempt_id,
                              bool is_planned) = 0;
  // Returns true if this node has a complete, cancelled or failed record of the job.
  virtual bool is_job_ended(const std::string& job_id) = 0;
};

// What the drivers also need, from the node's scheduler.
class SearchHost : public MemberHost {
 public:
  // Returns the nodes and workers that are believed to be up. Only speed depends on its accuracy.
  virtual std::vector<NodeId> list_live_nodes() = 0;
  // Returns true if `node_id` is believed to be a node that replace_driver can choose.
  virtual bool is_node_ready(NodeId node_id) = 0;
  // Returns true if this node drives the job, and has stopped its search to wait for a larger node.
  virtual bool is_job_oversized(const std::string& job_id) = 0;
  // For a job whose search has ended on this node. Returns true until the outcome is committed or
  // discarded.
  virtual bool has_uncommitted_outcome(const std::string& job_id) = 0;
  // Replaces the job's earlier request. `on_share` receives each new share, until release_share or
  // the end of the search.
  virtual void request_share(const std::string& job_id, ShareDemand demand,
                             ShareHandler on_share) = 0;
  virtual void release_share(const std::string& job_id) = 0;
  // Lets another search start, because the rest of this one is a large analysis.
  virtual void release_slot(const std::string& job_id) = 0;
  // Asks another node to drive the job, and to analyze `outcome`. The request may have no effect.
  virtual void hand_over_analysis(const std::string& job_id, const SearchOutcome& outcome) = 0;
  // The same for the ready node with the most memory, which searches if `outcome` is null.
  // `completion` later receives false if no node has more than this one, not even one that is down.
  // If every larger node is down, the host then stops the search and keeps the job waiting.
  virtual void hand_over_to_largest_node(const std::string& job_id,
                                         std::shared_ptr<const SearchOutcome> outcome,
                                         std::function<void(bool has_larger_node)> completion) = 0;
  // Publishes the optimal solution of a search that continues. Only the first call counts.
  virtual void report_solution(const std::string& job_id, std::vector<Move> solution) = 0;
  // Exactly one of these two ends each search that is not stopped.
  virtual void complete_search(const std::string& job_id, SearchOutcome outcome) = 0;
  virtual void fail_search(const std::string& job_id, std::string error,
                           const SearchProgress& progress) = 0;
};

// Takes part in the attempts of other machines' drivers.
class MemberService {
 public:
  virtual ~MemberService() = default;
  // Moves this node's part of every distributed search to other nodes, and takes no new part. Runs
  // `completion` when the node can stop without losing such work. Call it at most once.
  virtual void hand_over_searches(std::function<void()> completion) = 0;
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
