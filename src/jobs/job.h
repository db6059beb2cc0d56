#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include <array>
#include <string_view>
#include "jobs/search_outcome.h"
#include "runtime/environment.h"

namespace neroli {

inline constexpr std::size_t kMaxTagBytes = 128;
inline constexpr std::size_t kMaxOwnerBytes = 128;
// The jobs of a larger batch form a pack, and other jobs of their priority precede them.
inline constexpr std::size_t kMaxSingleBatchSize = 8;

enum class JobPriority : std::int8_t { kLow = -1, kNormal = 0, kHigh = 1 };
// From kLow to kHigh.
inline constexpr std::array<std::string_view, 3> kJobPriorityNames{"low", "normal", "high"};

inline std::string_view get_priority_name(JobPriority priority) {
  return kJobPriorityNames.at(static_cast<int>(priority) + 1);
}

// Submissions with the same nonempty key, puzzle, options and owner are the same job.
struct JobSubmission {
  std::string name;
  std::string canonical_puzzle;  // From serialize_puzzle.
  std::string idempotency_key;   // Empty: a random key.
  JobOptions options;
  std::string tag{};  // Empty: none. Like the name, it does not enter the ID.
  JobPriority priority = JobPriority::kNormal;  // Does not enter the ID.
  bool is_in_pack = false;  // The submission is one of a pack that takes several calls.
  // If not empty, the record has this result of serialize_compact_puzzle instead.
  std::string compact_puzzle{};
  // The client waits this long for the job's end, so it does not need an earlier acceptance.
  Duration wait_timeout{};
  // The name of a designer, or empty for all administrators. Two owners share no job and no result.
  std::string owner{};
  std::string submitted_by{};  // The name of the token. Does not enter the ID.
};

// Only kComplete is final: a search that races with a failure or a cancellation can overtake it.
enum class JobState : std::uint8_t { kQueued, kRunning, kComplete, kCancelled, kFailed };
// Indexed by JobState.
inline constexpr std::array<std::string_view, 5> kJobStateNames{"queued", "running", "complete",
                                                                "cancelled", "failed"};

// A job as clients see it.
struct Job {
  std::string id;  // 64 lowercase hexadecimal digits.
  std::string name;
  std::string tag;
  std::string submitted_by;  // Empty for a job of release 0.4.1 or earlier.
  std::string canonical_puzzle;
  JobOptions options;
  JobPriority priority = JobPriority::kNormal;
  std::chrono::system_clock::time_point submitted_at;
  JobState state = JobState::kQueued;
  bool is_deleted = false;  // Then it counts as cancelled, and has only `id` and `submitted_at`.

  std::optional<NodeId> driver_id;  // While queued or running.
  std::string waiting_reason;       // While queued; can be empty.
  // While running. A failed or cancelled job keeps its last one, if it had started.
  std::optional<SearchProgress> progress;
  // Unless complete: the optimal solution, once a majority stores it.
  std::optional<std::vector<Move>> proven_solution;
  std::optional<SearchOutcome> outcome;  // Set if and only if complete.
  double elapsed_seconds = 0;            // When complete: from submission to result.
  // When complete without a search: the ID of the job whose result and counters `outcome` repeats.
  std::string reused_job_id;
  // When complete: release 0.4.0 or earlier may have mixed two attempts in a recovery of the
  // search.
  bool may_be_wrong = false;
  std::string error;  // When failed.

  [[nodiscard]] bool has_ended() const {
    return state != JobState::kQueued && state != JobState::kRunning;
  }
};

}  // namespace neroli
