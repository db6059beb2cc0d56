#include "engine/driver/failure_policy.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

// When the links to this many peers fail, the likelier cause is their common end.
constexpr std::size_t kLostPeerCountForDriverChange = 3;
// A driver that cannot read its disk loses each copy of a trace entry that it is given.
constexpr std::uint32_t kLostTraceEntryCountForDriverChange = 5;
constexpr Duration kRetryDelayStep = std::chrono::milliseconds(25);
constexpr std::uint32_t kMaxBackoffFactor = 20;

}  // namespace

bool is_driver_cut_off(std::size_t member_count, std::size_t unreachable_count) {
  return unreachable_count >= kLostPeerCountForDriverChange && unreachable_count > member_count;
}

bool FailurePolicy::record_progress(std::uint64_t progress) {
  if (progress <= max_progress_) return false;
  max_progress_ = progress;
  recent_ = {};
  return true;
}

wire::Mismatches FailurePolicy::describe_mismatches() const {
  wire::Mismatches mismatches;
  mismatches.set_progress(max_progress_);
  mismatches.set_count(recent_.mismatch_count);
  if (recent_.mismatch_count > 0) mismatches.set_first_rejected_step(recent_.first_rejected_step);
  mismatches.set_detail(recent_.mismatch_detail);
  return mismatches;
}

void FailurePolicy::adopt_mismatches(const wire::Mismatches& mismatches) {
  if (mismatches.count() == 0) return;
  record_progress(mismatches.progress());
  if (mismatches.progress() < max_progress_ || mismatches.count() <= recent_.mismatch_count) return;
  recent_.mismatch_count = mismatches.count();
  recent_.mismatch_detail = mismatches.detail();
  recent_.has_mismatch = true;
  recent_.first_rejected_step =
      std::min(recent_.first_rejected_step, mismatches.first_rejected_step());
}

FailureResponse FailurePolicy::handle_failure(const wire::Failure& failure,
                                              const wire::SearchState& state) {
  if (is_storage_failure(failure)) record_probe("engine.disk_failure");
  if (failure.cause() == wire::FAILURE_CAUSE_MISMATCH) {
    recent_.first_rejected_step = std::min(recent_.first_rejected_step, state.step());
    rejected_steps_.reject_step(state);
    recent_.has_mismatch = true;
    ++recent_.mismatch_count;
    recent_.mismatch_detail = failure.detail();
    record_probe("engine.rejected_step");
  }
  FailureResponse response;
  if (failure.cause() == wire::FAILURE_CAUSE_CORRUPT && failure.reporter_id() == node_.node_id) {
    response.requests_driver_change = std::exchange(has_read_corrupt_data_, true);
  }
  if (failure.cause() == wire::FAILURE_CAUSE_LOST_TRACE_ENTRY) {
    response.requests_driver_change =
        ++recent_.lost_trace_entry_count >= kLostTraceEntryCountForDriverChange;
  }
  response.requests_driver_change |=
      failure.cause() == wire::FAILURE_CAUSE_STARVATION && failure.suspect_id() == node_.node_id;
  std::set<NodeId> link_ends{failure.reporter_id(), failure.suspect_id()};
  // A refusal mostly shows a crash. Otherwise, the link check finds the driver cut off.
  if (failure.cause() == wire::FAILURE_CAUSE_LINK && link_ends.erase(node_.node_id) > 0) {
    recent_.lost_peer_ids.merge(link_ends);
    response.requests_driver_change = recent_.lost_peer_ids.size() >= kLostPeerCountForDriverChange;
  }
  response.retry_delay = kRetryDelayStep * std::min(recent_.attempt_count++, kMaxBackoffFactor);
  return response;
}

}  // namespace neroli
