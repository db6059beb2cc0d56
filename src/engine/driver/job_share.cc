// How a JobDriver gets its machines.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/balance/storage_limits.h"
#include "engine/driver/job_driver.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

// By then, the coordinator has replaced a dead machine.
constexpr Duration kReplacementTimeout = std::chrono::seconds(3);

}  // namespace

std::vector<NodeId> JobDriver::list_reachable_nodes() const {
  std::vector<NodeId> node_ids = host_.list_live_nodes();
  std::erase_if(node_ids, [&](NodeId node_id) {
    return node_id == environment_.node_id || exclusions_.is_excluded(node_id);
  });
  node_ids.push_back(environment_.node_id);
  return node_ids;
}

std::vector<NodeId> JobDriver::list_usable_nodes() const {
  std::vector<NodeId> node_ids = list_reachable_nodes();
  std::erase_if(node_ids, [this](NodeId node_id) { return !share_.contains_machine(node_id); });
  return node_ids;
}

std::vector<NodeId> JobDriver::select_machines() {
  const auto is_node = [this](NodeId node_id) {
    return environment_.configuration->contains(node_id);
  };
  std::vector<NodeId> worker_ids = list_reachable_nodes();
  std::erase_if(worker_ids, is_node);
  join_policy_.observe_workers(std::move(worker_ids), environment_.clock->get_time());

  std::vector<NodeId> member_ids = list_member_node_ids(state_);
  std::ranges::sort(member_ids);
  std::vector<NodeId> node_ids = list_usable_nodes();
  const std::size_t candidate_count = std::ranges::stable_partition(node_ids, [&](NodeId node_id) {
                                        return is_node(node_id) ||
                                               std::ranges::binary_search(member_ids, node_id) ||
                                               attempt_->selector->has_added_member(node_id);
                                      }).size();
  const std::size_t member_count = node_ids.size() - candidate_count;
  const std::size_t joining_count =
      join_policy_.count_joining_workers(member_count, candidate_count);
  if (joining_count < candidate_count) record_probe("engine.decline_workers");
  node_ids.resize(member_count + joining_count);
  return node_ids;
}

void JobDriver::update_demand() {
  if (attempt_->is_driver_idle) share_.set_driver_idle();
  const std::optional<ShareDemand> demand = share_.update_demand(
      state_,
      is_waiting_for_tables_ ||
          attempt_->member->get_context()->prepared->catalog.exceeds_table_budget(),
      join_policy_.count_repaying_machines());
  update_claim();
  if (!demand) return;
  host_.request_share(request_.job_id, *demand, [weak_self = weak_from_this()](MachineShare share) {
    if (const auto self = weak_self.lock()) self->handle_share(std::move(share));
  });
}

void JobDriver::handle_share(MachineShare share) {
  spdlog::info("job {}: its share at depth {} has {} machines", request_.job_id, state_.depth(),
               share.machine_ids.size());

  share_.set_share(std::move(share));
  if (is_parked_ && request_.claim->is_granted() && !share_.is_share_empty())
    return unpark_search();
  if (!attempt_ || attempt_->has_failed) return;
  update_claim();
  attempt_->selector->clear_invite_delay();
  if (const auto action = std::exchange(attempt_->continue_on_share, nullptr)) {
    waiting_reason_.clear();
    share_.is_share_empty() ? wait_for_share(action) : action();
  }
  if (attempt_ && !park_search()) invite_missing_nodes();
}

// A handover keeps its thread until the previous driver can leave, which bounds their number.
void JobDriver::update_claim() {
  const bool is_handover = request_.claim->get_demand().phase == JobPhase::kHandover;
  if (is_handover ? attempt_->is_replaying || attempt_->may_need_draining_nodes
                  : !share_.has_demand())
    return;
  const bool is_idle = share_.has_demand() && (!share_.get_share() || share_.is_share_empty());
  must_park_search_ &= is_idle;
  request_.claim->update_grant({request_.claim->get_demand().phase, claimed_bytes_, 0, is_idle},
                               [weak_self = weak_from_this()] {
                                 const auto self = weak_self.lock();
                                 if (!self) return;
                                 self->must_park_search_ = true;
                                 self->park_search();
                               });
}

void JobDriver::release_attempt() {
  timer_ = nullptr;
  end_attempt();
  node_.release_puzzle(*node_.get_job(request_.job_id));
}

bool JobDriver::park_search() {
  // The driver's state, the log's index and the forecast.
  constexpr std::uint64_t kParkedBytes = 16 << 10;
  if (!must_park_search_ || !attempt_ || !attempt_->continue_on_share || !share_.is_share_empty() ||
      attempt_->may_need_draining_nodes || !suspend_alone())
    return false;
  record_probe("engine.park_search");
  release_attempt();
  is_parked_ = true;
  request_.claim->update_grant({request_.claim->get_demand().phase,
                                kParkedBytes + (4 * request_.canonical_puzzle.size()), 0,
                                /*is_idle=*/true, /*is_parked=*/true});
  return true;
}

// A job with machines must not wait for the memory of those without any.
void JobDriver::unpark_search() {
  if (!std::exchange(is_parked_, false)) return;
  must_park_search_ = false;
  PhaseDemand demand = request_.claim->get_demand();
  demand.memory_bytes = claimed_bytes_;
  demand.is_parked = false;
  request_.claim->update_grant(demand);
  begin_attempt(/*is_recovery=*/true);
}

void JobDriver::release_share() {
  if (share_.clear_demand()) host_.release_share(request_.job_id);
}

void JobDriver::wait_for_share(std::function<void()> action) {
  attempt_->continue_on_share = std::move(action);
  update_claim();
  const std::optional<MachineShare>& share = share_.get_share();
  if (!share) waiting_reason_ = "the coordinator has not yet granted any machines";
  if (!share || !share->machine_ids.empty()) return;
  record_probe("engine.wait_for_share");
  waiting_reason_ = "other large jobs are using every machine, such as " + share->blocking_job_id;
}

// The other members wait within the next round, where their pins could keep a job with a share from
// building its plan. The call is repeated, because it can be lost or find a task running.
void JobDriver::schedule_pause_notification(Duration delay) {
  const auto notify_members = [this, delay] {
    if (!attempt_->continue_on_share) return;
    wire::SearchCall call = create_activity_query();
    call.mutable_query_activity()->set_is_driver_paused(true);
    node_.call_nodes(call, list_member_node_ids(state_), [](const GatherReplies&) {});
    schedule_pause_notification(std::min(2 * delay, tuning_.stall_timeout));
  };
  attempt_->pause_notification_timer =
      environment_.clock->start_timer(delay, bind_to_attempt(notify_members));
}

// A node that cannot hold the search's tables stays out, and no later choice exceeds a member.
void JobDriver::update_memory_requirements() {
  RepresentationCatalog& catalog = attempt_->member->get_context()->prepared->catalog;
  const std::uint64_t own_capacity_bytes = environment_.memory_accountant.get_capacity_bytes();
  attempt_->selector->set_min_capacity(
      std::max(std::min(state_.min_capacity_bytes(), own_capacity_bytes),
               state_.representation_id() == 0 ? 0 : catalog.compute_min_capacity_bytes()));
  attempt_->selector->set_needs_all_machines(has_spilled(state_));
  catalog.set_member_capacity(attempt_->selector->get_member_capacity());
  catalog.set_has_share(share_.get_share() && !share_.is_share_empty());
}

// A member gets its first ranges before its first report.
void JobDriver::report_idle_storage(wire::RoundSummary& directives) const {
  const int member_count = state_.members_size();
  for (int slot = static_cast<int>(state_.width());
       slot < member_count + directives.added_members_size(); ++slot) {
    const wire::MemberId& member =
        slot < member_count ? state_.members(slot) : directives.added_members(slot - member_count);
    report_storage(slot, attempt_->selector->get_storage_bytes(member.node_id()),
                   attempt_->run_bytes_per_member, directives);
  }
}

void JobDriver::invite_first_members() {
  update_memory_requirements();
  const auto send_invitation = bind_to_attempt([this] {
    attempt_->continue_on_share = nullptr;
    // A link check can outlast the wait for missing nodes, and another one would repeat it.
    outage_start_time_ = outage_start_time_.value_or(environment_.clock->get_time());
    std::optional<std::vector<NodeId>> usable_ids;
    if (share_.get_share() && !share_.is_share_empty()) usable_ids = select_machines();
    // The share of a narrow search can consist of nodes whose disks are full.
    if (node_.get_counters(request_.job_id)->storage_failures.last)
      usable_ids = list_reachable_nodes();
    attempt_->selector->invite_first_members(
        list_reachable_nodes(), usable_ids,
        bind_to_attempt(std::bind_front(&JobDriver::plan_resumption, this)));
  });
  if (!share_.get_share() || !list_usable_nodes().empty() || !leaving_ids_.empty())
    return send_invitation();
  // The replay would run on this node, which belongs to another job.
  wait_for_share(send_invitation);
  timer_ = environment_.clock->start_timer(
      kReplacementTimeout, bind_to_attempt([=, this] {
        if (attempt_->continue_on_share && !attempt_->stall_detector && !share_.is_share_empty())
          send_invitation();
      }));
}

void JobDriver::invite_missing_nodes() {
  update_memory_requirements();
  const bool has_members = attempt_->stall_detector != nullptr && !attempt_->is_replaying;
  if (!share_.get_share() || share_.is_share_empty() || !has_members) return;
  const std::vector<NodeId> node_ids = select_machines();
  // The attempt's exchange grids and buffers are planned for far fewer machines.
  if (environment_.roster->get_size() >= 2 * attempt_->roster_size) {
    if (std::ssize(node_ids) > state_.members_size()) request_handover();
    return;
  }
  attempt_->selector->invite_missing_members(
      node_ids, state_, bind_to_attempt([this](const MemberSelection& selection) {
        if (!has_spilled(state_) &&
            !join_policy_.is_join_repaid(state_.members_size(), selection.members.size())) {
          for (const wire::MemberId& member : selection.members)
            attempt_->selector->remove_member(member.node_id());
          return;
        }
        record_probe("engine.add_members");
        attempt_->directives.mutable_added_members()->Add(selection.members.begin(),
                                                          selection.members.end());
      }));
}

}  // namespace neroli
