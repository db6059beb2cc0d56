// How a JobDriver gets from one attempt to the next.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/driver/job_driver.h"
#include "engine/protocol/search_history.h"

namespace neroli {
namespace {

// With fewer members, an attempt costs less than waiting.
constexpr int kMinBurstMemberCount = 16;
constexpr Duration kMaxBurstDuration = std::chrono::seconds(10);
constexpr Duration kMaxFallbackDelay = std::chrono::seconds(60);

}  // namespace

void JobDriver::handle_failure(const wire::Failure& failure) {
  // An ended search needs no member: only its trace can still fail, or wait for a hung disk.
  if (!is_search_ended(state_) || attempt_->is_replaying ||
      failure.cause() == wire::FAILURE_CAUSE_HUNG_DISK)
    recover_from_failure(failure);
}

void JobDriver::recover_from_failure(const wire::Failure& failure) {
  if (attempt_->has_failed) return;
  spdlog::warn("job {}: attempt ended at depth {}: node {} reports on node {}: {}", request_.job_id,
               state_.depth(), failure.reporter_id(), failure.suspect_id(), failure.detail());
  if (is_corruption(failure)) record_probe("engine.recover_from_corruption");
  exclusions_.record_failure(failure);
  const FailureResponse response = failure_policy_.handle_failure(failure, state_.step());
  apply_response(response);

  const TimePoint now = environment_.clock->get_time();
  const bool is_burst = is_link_failure(failure) && state_.members_size() >= kMinBurstMemberCount &&
                        now < recovery_time_ + 2 * tuning_.silence_timeout;
  if (is_burst) wait_for_stable_nodes(list_usable_nodes().size(), now + kMaxBurstDuration);
}

// Each attempt during a burst of failures would end before its replay does.
void JobDriver::wait_for_stable_nodes(std::size_t live_count, TimePoint deadline) {
  record_probe("engine.wait_for_stable_nodes");
  timer_ = environment_.clock->start_timer(tuning_.silence_timeout, [this, live_count, deadline] {
    const std::size_t new_count = list_usable_nodes().size();
    new_count < live_count&& environment_.clock->get_time() < deadline
        ? wait_for_stable_nodes(new_count, deadline)
        : begin_attempt(/*is_recovery=*/true);
  });
}

void JobDriver::apply_response(const FailureResponse& response) {
  if (!response.error.empty()) {
    attempt_->has_failed = true;
    timer_ =
        environment_.clock->start_timer({}, [this, error = response.error] { fail_job(error); });
    return;
  }
  if (response.requests_driver_change || response.hands_over)
    request_driver_change(/*is_planned=*/response.hands_over);
  if (!response.waiting_reason.empty()) {
    waiting_reason_ = response.waiting_reason;
    is_waiting_for_storage_ = true;
    release_share();
    host_.release_slot(request_.job_id);
  }
  schedule_recovery(response.retry_delay);
}

void JobDriver::restart_attempt(const std::string& reason) {
  handle_failure(create_failure(wire::FAILURE_CAUSE_STOPPED, environment_.node_id,
                                environment_.node_id, reason));
}

void JobDriver::request_driver_change(bool is_planned) {
  host_.replace_driver(request_.job_id, environment_.node_id, attempt_->id, is_planned);
}

void JobDriver::schedule_recovery(Duration delay) {
  attempt_->has_failed = true;
  attempt_->stall_detector = nullptr;
  timer_ = environment_.clock->start_timer(delay, [this] { begin_attempt(true); });
}

void JobDriver::request_handover() {
  if (attempt_) attempt_->directives.set_requests_suspension(true);
}

bool JobDriver::handle_leave(NodeId node_id) {
  leaving_ids_.insert(node_id);
  const auto can_drive_on = [this](NodeId other_id) {
    return other_id < environment_.get_node_count() && !leaving_ids_.contains(other_id);
  };
  if (!attempt_ || is_every_node_leaving_ ||
      std::ranges::none_of(list_reachable_nodes(), can_drive_on))
    return false;
  if (attempt_->stall_detector && !attempt_->is_replaying && !attempt_->may_need_draining_nodes) {
    // A search that has never had a share is cheap to repeat.
    const bool is_small = state_.members_size() == 1 && state_.share_size() == 0 &&
                          (!share_.get_share() || attempt_->continue_on_share);
    const bool is_member = std::ranges::count(list_member_node_ids(state_), node_id) > 0 ||
                           attempt_->selector->has_added_member(node_id);
    if ((is_small && node_id == environment_.node_id) || !is_member) {
      leaving_ids_.erase(node_id);
      // The node can have accepted an invitation before it began to stop.
      return !is_member && attempt_->selector->has_pending_invitation();
    }
    request_handover();
  }
  // A handover does not wait for a share.
  if (const auto action = std::exchange(attempt_->continue_on_share, nullptr)) {
    waiting_reason_.clear();
    action();
  }
  return waiting_reason_.empty();
}

bool JobDriver::update_disk_exclusion(const RecoveryInput& input) {
  const auto is_unreadable = [](const auto& entry) { return entry.second.is_disk_unreadable(); };
  const std::uint64_t min_capacity_bytes = find_newest_state(input).min_capacity_bytes();
  const auto can_do_work = [&](const auto& entry) {
    const auto& [node_id, reply] = entry;
    return !reply.is_disk_unreadable() && !reply.is_leaving() &&
           reply.capacity_bytes() >= min_capacity_bytes &&
           node_id < environment_.get_node_count() && host_.is_node_ready(node_id);
  };
  const bool excludes = std::ranges::any_of(input.replies, is_unreadable) &&
                        std::ranges::any_of(input.replies, can_do_work);
  if (excludes == attempt_->member->get_invite().excludes_unreadable_disks()) return false;
  if (excludes) record_probe("engine.unreadable_disk");
  excludes_unreadable_disks_ = excludes;
  schedule_recovery({});
  return true;
}

bool JobDriver::declines_to_drive(const RecoveryInput& input, std::size_t unreachable_count) {
  const wire::InviteReply& own_reply = input.replies.at(environment_.node_id);
  const bool hands_over =
      has_successor(input.replies, environment_.node_id, environment_.get_node_count());
  is_every_node_leaving_ = own_reply.is_stopping() && !hands_over;
  attempt_->is_driver_irreplaceable = own_reply.is_leaving() && !hands_over;
  if (own_reply.has_storage_failure()) {
    std::set<NodeId> unready_ids;
    for (const auto& [node_id, reply] : input.replies) {
      if (node_id != environment_.node_id && !host_.is_node_ready(node_id))
        unready_ids.insert(node_id);
    }
    // The node keeps these times, because each retry can change the driver.
    const TimePoint now = environment_.clock->get_time();
    auto& start_time = node_.get_counters(request_.job_id)->storage_failures.first_decline_time;
    start_time = start_time.value_or(now);
    apply_response(respond_to_storage_failure(input.replies, node_.get_resources(), unready_ids,
                                              node_.get_absence_times(), now - *start_time));
  } else if (hands_over) {
    apply_response({.retry_delay = kDriverChangeDelay, .hands_over = true});
  } else if (is_driver_cut_off(input.members.size() - input.draining_node_count,
                               unreachable_count)) {
    request_driver_change(/*is_planned=*/false);
  }
  return attempt_->has_failed;
}

bool JobDriver::raise_node_capacity(const InviteReplies& replies) {
  if (request_.earlier_driver_count == 0) return false;
  // `auto` must fall back to positions, rather than wait for a node that cannot spill.
  const bool can_fall_back = request_.options.representation == RepresentationKind::kAuto;
  for (const auto& [node_id, reply] : replies) {
    if (can_fall_back && reply.storage_failure_count() > 0) continue;
    if (host_.is_node_ready(node_id))
      max_node_capacity_bytes_ = std::max(max_node_capacity_bytes_, reply.capacity_bytes());
  }
  return max_node_capacity_bytes_ > attempt_->member->get_invite().driver_capacity_bytes();
}

bool JobDriver::reject_small_members(const RecoveryInput& input) {
  const std::uint64_t min_capacity_bytes = find_newest_state(input).min_capacity_bytes();
  const auto is_too_small = [&](NodeId node_id) {
    return input.replies.at(node_id).capacity_bytes() < min_capacity_bytes;
  };
  if (!is_too_small(environment_.node_id)) {
    const auto members =
        std::span(input.members).first(input.members.size() - input.draining_node_count);
    if (std::ranges::none_of(members, is_too_small, &wire::MemberId::node_id)) return false;
    state_.set_min_capacity_bytes(min_capacity_bytes);
    schedule_recovery({});
    return true;
  }
  bool has_large_node = false;
  bool has_stopping_large_node = false;
  for (const auto& [node_id, reply] : input.replies) {
    if (is_too_small(node_id) || !host_.is_node_ready(node_id)) continue;
    if (!reply.is_leaving()) {
      apply_response({.retry_delay = kDriverChangeDelay, .hands_over = true});
      return true;
    }
    (reply.is_stopping() ? has_stopping_large_node : has_large_node) = true;
  }
  // A large node that leaves for a fault gets the job if the other nodes fail too.
  if (has_large_node) return false;
  // A stopping node first sends its runs. The step after that replay fails on this node.
  if (has_stopping_large_node && !input.replies.at(environment_.node_id).has_storage_failure())
    return false;
  return wait_for_larger_node(input, has_stopping_large_node);
}

bool JobDriver::wait_for_larger_node(const RecoveryInput& input, bool is_larger_node_stopping) {
  max_node_capacity_bytes_ = 0;
  if (request_.options.representation == RepresentationKind::kAuto) {
    const std::chrono::microseconds search_time(
        get_sum(find_newest_state(input).counters(), kElapsedMicrosecondCounter));
    const TimePoint now = environment_.clock->get_time();
    fallback_time_ =
        fallback_time_.value_or(now + std::min<Duration>(search_time, kMaxFallbackDelay));
    if (environment_.get_node_count() == 1 || now >= *fallback_time_) return false;
  } else if (!is_larger_node_stopping) {
    // Unlike end_job, this keeps the log, from which a larger node resumes.
    is_unrepresentable_ = true;
    stop_job();
    handle_end_(
        "no node has the memory for the bit matrices of this search; raise --memory, or submit "
        "the puzzle with representation=auto");
    return true;
  }
  // A stopping node does not wait for a job that has a waiting_reason.
  apply_response({.retry_delay = tuning_.silence_timeout / 4,
                  .waiting_reason = "its matrices need more memory than its driver has, and it "
                                    "waits for a larger node"});
  return true;
}

void JobDriver::plan_resumption(MemberSelection selection) {
  if (selection.members.empty()) return schedule_recovery({});
  selection.members.insert(selection.members.end(), selection.draining_nodes.begin(),
                           selection.draining_nodes.end());
  RecoveryInput input{
      .replies = std::move(selection.replies),
      .members = std::move(selection.members),
      .draining_node_count = selection.draining_nodes.size(),
      .known_counters = state_.counters(),
      .earlier_driver_count = request_.earlier_driver_count -
                              std::min(request_.idle_driver_count, request_.earlier_driver_count),
      .has_started = state_.members_size() > 0,
      .job_digest = compute_job_digest(attempt_->member->get_invite()),
      .representation_kind = static_cast<std::uint32_t>(representation_),
      .is_solution_known = !solution_keys_.empty(),
      .has_machines = share_.get_share() && !share_.is_share_empty(),
      .first_rejected_step = failure_policy_.get_first_rejected_step()};
  if (update_disk_exclusion(input) || reject_small_members(input) ||
      declines_to_drive(input, selection.unreachable_ids.size()))
    return;
  if (raise_node_capacity(input.replies)) return schedule_recovery({});
  const auto plan = std::make_shared<RecoveryPlan>();
  environment_.compute_executor->submit_short_work(
      [plan, input = std::move(input), node = node_.get_resources()]() mutable {
        *plan = plan_recovery(std::exchange(input, {}), node);
      },
      bind_to_attempt([this, plan] { resume_search(std::move(*plan)); }));
}

void JobDriver::resume_search(RecoveryPlan plan) {
  if (attempt_->omits_outputs && !plan.is_handover) return schedule_recovery({});
  const TimePoint now = environment_.clock->get_time();
  outage_start_time_ = outage_start_time_.value_or(now);
  if (now - *outage_start_time_ < plan.max_delay) {
    record_probe("engine.wait_for_holders");
    return schedule_recovery(std::min(plan.max_delay, tuning_.silence_timeout) / 4);
  }
  outage_start_time_.reset();
  if (plan.is_recovery) {
    record_probe("engine.recovery");
    ++environment_.search_metrics.recovery_count;
  }
  *state_.mutable_counters() = plan.counters;
  if (!plan.join) {
    record_probe("engine.restart_at_depth_zero");
    spdlog::info("job {}: no node has a snapshot; starting at depth 0", request_.job_id);
    return start_at_depth_zero(plan.epoch);
  }

  wire::SearchState& state = *plan.join->mutable_state();
  state.set_peak_memory_bytes(std::max(state.peak_memory_bytes(), state_.peak_memory_bytes()));
  state.set_thread_count(node_.get_resources().memory.thread_count);
  if (!solution_keys_.empty())
    state.mutable_solution_keys()->Assign(solution_keys_.begin(), solution_keys_.end());
  if (failure_policy_.take_mismatch()) {
    branch_history(state, attempt_->id);
    // A checkpoint of this step is not in the new history.
    if (state.checkpoint_step() == state.step()) request_checkpoint(state);
  }
  state_ = state;
  representation_ = static_cast<RepresentationKind>(state.representation_kind());
  attempt_->is_replaying = true;
  attempt_->holder_count = state.members_size();
  const wire::ReplayPlan& replay = plan.join->replay();
  spdlog::info(
      "job {}: resuming at depth {} with {} nodes; {} of them replay {:.1f}% of the work, in {} "
      "depths",
      request_.job_id, state.depth(), replay.member_count(), replay.replay_width(),
      100 * plan.replayed_share, replay.steps_size() - 1);
  start_replay(*plan.join);
  update_demand();
}

void JobDriver::start_at_depth_zero(std::uint64_t epoch) {
  wire::SearchState state = create_initial_state(attempt_->member->get_invite());
  state.set_epoch(epoch);
  state.set_retains_every_depth(retains_every_depth_ || state_.retains_every_depth());
  state.set_representation_kind(static_cast<std::uint32_t>(representation_));
  *state.mutable_counters() = state_.counters();
  state.set_peak_memory_bytes(state_.peak_memory_bytes());
  state.set_thread_count(node_.get_resources().memory.thread_count);
  wire::MemberId& own_id = *state.add_members();
  own_id.set_node_id(environment_.node_id);
  own_id.set_boot_id(environment_.boot_id);
  progress_before_restart_ = get_progress();
  state_ = std::move(state);
  leaving_ids_.clear();
  start_stall_detector();
  attempt_->member->start_search(state_);
}

void JobDriver::start_replay(const wire::Join& join) {
  record_probe("engine.start_replay");
  recovery_time_ = environment_.clock->get_time();
  start_stall_detector();
  wire::SearchCall call;
  call.set_job_id(request_.job_id);
  *call.mutable_join() = join;
  call.mutable_join()->set_attempt_id(attempt_->id);
  // The others would wait forever for a live member that has missed its join.
  const auto check_replies = [this,
                              member_count = state_.members_size()](const GatherReplies& replies) {
    if (std::ssize(replies) < member_count && !attempt_->member->has_ended_round())
      restart_attempt("a member has not answered its join");
  };
  node_.call_nodes(call, list_member_node_ids(state_), bind_to_attempt(check_replies));
}

}  // namespace neroli
