#include "engine/driver/stall_detector.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"

namespace neroli {
namespace {

bool has_active_member(const GatherReplies& replies) {
  return std::ranges::any_of(replies, [](const auto& entry) {
    wire::ActivityReply reply;
    return reply.ParseFromString(entry.second.payload) && reply.is_active();
  });
}

}  // namespace

StallDetector::StallDetector(SearchNode& node, const std::string& job_id, std::uint64_t attempt_id,
                             const wire::SearchState& state, std::function<void()> handle_stall)
    : node_(node), state_(state), handle_stall_(std::move(handle_stall)) {
  call_.set_job_id(job_id);
  call_.mutable_query_activity()->set_attempt_id(attempt_id);
}

void StallDetector::schedule_check() {
  timer_ = node_.get_environment().clock->start_timer(
      node_.get_resources().tuning.stall_timeout, [this] {
        if (is_search_ended(state_)) return;
        node_.is_member_active(call_.query_activity().attempt_id())
            ? schedule_check()
            : query_members(/*is_confirmation=*/false);
      });
}

void StallDetector::query_members(bool is_confirmation) {
  const auto handle_replies = [this, is_confirmation,
                               weak_self = weak_from_this()](const GatherReplies& replies) {
    const std::shared_ptr<StallDetector> self = weak_self.lock();
    if (!self) return;
    // Without its own reply, this node was too slow to receive the others.
    if (has_active_member(replies) || !replies.contains(node_.get_environment().node_id)) {
      schedule_check();
      return;
    }
    // A jump of the clock makes a member that is between two tasks look idle, until its next one.
    if (!is_confirmation) {
      timer_ = node_.get_environment().clock->start_timer(
          node_.get_resources().tuning.stall_timeout / 10, [this] {
            if (!is_search_ended(state_)) query_members(/*is_confirmation=*/true);
          });
      return;
    }
    record_probe("engine.stalled_attempt");
    handle_stall_();
  };
  node_.call_nodes(call_, list_member_node_ids(state_), handle_replies, has_active_member);
}

}  // namespace neroli
