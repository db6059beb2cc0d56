#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "tests/simulation/cluster.h"
#include "tests/simulation/puzzle_pool.h"

namespace neroli::simulation {

// What the clients know about one job.
struct TrackedJob {
  const SolvedPuzzle* puzzle = nullptr;
  JobSubmission submission;
  std::string id;
  bool is_cancellation_requested = false;
  RecordState reported_state = RecordState::kAbsent;  // The highest in any reply so far.
  std::size_t early_submission_count = 0;  // Those that started before any reply showed the job.
  std::optional<std::chrono::system_clock::time_point> submitted_at = std::nullopt;

  [[nodiscard]] bool has_ended() const { return reported_state > RecordState::kSubmitted; }
};

// Checks one reply against the five promises, reports violations to `cluster`, and updates
// job.reported_state. `reply` is null if the job was not found. `state_at_request` is
// job.reported_state at the start of the request.
void check_reply(Cluster& cluster, bool is_fault_free, TrackedJob& job,
                 RecordState state_at_request, const Job* reply);

}  // namespace neroli::simulation
