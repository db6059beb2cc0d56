// How a JobDriver lets a node leave: by a drain within the attempt, or else by a handover, which
// ends the attempt within a time that does not depend on the duration of a step.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/driver/job_driver.h"
#include "runtime/configuration.h"

namespace neroli {
namespace {

constexpr Duration kReleaseRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kMinorityTimeout = std::chrono::seconds(5);

bool is_member_progressing(const GatherReplies::value_type& entry) {
  wire::ActivityReply reply;
  return reply.ParseFromString(entry.second.payload) && reply.is_progressing();
}

wire::QueryActivity describe_leavers(const std::vector<NodeId>& node_ids, std::uint64_t last_step) {
  wire::QueryActivity query;
  query.mutable_leaving_node_ids()->Add(node_ids.begin(), node_ids.end());
  query.set_leaving_step(last_step);
  return query;
}

}  // namespace

void JobDriver::request_handover() {
  if (!attempt_) return;
  attempt_->directives.set_requests_suspension(true);
  if (!attempt_->interruption_timer) schedule_interruption(tuning_.interruption_delay);
}

void JobDriver::retire_stragglers(const wire::RoundSummary& summary, Duration elapsed) {
  // Among few members, a handover costs less than a drain's three rounds with a far slower one.
  const bool is_narrow = is_significant_share(1, state_.width(), tuning_);
  for (const auto& [node_id, duration] :
       attempt_->straggler_detector.add_round(state_, summary, elapsed)) {
    const bool is_driver = node_id == environment_.node_id;
    if (duration >= (is_driver ? tuning_.driver_straggler_timeout : tuning_.straggler_timeout))
      retire_members({node_id},
                     /*interrupts_step=*/is_driver || is_narrow);
  }
  const std::vector<NodeId> node_ids =
      attempt_->steal_detector.add_round(state_, summary, tuning_.driver_straggler_timeout);
  // Each drain prolongs a round, so later ones leave together. Most machines always stay.
  if (attempt_->drain.is_draining() || attempt_->interruption_timer ||
      3 * (state_.members_size() - node_ids.size()) < 2 * std::size_t{state_.share_size()})
    return;
  if (!node_ids.empty()) record_probe("engine.retire_for_steal_time");
  retire_members(node_ids, /*interrupts_step=*/false);
}

void JobDriver::retire_members(const std::vector<NodeId>& node_ids, bool interrupts_step) {
  const std::size_t earlier_count = attempt_->retired_ids.size();
  for (const NodeId node_id : node_ids) retire_member(node_id, interrupts_step);
  if (attempt_->retired_ids.size() == earlier_count) return;
  spdlog::info("job {}: nodes [{}] delay every depth, and leave the search", request_.job_id,
               fmt::join(node_ids, " "));
}

// A stopping member looks slow while it sends its runs.
void JobDriver::retire_member(NodeId node_id, bool interrupts_step) {
  if (state_.suspension() != wire::SUSPENSION_NONE ||
      (leaving_ids_.contains(node_id) && !attempt_->interruption_timer) ||
      (node_id == environment_.node_id && attempt_->is_driver_irreplaceable))
    return;
  if (attempt_->retired_ids.insert(node_id).second) {
    record_probe("engine.retire_member");
    ++environment_.search_metrics.straggler_count;
    attempt_->directives.add_retired_node_ids(node_id);
  } else if (attempt_->interruption_timer) {
    return;
  }
  if (!interrupts_step && drain_member(node_id, /*is_straggler=*/true)) return;
  schedule_interruption({});
  request_handover();
}

bool JobDriver::drain_member(NodeId node_id, bool is_straggler) {
  if (attempt_->interruption_timer || share_.must_wait(state_)) return false;
  MemberDrain& drain = attempt_->drain;
  const TimePoint now = environment_.clock->get_time();
  const bool has_begun = drain.contains(node_id);
  // An added member can be missing from the state for one more round.
  if (!has_begun && std::ranges::count(list_member_node_ids(state_), node_id) == 0) return false;
  drain.add_member(node_id, is_straggler, now);
  release_removed_members();
  if (!drain.needs_handover(state_, now) && !(is_tracing() && drain.is_overdue(node_id, now)))
    return true;
  if (!has_begun) return false;
  schedule_interruption({});  // The member has waited already.
  return false;
}

void JobDriver::update_drain(Duration elapsed) {
  const TimePoint now = environment_.clock->get_time();
  attempt_->drain.add_round(state_, elapsed, now);
  if (attempt_->drain.needs_handover(state_, now)) request_handover();
  release_removed_members();
}

void JobDriver::query_release(const wire::QueryActivity& query, std::vector<NodeId> member_ids,
                              const std::function<void(bool)>& completion) {
  wire::SearchCall call = create_activity_query();
  call.mutable_query_activity()->MergeFrom(query);
  const auto needs_draining_nodes = [](const auto& entry) {
    wire::ActivityReply reply;
    return reply.ParseFromString(entry.second.payload) && reply.needs_draining_nodes();
  };
  node_.call_nodes(call, std::move(member_ids), bind_to_attempt([=](const GatherReplies& replies) {
                     completion(std::ranges::none_of(replies, needs_draining_nodes));
                   }));
}

// Each round and each poll of a stopping node repeat this. A running trace still asks the members.
void JobDriver::release_removed_members() {
  const std::vector<NodeId> node_ids = attempt_->drain.list_removed_ids();
  if (node_ids.empty() || is_tracing() || std::exchange(attempt_->is_releasing, true)) return;
  query_release(describe_leavers(node_ids, attempt_->drain.get_removal_step()),
                list_member_node_ids(state_), [this, node_ids](bool is_released) {
                  attempt_->is_releasing = false;
                  if (!is_released) return;
                  for (const NodeId node_id : node_ids) {
                    attempt_->drain.release_member(node_id);
                    attempt_->selector->remove_member(node_id);
                    attempt_->retired_ids.erase(node_id);
                    if (leaving_ids_.erase(node_id) == 0) continue;
                    spdlog::info("job {}: node {} has left the search", request_.job_id, node_id);
                  }
                });
}

// The members report their copies only when a round ends, and never that the disks refuse them.
bool JobDriver::awaits_checkpoint(NodeId node_id, Duration stop_duration) {
  const Configuration& configuration = *environment_.configuration;
  const bool is_resize = configuration.contains(node_id) && configuration.is_departing(node_id);
  if (!attempt_->drain.awaits_checkpoint(state_, is_resize, stop_duration)) return false;
  record_probe("engine.await_checkpoint");
  attempt_->drain.keep_pending_checkpoint(state_);
  const std::uint64_t step = state_.pending_checkpoint_step();
  if (step == 0 || std::exchange(attempt_->is_releasing, true)) return true;
  wire::QueryActivity query;
  query.set_replacing_checkpoint_step(step);
  query_release(query, list_member_node_ids(state_), [this, step](bool is_released) {
    attempt_->is_releasing = false;
    if (is_released) attempt_->drain.record_end_of_copies(step);
  });
  return true;
}

// A handover would discard a lookahead, so a round in which one has run is not interrupted. The
// calls are repeated, because they can be lost, and a member can join later.
void JobDriver::schedule_interruption(Duration delay) {
  const auto stop_lookahead = [this] {
    wire::SearchCall call = create_activity_query();
    call.mutable_query_activity()->set_stops_lookahead(true);
    const std::vector<NodeId> member_ids = list_member_node_ids(state_);
    // An idle member has no lookahead, and no round notices its failure.
    const auto has_active_replies =
        [member_ids, width = std::max(width_, state_.width())](const GatherReplies& replies) {
          return std::ranges::all_of(member_ids | std::views::take(width),
                                     [&](NodeId node_id) { return replies.contains(node_id); });
        };
    node_.call_nodes(
        call, member_ids, bind_to_attempt([=, this](const GatherReplies& replies) {
          if (!attempt_->is_replaying && std::ranges::any_of(replies, is_member_progressing))
            attempt_->leave_time.reset();
          if (has_active_replies(replies)) interrupt_members(replies, member_ids);
          schedule_interruption(tuning_.interruption_delay);
        }),
        has_active_replies);
  };
  attempt_->interruption_timer =
      environment_.clock->start_timer(delay, bind_to_attempt(stop_lookahead));
}

void JobDriver::interrupt_members(const GatherReplies& replies, std::vector<NodeId> member_ids) {
  wire::SearchCall call = create_activity_query();
  wire::QueryActivity& query = *call.mutable_query_activity();
  for (const auto& [node_id, reply] : replies) {
    wire::ActivityReply activity;
    if (!activity.ParseFromString(reply.payload)) return;
    query.set_first_interrupted_round(
        std::max(query.first_interrupted_round(), activity.lookahead_round()));
  }
  node_.call_nodes(call, std::move(member_ids), [](const GatherReplies& /*replies*/) {});
}

wire::SearchCall JobDriver::create_activity_query() const {
  wire::SearchCall call;
  call.set_job_id(request_.job_id);
  call.mutable_query_activity()->set_attempt_id(attempt_->id);
  return call;
}

void JobDriver::release_draining_nodes() {
  const auto handle_result = [this](bool is_released) {
    if (!is_released) {
      attempt_->release_timer = environment_.clock->start_timer(
          kReleaseRetryDelay, bind_to_attempt([this] { release_draining_nodes(); }));
      return;
    }
    attempt_->may_need_draining_nodes = false;
    if (!attempt_->draining_node_ids.empty()) {
      attempt_->drain.await_checkpoint(
          std::max(state_.pending_checkpoint_step(), state_.postponed_checkpoint_step()));
    }
    leaving_ids_.clear();
    update_claim();
    park_search();
  };
  query_release(describe_leavers(attempt_->draining_node_ids, 0), attempt_->replay_member_ids,
                handle_result);
}

bool JobDriver::suspend_alone() {
  if (attempt_->has_failed || !attempt_->member->keep_suspended_snapshot()) return false;
  record_probe("engine.suspend_alone");
  state_.set_suspension(wire::SUSPENSION_COMPLETE);
  end_suspended_attempt();
  return true;
}

// An invitation would abort a member's last round, and so lose that step's trace entry.
void JobDriver::end_suspended_attempt() {
  const bool follows_narrowing = state_.round() < attempt_->narrowing_end_round ||
                                 environment_.clock->get_time() < attempt_->narrowing_end_time;
  if (!follows_narrowing) return schedule_recovery({});
  schedule_recovery(tuning_.silence_timeout + environment_.peer_health->get_extra_timeout());
  wait_for_round_ends();
}

void JobDriver::wait_for_round_ends() {
  const auto is_in_round = [](const auto& entry) {
    wire::ActivityReply reply;
    return reply.ParseFromString(entry.second.payload) && reply.has_step_progress();
  };
  // bind_to_attempt would ignore the replies, because the next attempt is scheduled.
  const auto handle_replies = [this, is_in_round, weak_self = weak_from_this(),
                               attempt_id = attempt_->id](const GatherReplies& replies) {
    const std::shared_ptr<JobDriver> self = weak_self.lock();
    if (!self || !attempt_ || attempt_->id != attempt_id) return;
    if (std::ranges::none_of(replies, is_in_round)) return schedule_recovery({});
    record_probe("engine.wait_for_round_end");
    attempt_->release_timer =
        environment_.clock->start_timer(kReleaseRetryDelay, [this] { wait_for_round_ends(); });
  };
  node_.call_nodes(create_activity_query(), list_member_node_ids(state_), handle_replies);
}

// A successor needs a majority for its record. A node that restarts is soon back.
bool JobDriver::update_minority_time(bool has_quorum) {
  const TimePoint now = environment_.clock->get_time();
  minority_start_time_ =
      has_quorum ? std::nullopt : std::optional(minority_start_time_.value_or(now));
  return now - minority_start_time_.value_or(now) >= kMinorityTimeout;
}

// A replay resumes from its last step, so its end discards little. A round would be repeated.
void JobDriver::enforce_handover_timeout() {
  const TimePoint now = environment_.clock->get_time();
  attempt_->leave_time = attempt_->leave_time.value_or(now);
  // A sole member keeps no snapshot in memory, so it would repeat more than one round.
  const Duration round_timeout = (state_.members_size() > 1 ? 1 : 2) * tuning_.handover_timeout;
  const Duration timeout = attempt_->is_replaying ? 2 * tuning_.interruption_delay : round_timeout;
  if (attempt_->has_failed || now - *attempt_->leave_time < timeout) return;
  record_probe("engine.handover_timeout");
  spdlog::info("job {}: ending the attempt at depth {} for a stopping node", request_.job_id,
               state_.depth());
  attempt_->member->fail_attempt(create_handover_failure(environment_.node_id));
  // The member of an ended search can have failed unnoticed.
  if (!attempt_->has_failed) schedule_recovery({});
}

bool JobDriver::handle_leave(NodeId node_id, Duration stop_duration) {
  const bool is_own_stop = node_id == environment_.node_id;
  if (is_parked_ && is_own_stop && !request_.claim->is_waiting()) {
    must_save_search_ = true;
    leaving_ids_.insert(node_id);
    request_.claim->request_grant({JobPhase::kHandover, claimed_bytes_},
                                  [weak_self = weak_from_this()] {
                                    if (const auto self = weak_self.lock()) self->unpark_search();
                                  });
  }
  if (!attempt_ || is_every_node_leaving_) return is_own_stop && must_save_search_;
  const bool has_members = attempt_->stall_detector != nullptr;
  const bool is_in_rounds = has_members && !attempt_->is_replaying;
  // A search that has never asked for a share is cheap to repeat.
  const bool is_small = !has_used_share() && !share_.has_demand();
  must_save_search_ |= is_own_stop && !is_small && is_in_rounds && state_.width() <= 1 &&
                       tuning_.solo_snapshot_interval != Duration::max();
  leaving_ids_.insert(node_id);
  const auto can_drive_on = [this](NodeId other_id) {
    return environment_.configuration->contains(other_id) && !leaving_ids_.contains(other_id);
  };
  if (!(is_own_stop && must_save_search_) &&
      std::ranges::none_of(list_reachable_nodes(), can_drive_on))
    return false;
  if (has_members && !attempt_->may_need_draining_nodes) {
    const bool is_member = std::ranges::count(list_member_node_ids(state_), node_id) > 0 ||
                           attempt_->selector->has_added_member(node_id) ||
                           attempt_->drain.contains(node_id);
    if ((is_small && is_own_stop && is_in_rounds) || !is_member) {
      if (is_member) record_probe("engine.abandon_small_search");
      leaving_ids_.erase(node_id);
      // The node can have accepted an invitation before it began to stop.
      return !is_member && (attempt_->selector->has_pending_invitation() ||
                            awaits_checkpoint(node_id, stop_duration));
    }
    if (is_in_rounds && drain_member(node_id, /*is_straggler=*/false)) return true;
    if (is_in_rounds) request_handover();
    if (is_in_rounds || attempt_->has_replayed_steps) enforce_handover_timeout();
  }
  // A handover does not wait for a share.
  if (attempt_->may_need_draining_nodes) return true;
  if (const auto action = std::exchange(attempt_->continue_on_share, nullptr);
      action && !attempt_->has_failed) {
    waiting_reason_.clear();
    if (!suspend_alone()) action();
  }
  return waiting_reason_.empty();
}

}  // namespace neroli
