#include "engine/driver/remote_time_monitor.h"

#include <algorithm>

#include "engine/algorithm/search_state.h"

namespace neroli {
namespace {

constexpr Duration kRemoteTimeInterval = std::chrono::milliseconds(500);

}  // namespace

RemoteTimeMonitor::RemoteTimeMonitor(SearchNode& node, const std::string& job_id,
                                     std::uint64_t attempt_id, const wire::SearchState& state,
                                     SearchTime& search_time)
    : node_(node), state_(state), search_time_(search_time) {
  call_.set_job_id(job_id);
  call_.mutable_query_activity()->set_attempt_id(attempt_id);
}

void RemoteTimeMonitor::schedule_check() {
  timer_ = node_.get_environment().clock->start_timer(
      kRemoteTimeInterval, [this, round = state_.round(), earlier = search_time_.get_idle_time()] {
        if (is_search_ended(state_)) return;
        // A longer time includes a suspension of this process, which does not count.
        const Duration idle_time = search_time_.get_idle_time() - earlier;
        if (state_.round() != round || state_.members_size() <= 1 ||
            idle_time < kRemoteTimeInterval / 2 || idle_time > 2 * kRemoteTimeInterval)
          return schedule_check();
        query_members(std::min(idle_time, kRemoteTimeInterval));
      });
}

// As at the end of a round, the time does not count while any member waits for a thread.
void RemoteTimeMonitor::query_members(Duration idle_time) {
  const auto handle_replies = [this, idle_time,
                               weak_self = weak_from_this()](const GatherReplies& replies) {
    const std::shared_ptr<RemoteTimeMonitor> self = weak_self.lock();
    if (!self) return;
    wire::ActivityReply merged;
    for (const auto& [node_id, reply] : replies) {
      wire::ActivityReply activity;
      if (activity.ParseFromString(reply.payload)) merged.MergeFrom(activity);
    }
    if (merged.has_task() && !merged.waits_for_thread()) search_time_.add_remote_time(idle_time);
    schedule_check();
  };
  node_.call_nodes(call_, list_member_node_ids(state_), handle_replies);
}

}  // namespace neroli
