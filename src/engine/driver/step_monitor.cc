#include "engine/driver/step_monitor.h"

#include <algorithm>
#include <map>
#include <utility>

#include "engine/algorithm/search_state.h"

namespace neroli {

StepMonitor::StepMonitor(SearchNode& node, const std::string& job_id, std::uint64_t attempt_id,
                         const wire::SearchState& state,
                         std::function<void(NodeId)> handle_straggler)
    : node_(node), state_(state), handle_straggler_(std::move(handle_straggler)) {
  call_.set_job_id(job_id);
  call_.mutable_query_activity()->set_attempt_id(attempt_id);
}

void StepMonitor::schedule_check() {
  // The queries of a wide search cost more, and a straggler has less of its work.
  constexpr std::uint32_t kSmallWidth = 16;
  constexpr std::uint32_t kLargeWidth = 64;
  const Duration interval = node_.get_resources().tuning.straggler_timeout *
                            std::clamp(state_.width(), kSmallWidth, kLargeWidth) / kLargeWidth;
  // A straggler delays a long step by a small part before the next query.
  constexpr int kIntervalsPerStepAge = 16;
  const Clock& clock = *node_.get_environment().clock;
  const Duration step_age = clock.get_time() - round_check_time_;
  timer_ = node_.get_environment().clock->start_timer(
      std::max(interval, step_age / kIntervalsPerStepAge), [this, &clock] {
        if (is_search_ended(state_)) return;
        if (std::exchange(checked_round_, state_.round()) != state_.round() ||
            !node_.is_member_in_step(call_.query_activity().attempt_id())) {
          detector_ = {};
          round_check_time_ = clock.get_time();
        } else if (state_.width() > 1 && state_.action() == wire::ROUND_ACTION_STEP &&
                   !has_spilled(state_) &&
                   forecast_frontier_size(state_) / state_.width() >=
                       node_.get_resources().tuning.min_monitored_position_count) {
          return query_members();
        }
        schedule_check();
      });
}

void StepMonitor::query_members() {
  const auto handle_replies = [this, weak_self = weak_from_this()](const GatherReplies& replies) {
    const std::shared_ptr<StepMonitor> self = weak_self.lock();
    if (!self) return;
    schedule_check();
    std::map<NodeId, wire::StepProgress> members;
    for (const auto& [node_id, reply] : replies) {
      wire::ActivityReply activity;
      if (activity.ParseFromString(reply.payload) && activity.has_step_progress() &&
          activity.step_progress().round() == state_.round())
        members[node_id] = activity.step_progress();
    }
    if (checked_round_ != state_.round()) return;
    if (const auto node_id =
            detector_.add_progress(members, node_.get_resources().tuning.straggler_timeout))
      handle_straggler_(*node_id);
  };
  std::vector<NodeId> owner_ids = list_member_node_ids(state_);
  owner_ids.resize(state_.width());
  node_.call_nodes(call_, std::move(owner_ids), handle_replies);
}

}  // namespace neroli
