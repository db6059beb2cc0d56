#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "tests/simulation/cluster.h"
#include "tests/simulation/puzzle_pool.h"

namespace neroli::simulation {

// The submission time of every job that a backup has as ended.
inline constexpr std::chrono::microseconds kEndedImportTime{1};

// What the clients know about one job.
struct TrackedJob {
  const SolvedPuzzle* puzzle = nullptr;
  JobSubmission submission;
  std::string id;
  Duration creation_time{};
  bool is_cancellation_requested = false;
  // The states of the backups with kEndedImportTime that clients have imported.
  std::set<RecordState> imported_ends{};
  RecordState reported_state = RecordState::kAbsent;  // The highest in any reply so far.
  Duration report_time{};                             // When reported_state was first reported.
  std::optional<Duration> solution_report_time{};     // When a reply first showed proven_solution.
  // The time, tag and priority in the first reply that has shown them.
  std::optional<std::tuple<std::chrono::system_clock::time_point, std::string, JobPriority>>
      shown_submission = std::nullopt;

  bool is_deletion_requested = false;
  std::vector<BootId> deletion_boot_ids{};  // Of the nodes, when a reply first showed the deletion.
  struct Confirmation {
    BootId boot_id = 0;
    Duration time{};
  };
  std::map<NodeId, Confirmation> confirmations{};  // Both fields are those at the request.

  void record_report(RecordState state, Duration time) {
    if (state <= reported_state) return;
    reported_state = state;
    report_time = time;
  }
  [[nodiscard]] bool has_ended() const { return is_ended_state(reported_state); }
  // An import can add a job as deleted, but deletes none that a reply shows.
  [[nodiscard]] bool may_be_deleted() const {
    return is_deletion_requested ||
           (imported_ends.contains(RecordState::kDeleted) && !shown_submission);
  }
};

// What the replies before a request have shown.
struct ReportedState {
  RecordState state = RecordState::kAbsent;
  bool has_solution = false;
  bool is_erased = false;  // The requested node has confirmed the job's deletion.
};

// Returns the nodes whose store has job.reported_state or a higher one.
std::set<NodeId> find_holders(Cluster& cluster, const TrackedJob& job);

// Promise 1, which holds at all times: the holders are a majority, so any minority may lose its
// disks. A stale node counts as a holder, because it catches up before it is healthy: it must then
// hold every state that was reported before its loss.
void check_durability(Cluster& cluster, const TrackedJob& job);

// Checks one reply against the five promises, reports violations to `cluster`, and updates
// job.reported_state. `reply` is null if the job was not found.
void check_reply(Cluster& cluster, bool is_fault_free, TrackedJob& job, ReportedState at_request,
                 const Job* reply);

}  // namespace neroli::simulation
