#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <string>
#include <utility>

#include "engine/driver/rejected_steps.h"
#include "engine/resources/attempt_context.h"

namespace neroli {

// How a job continues after a failed attempt.
struct FailureResponse {
  Duration retry_delay{};
  bool requests_driver_change = false;  // The driver is likely to be the faulty node.
};

// Returns true if another driver is likely to get many more members than the `member_count` of this
// one, whose link check has found `unreachable_count` failed links of its own.
bool is_driver_cut_off(std::size_t member_count, std::size_t unreachable_count);

// Decides on the failures of one job, from those that have occurred since its search last advanced.
// Performs no I/O and reads no clock.
class FailurePolicy {
 public:
  explicit FailurePolicy(const NodeResources& node) : node_(node) {}

  // `progress` is SearchState.progress after a round. Returns true if it is the greatest so far.
  bool record_progress(std::uint64_t progress);
  // state.step is the last one that the driver has begun.
  FailureResponse handle_failure(const wire::Failure& failure, const wire::SearchState& state);

  // Until it advances, the search must not resume at this step or a later one, in any history.
  [[nodiscard]] std::uint64_t get_first_rejected_step() const {
    return recent_.first_rejected_step;
  }
  // These remain rejected after the search has advanced.
  [[nodiscard]] const RejectedSteps& get_rejected_steps() const { return rejected_steps_; }
  // Returns true once after digests have differed. The entries from the next resumed step on can
  // be the cause, so they must not be used again.
  bool take_mismatch() { return std::exchange(recent_.has_mismatch, false); }
  [[nodiscard]] std::uint32_t get_mismatch_count() const { return recent_.mismatch_count; }
  [[nodiscard]] const std::string& get_mismatch_detail() const { return recent_.mismatch_detail; }
  [[nodiscard]] wire::Mismatches describe_mismatches() const;
  // Continues the count of an earlier driver, unless this one knows more.
  void adopt_mismatches(const wire::Mismatches& mismatches);

 private:
  // The failures since the search last passed max_progress_.
  struct RecentFailures {
    std::uint32_t attempt_count = 0;
    std::uint32_t lost_trace_entry_count = 0;
    std::uint32_t mismatch_count = 0;
    std::string mismatch_detail;  // Of the last one.
    bool has_mismatch = false;
    std::set<NodeId> lost_peer_ids;  // Links between these and the driver have failed.
    std::uint64_t first_rejected_step = ~std::uint64_t{0};
  };

  const NodeResources& node_;
  std::uint64_t max_progress_ = 0;
  RecentFailures recent_;
  RejectedSteps rejected_steps_;
  bool has_read_corrupt_data_ = false;  // On the driver, at any progress.
};

}  // namespace neroli
