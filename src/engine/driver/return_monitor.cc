#include "engine/driver/return_monitor.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

namespace neroli {
namespace {

double sum_durations(std::ranges::input_range auto&& durations) {
  const auto values = durations | std::views::values;
  return std::accumulate(values.begin(), values.end(), 0.0);
}

}  // namespace

ReturnMonitor::ReturnMonitor(SearchNode& node, std::shared_ptr<MemberSelector> selector,
                             std::shared_ptr<RecoveryInput> input, const RecoveryPlan& plan,
                             Callbacks callbacks)
    : node_(node),
      environment_(node.get_environment()),
      selector_(std::move(selector)),
      input_(std::move(input)),
      durations_(plan.durations),
      callbacks_(std::move(callbacks)) {}

void ReturnMonitor::schedule_check() {
  timer_ = environment_.clock->start_timer(node_.get_resources().tuning.silence_timeout,
                                           [this] { invite_returned_nodes(); });
}

void ReturnMonitor::invite_returned_nodes() {
  std::vector<NodeId> node_ids = callbacks_.list_reachable_nodes();
  std::erase_if(node_ids, [this](NodeId node_id) { return input_->replies.contains(node_id); });
  if (node_ids.empty() || !is_restart_repaid({})) return schedule_check();
  std::vector<NodeId> member_ids;
  std::ranges::transform(input_->members, std::back_inserter(member_ids), &wire::MemberId::node_id);
  selector_->invite_returned_nodes(std::move(node_ids), std::move(member_ids),
                                   callbacks_.list_usable_nodes(),
                                   [weak_self = weak_from_this()](MemberSelection selection) {
                                     if (const auto self = weak_self.lock())
                                       self->plan_again(std::move(selection));
                                   });
}

void ReturnMonitor::plan_again(MemberSelection selection) {
  if (selection.members.empty() && selection.draining_nodes.empty()) return schedule_check();
  RecoveryInput& input = *input_;
  for (const auto* members : {&selection.members, &selection.draining_nodes}) {
    for (const wire::MemberId& member : *members) {
      returned_ids_.push_back(member.node_id());
      input.replies.insert(selection.replies.extract(member.node_id()));
    }
  }
  input.members.insert(input.members.end() - static_cast<std::ptrdiff_t>(input.draining_node_count),
                       selection.members.begin(), selection.members.end());
  input.members.insert(input.members.end(), selection.draining_nodes.begin(),
                       selection.draining_nodes.end());
  input.draining_node_count += selection.draining_nodes.size();
  input.continuations.merge(selection.continuations);
  const auto durations = std::make_shared<ReplayDurations>();
  environment_.compute_executor->submit_short_work(
      [durations, shared_input = input_, resources = node_.get_resources()] {
        *durations = plan_recovery(*shared_input, resources).durations;
      },
      [durations, weak_self = weak_from_this()] {
        const std::shared_ptr<ReturnMonitor> self = weak_self.lock();
        if (!self) return;
        // The durations omit the steps that follow an older state, and a new start has none.
        const bool is_comparable =
            !durations->empty() && durations->rbegin()->first >= self->durations_.rbegin()->first;
        is_comparable && self->is_restart_repaid(*durations)
            ? self->callbacks_.end_attempt(self->returned_ids_)
            : self->schedule_check();
      });
}

// The listings lack what the running replay has logged, so `new_durations` are an upper bound.
bool ReturnMonitor::is_restart_repaid(const ReplayDurations& new_durations) const {
  const auto current = durations_.lower_bound(callbacks_.get_replayed_step());
  const double remaining = sum_durations(std::ranges::subrange(current, durations_.end()));
  const double saving = remaining - sum_durations(new_durations);
  // The current step can be about to end.
  const double begun = sum_durations(std::ranges::subrange(durations_.begin(), std::next(current)));
  const Duration elapsed = environment_.clock->get_time() - start_time_;
  return 2 * saving > remaining &&
         elapsed * (saving / begun) > node_.get_resources().tuning.silence_timeout;
}

}  // namespace neroli
