#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include <array>
#include <string_view>
#include "jobs/search_service.h"
#include "runtime/environment.h"

namespace neroli {

inline constexpr std::size_t kMaxTagBytes = 128;

struct JobOptions {
  std::uint64_t max_positions = 0;  // The job fails beyond this count. 0: no limit.
  bool find_hardest_start = false;
  bool force = false;  // Search even if a stored result exists.
  RepresentationKind representation = RepresentationKind::kAuto;
  bool analyze = false;

  [[nodiscard]] bool needs_search() const {
    return force || representation != RepresentationKind::kAuto;
  }
  bool operator==(const JobOptions&) const = default;
};

// Submissions with the same nonempty key, puzzle and options are the same job.
struct JobSubmission {
  std::string name;
  std::string canonical_puzzle;  // From serialize_puzzle.
  std::string idempotency_key;   // Empty: a random key.
  JobOptions options;
  std::string tag{};  // Empty: none. Like the name, it does not enter the ID.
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
  std::string canonical_puzzle;
  JobOptions options;
  std::chrono::system_clock::time_point submitted_at;
  JobState state = JobState::kQueued;

  std::optional<NodeId> driver_id;         // While queued or running.
  std::string waiting_reason;              // While queued; can be empty.
  std::optional<SearchProgress> progress;  // Set if and only if running.
  std::optional<SearchOutcome> outcome;    // Set if and only if complete.
  double elapsed_seconds = 0;              // When complete: from submission to result.
  // When complete without a search: the ID of the job whose result and counters `outcome` repeats.
  std::string reused_job_id;
  std::string error;  // When failed.

  [[nodiscard]] bool has_ended() const {
    return state != JobState::kQueued && state != JobState::kRunning;
  }
};

}  // namespace neroli
