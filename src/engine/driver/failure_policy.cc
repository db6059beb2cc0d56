#include "engine/driver/failure_policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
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
constexpr Duration kCapacityRetryDelay = std::chrono::seconds(30);
// An absent node may be able to spill, so its reboot must not fail the job.
constexpr std::chrono::minutes kAbsentNodeTimeout{10};

}  // namespace

bool is_driver_cut_off(std::size_t member_count, std::size_t unreachable_count) {
  return unreachable_count >= kLostPeerCountForDriverChange && unreachable_count > member_count;
}

bool has_successor(const InviteReplies& replies, NodeId driver_id, std::size_t node_count) {
  const auto get_rank = [](const wire::InviteReply& reply) {
    return std::pair(reply.is_stopping() || reply.has_storage_failure(), reply.is_leaving());
  };
  // A worker cannot drive.
  return std::any_of(replies.begin(), replies.lower_bound(node_count), [&](const auto& entry) {
    return get_rank(entry.second) < get_rank(replies.at(driver_id));
  });
}

bool FailurePolicy::record_progress(std::uint64_t progress) {
  if (progress <= max_progress_) return false;
  max_progress_ = progress;
  recent_ = {};
  return true;
}

FailureResponse FailurePolicy::handle_failure(const wire::Failure& failure, std::uint64_t step) {
  if (is_storage_failure(failure)) record_probe("engine.disk_failure");
  if (failure.cause() == wire::FAILURE_CAUSE_MISMATCH) {
    recent_.first_rejected_step = std::min(recent_.first_rejected_step, step);
    recent_.has_mismatch = true;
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

FailureResponse respond_to_storage_failure(const InviteReplies& replies, const NodeResources& node,
                                           const std::set<NodeId>& unready_ids,
                                           const std::map<NodeId, Duration>& absence_times,
                                           Duration wait_time) {
  bool is_repeated = true;
  std::size_t failed_count = 0;
  std::optional<NodeId> unreadable_id;
  for (const auto& [node_id, reply] : replies) {
    if (node_id >= node.node_count) continue;  // A worker cannot drive.
    // The job would pass back and forth between the ready nodes.
    if (!reply.has_storage_failure() && unready_ids.contains(node_id)) continue;
    ++failed_count;
    if (!reply.has_storage_failure())
      return {.retry_delay = kDriverChangeDelay, .hands_over = true};
    is_repeated &= reply.storage_failure_count() > 1;
    if (is_read_error(reply.storage_failure())) unreadable_id = node_id;
  }
  // The other nodes may have failed only because they were too small to replace that one.
  const NodeId named_id = unreadable_id.value_or(node.node_id);
  const std::string cause = fmt::format(
      "{} of {} nodes cannot {} (node {}: {})", failed_count, node.node_count,
      unreadable_id ? "continue the search" : "store the positions that exceed their memory",
      named_id, replies.at(named_id).storage_failure().detail());
  const char* const remedy =
      unreadable_id ? "repair or replace that disk" : "add disk space, memory or nodes";
  // Several disks fail one after another, and some may work again: they get one later retry. So
  // does an unreadable one.
  if (failed_count == node.node_count &&
      ((node.node_count == 1 && !unreadable_id) || is_repeated)) {
    return {.error = fmt::format("{}; {}", cause, remedy)};
  }
  const std::size_t absent_count = std::ranges::count_if(absence_times, [&](const auto& entry) {
    const auto reply = replies.find(entry.first);
    return entry.second >= kAbsentNodeTimeout &&
           (reply == replies.end() || !reply->second.has_storage_failure());
  });
  if (2 * failed_count > node.node_count && failed_count + absent_count == node.node_count &&
      is_repeated && wait_time >= kAbsentNodeTimeout) {
    return {.error = fmt::format("{}, and no other node has been ready for {} minutes; {}", cause,
                                 kAbsentNodeTimeout.count(), remedy)};
  }
  record_probe("engine.wait_for_capacity");
  return {.retry_delay = kCapacityRetryDelay,
          .waiting_reason = fmt::format("{}; waiting for {} or other nodes", cause,
                                        unreadable_id ? "that disk" : "disk space")};
}

}  // namespace neroli
