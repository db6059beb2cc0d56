#include "engine/driver/failure_policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

// When the links to this many peers fail, the likelier cause is their common end.
constexpr std::size_t kLostPeerCountToResign = 3;
// A corrupt shard is removed when it is read, so two failures can be due to its two copies.
constexpr std::uint32_t kCorruptionCountToReject = 3;
constexpr std::uint32_t kMaxBackoffFactor = 20;
constexpr Duration kCapacityRetryDelay = std::chrono::seconds(30);

}  // namespace

bool is_driver_cut_off(std::size_t member_count, std::size_t unreachable_count) {
  return unreachable_count >= kLostPeerCountToResign && unreachable_count > member_count;
}

void FailurePolicy::record_progress(std::uint64_t progress) {
  if (progress <= max_progress_) return;
  max_progress_ = progress;
  recent_ = {};
}

FailureResponse FailurePolicy::handle_failure(const wire::Failure& failure,
                                              std::uint64_t checkpoint_id,
                                              const std::vector<NodeId>& usable_ids) {
  if (failure.cause() == wire::FAILURE_CAUSE_DISK) return handle_disk_failure(failure, usable_ids);
  if (failure.cause() == wire::FAILURE_CAUSE_CORRUPT &&
      ++recent_.corruption_counts[checkpoint_id] >= kCorruptionCountToReject) {
    rejected_checkpoint_ids_.insert(checkpoint_id);
  }
  FailureResponse response;
  std::set<NodeId> link_ends{failure.reporter_id(), failure.suspect_id()};
  if (failure.cause() == wire::FAILURE_CAUSE_LINK && link_ends.erase(node_.node_id) > 0) {
    recent_.lost_peer_ids.merge(link_ends);
    response.resigns = recent_.lost_peer_ids.size() >= kLostPeerCountToResign;
  }
  response.retry_delay =
      node_.tuning.tick_interval * std::min(recent_.attempt_count++, kMaxBackoffFactor) / 4;
  return response;
}

FailureResponse FailurePolicy::handle_disk_failure(const wire::Failure& failure,
                                                   std::vector<NodeId> usable_ids) {
  record_probe("engine.disk_failure");
  // The driver stays a member without work; its second failure means that no other node can help.
  const bool is_repeated = !diskless_ids_.insert(failure.reporter_id()).second;
  std::erase_if(usable_ids, [this](NodeId node_id) { return is_diskless(node_id); });
  if (!usable_ids.empty() && !is_repeated) return {};

  const std::string cause = fmt::format(
      "{} of {} nodes cannot store the positions that exceed their memory (node {}: {})",
      diskless_ids_.size(), node_.node_count, failure.reporter_id(), failure.detail());
  // Several disks fail one after another, and some may work again: they get one later retry.
  if (diskless_ids_.size() == node_.node_count &&
      (node_.node_count == 1 || std::exchange(recent_.have_all_disks_failed, true))) {
    return {.error = cause + "; add disk space, memory or nodes"};
  }
  record_probe("engine.wait_for_capacity");
  diskless_ids_.clear();
  return {.retry_delay = kCapacityRetryDelay,
          .waiting_reason = cause + "; waiting for disk space or other nodes"};
}

}  // namespace neroli
