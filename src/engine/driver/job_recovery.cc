// How a JobDriver gets from one attempt to the next.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/driver/idle_start.h"
#include "engine/driver/job_driver.h"
#include "engine/protocol/search_history.h"
#include "runtime/configuration.h"

namespace neroli {
namespace {

// With fewer members, an attempt costs less than waiting.
constexpr int kMinBurstMemberCount = 16;
constexpr Duration kMaxBurstDuration = std::chrono::seconds(10);
constexpr Duration kMaxFallbackDelay = std::chrono::seconds(60);
// A driver that has asked for a successor asks again after this time.
constexpr Duration kDriverChangeDelay = std::chrono::seconds(1);
constexpr Duration kStorageRetryDelay = std::chrono::seconds(30);
// A driver whose disk fails this often without progress cannot even drive without ranges.
constexpr std::uint32_t kMaxIdleStorageFailureCount = 4;

bool has_removal_snapshot(const InviteReplies& replies) {
  return std::ranges::any_of(replies, [](const auto& reply) {
    return std::ranges::any_of(reply.second.entries(), &wire::SearchState::has_removal,
                               &wire::EntryHeader::state);
  });
}

// Returns true if the members would fill their disks with the runs of the nodes that have just
// filled theirs. The runs of a wide replay have rarely reached their peak by then.
bool lacks_room_for_full_nodes(const RecoveryInput& input, double replayed_share) {
  const std::uint64_t growth_factor = replayed_share >= kMinWideReplayShare ? 2 : 1;
  std::uint64_t run_bytes = 0;
  std::uint64_t spare_bytes = 0;
  for (const auto& [node_id, reply] : input.replies) {
    if (reply.storage_failure().is_disk_full()) run_bytes += reply.storage_load().run_bytes();
    if (!reply.is_leaving()) spare_bytes += reply.storage_load().spare_bytes();
  }
  return growth_factor * run_bytes > spare_bytes;
}

// Returns how long the queued output entries of a slow disk are worth waiting for. One that is
// missing makes its member repeat all steps since its last saved snapshot.
Duration choose_output_delay(const RecoveryPlan& plan, const RecoveryInput& input) {
  const auto has_queued_outputs = [](const auto& reply) {
    return reply.second.has_queued_outputs();
  };
  const double lost_share = plan.join ? plan.replayed_share : 1;
  if (lost_share < kMinWideReplayShare / 2 ||
      std::ranges::none_of(input.replies, has_queued_outputs))
    return {};
  const std::chrono::microseconds search_time(get_sum(plan.counters, kElapsedMicrosecondCounter));
  return std::chrono::round<Duration>(search_time * lost_share / 2);
}

bool has_restarted_since_its_work(const wire::InviteReply& reply) {
  return reply.next_epoch() == 0 &&
         !std::ranges::all_of(reply.entries(), &wire::EntryHeader::is_copy);
}

}  // namespace

void JobDriver::handle_failure(const wire::Failure& failure) {
  if (failure.cause() == wire::FAILURE_CAUSE_HANDOVER) {
    evacuated_boot_ids_.merge(attempt_->evacuating_boot_ids);
    return schedule_recovery({});
  }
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
  if (!environment_.configuration->contains(failure.suspect_id()))
    add_sum(node_.get_counters(request_.job_id)->pending, kWorkerFailureCounter, 1);
  join_policy_.begin_outage(environment_.clock->get_time());
  const FailureResponse response = failure_policy_.handle_failure(failure, state_);
  if (response.requests_driver_change) request_driver_change();
  schedule_recovery(response.retry_delay);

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

void JobDriver::restart_attempt(const std::string& reason) {
  handle_failure(create_failure(wire::FAILURE_CAUSE_STOPPED, environment_.node_id,
                                environment_.node_id, reason));
}

void JobDriver::request_driver_change() {
  host_.replace_driver(request_.job_id, environment_.node_id, attempt_->id);
}

void JobDriver::schedule_recovery(Duration delay) {
  attempt_->has_failed = true;
  attempt_->stall_detector = nullptr;
  attempt_->return_monitor = nullptr;
  timer_ = environment_.clock->start_timer(delay, [this] { begin_attempt(true); });
}

RecoverySituation JobDriver::describe_situation(const RecoveryInput& input) {
  const wire::SearchState& state = find_newest_state(input);
  const TimePoint now = environment_.clock->get_time();
  // The node keeps this time, because each retry can change the driver.
  StorageFailures& storage = node_.get_counters(request_.job_id)->storage_failures;
  const std::chrono::microseconds search_time(
      get_sum(state.counters(), kElapsedMicrosecondCounter));
  // The last retry has ended that shortage.
  if (storage.wait_search_time > Duration() &&
      search_time - storage.wait_search_time > kStorageRetryDelay / 2) {
    storage.retry_count = 0;
    storage.wait_search_time = {};
  }
  RecoverySituation situation{
      .nodes = host_.list_node_conditions(),
      .driver_id = environment_.node_id,
      .min_capacity_bytes = state.min_capacity_bytes(),
      .memory_error =
          "no node has the memory for the bit matrices of this search; raise --memory, "
          "or submit the puzzle with representation=auto",
      .memory_wait_time = now - memory_wait_start_time_.value_or(now),
      .storage_wait_time = now - storage.first_decline_time.value_or(now),
      .total_retry_delay = storage.retry_count * kStorageRetryDelay,
      .search_time = search_time,
      .mismatch_count = failure_policy_.get_mismatch_count(),
      .mismatch_detail = failure_policy_.get_mismatch_detail()};
  if (request_.options.representation == RepresentationKind::kAuto)
    situation.fallback_delay = std::min(situation.search_time, kMaxFallbackDelay);
  for (NodeCondition& node : situation.nodes) node.is_reachable = false;
  for (const auto& [node_id, time] : node_.get_absence_times())
    situation.nodes.at(node_id).absence_time = time;
  const wire::InviteReply& own_reply = input.replies.at(environment_.node_id);
  situation.lacks_room = lacks_room_for_full_nodes(input, replayed_share_);
  situation.replayed_share = replayed_share_;
  if (own_reply.has_storage_failure() || situation.lacks_room)
    situation.new_start_count = get_sum(recover_counters(input, 0), kNewStartCounter);
  situation.can_driver_idle = input.members.size() - input.draining_node_count > 1 &&
                              own_reply.storage_failure().cause() == wire::FAILURE_CAUSE_DISK &&
                              own_reply.storage_failure_count() < kMaxIdleStorageFailureCount;
  for (const auto& [node_id, reply] : input.replies) {
    situation.is_disturbed |= reply.is_disturbed();
    if (!environment_.configuration->contains(node_id)) continue;
    NodeCondition& node = situation.nodes[node_id];
    node.capacity_bytes = reply.capacity_bytes();
    node.is_reachable = true;
    node.is_leaving = reply.is_leaving();
    node.is_stopping = reply.is_stopping();
    if (!reply.has_storage_failure()) continue;
    node.storage_fault = {reply.storage_failure().detail(), is_read_error(reply.storage_failure()),
                          reply.storage_failure_count() > 1};
  }
  return situation;
}

void JobDriver::apply_decision(RecoveryDecision decision, const RecoverySituation& situation) {
  const TimePoint now = environment_.clock->get_time();
  outage_start_time_.reset();
  replayed_share_ = 0;
  StorageFailures& storage = node_.get_counters(request_.job_id)->storage_failures;
  if (situation.nodes[situation.driver_id].storage_fault || situation.lacks_room)
    storage.first_decline_time = now - situation.storage_wait_time;
  if (decision.action == RecoveryAction::kHandOver) {
    host_.hand_over_job(request_.job_id, std::move(decision.successor_ids));
    return schedule_recovery(kDriverChangeDelay);
  }
  if (decision.action == RecoveryAction::kFail) return fail_job(std::move(decision.message));
  if (decision.action == RecoveryAction::kStartAgain) {
    record_probe("engine.start_again_with_empty_disks");
    spdlog::warn("job {}: {}; starting again on all machines", request_.job_id, decision.message);
    discards_search_ = is_waiting_for_storage_ = true;
    return schedule_recovery({});
  }
  if (decision.action == RecoveryAction::kWaitForLargerNode) {
    // Unlike end_job, this keeps the log, from which a larger node resumes.
    stop_job();
    return handle_end_(MemoryShortage{situation.min_capacity_bytes, situation.memory_error});
  }
  const bool awaits_restart = decision.action == RecoveryAction::kWaitForRestart;
  if (awaits_restart) {
    record_probe("engine.wait_for_larger_node");
    memory_wait_start_time_ = now - situation.memory_wait_time;
    max_node_capacity_bytes_ = 0;
  } else {
    record_probe("engine.wait_for_capacity");
    storage.wait_search_time = situation.search_time;
    // A node with a failure counts the retry when it is invited.
    if (!storage.last) ++storage.retry_count;
  }
  // A stopping node does not wait for a job that has a waiting_reason.
  waiting_reason_ = std::move(decision.message);
  is_waiting_for_storage_ = true;
  release_share();
  request_.claim->update_grant(
      {request_.claim->get_demand().phase, claimed_bytes_, 0, /*is_idle=*/true});
  schedule_recovery(awaits_restart ? tuning_.silence_timeout / 4 : kStorageRetryDelay);
}

// Each retry on disks that are still full costs a recovery per node, so the delay doubles.
void JobDriver::schedule_storage_retry() {
  constexpr std::uint32_t kMaxDoublingCount = 7;
  record_probe("engine.drive_with_full_disk");
  const std::uint32_t retry_count =
      node_.get_counters(request_.job_id)->storage_failures.retry_count;
  attempt_->storage_retry_timer = environment_.clock->start_timer(
      kStorageRetryDelay * (1 << std::min(retry_count, kMaxDoublingCount)), bind_to_attempt([this] {
        is_waiting_for_storage_ = true;
        request_handover();
      }));
}

bool JobDriver::update_invitation_terms(const RecoveryInput& input) {
  const wire::Invite& invite = attempt_->member->get_invite();
  const std::uint64_t min_capacity_bytes = find_newest_state(input).min_capacity_bytes();
  const auto is_too_small = [&](NodeId node_id) {
    return input.replies.at(node_id).capacity_bytes() < min_capacity_bytes;
  };
  // `auto` must fall back to positions, rather than wait for a node that cannot spill.
  const bool can_fall_back = request_.options.representation == RepresentationKind::kAuto;
  bool has_unreadable_disk = false;
  bool has_able_node = false;
  if (is_too_small(environment_.node_id)) max_node_capacity_bytes_ = 0;
  for (const auto& [node_id, reply] : input.replies) {
    has_unreadable_disk |= reply.is_disk_unreadable();
    if (!host_.is_node_ready(node_id)) continue;
    has_able_node |= !reply.is_disk_unreadable() && !reply.is_leaving() && !is_too_small(node_id);
    // A node with more memory can have chosen the representation.
    if (request_.earlier_driver_count > 0 && !(can_fall_back && reply.storage_failure_count() > 0))
      max_node_capacity_bytes_ = std::max(max_node_capacity_bytes_, reply.capacity_bytes());
  }
  const auto members =
      std::span(input.members).first(input.members.size() - input.draining_node_count);
  const bool has_small_member =
      !is_too_small(environment_.node_id) &&
      std::ranges::any_of(members, is_too_small, &wire::MemberId::node_id);
  if (has_small_member) state_.set_min_capacity_bytes(min_capacity_bytes);
  // A node with an unreadable disk leaves only while another one can do its work.
  const bool excludes = has_unreadable_disk && has_able_node;
  if (excludes) record_probe("engine.unreadable_disk");
  const bool has_changed = has_small_member || excludes != invite.excludes_unreadable_disks() ||
                           max_node_capacity_bytes_ > invite.driver_capacity_bytes();
  excludes_unreadable_disks_ = has_changed && excludes;
  return has_changed;
}

// The next process of this node resumes from the snapshot, and repeats no work.
void JobDriver::save_search() {
  record_probe("engine.save_search");
  release_attempt();
  request_.claim->release_claim();
  node_.get_job(request_.job_id)->log->save_kept_snapshot([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->must_save_search_ = false;
  });
}

void JobDriver::plan_resumption(MemberSelection selection) {
  if (selection.members.empty()) return schedule_recovery({});
  std::optional<wire::JobTotals> totals = adopt_totals(selection.replies);
  if (!totals) return;
  // The next failure of a source would end the replay that its log shortens.
  const bool expects_worker_failure =
      join_policy_.are_workers_short_lived(selection.members.size());
  std::erase_if(selection.draining_nodes, [&](const wire::MemberId& member) {
    return evacuated_boot_ids_.contains(member.boot_id()) ||
           (expects_worker_failure && !environment_.configuration->contains(member.node_id()) &&
            has_restarted_since_its_work(selection.replies.at(member.node_id())));
  });
  selection.members.insert(selection.members.end(), selection.draining_nodes.begin(),
                           selection.draining_nodes.end());
  RecoveryInput input{
      .replies = std::move(selection.replies),
      .members = std::move(selection.members),
      .draining_node_count = selection.draining_nodes.size(),
      .known_counters = state_.counters(),
      .totals = std::move(*totals),
      .has_started = state_.members_size() > 0,
      .known_epoch = known_epoch_,
      .job_digest = compute_job_digest(attempt_->member->get_invite()),
      .representation_kind = static_cast<std::uint32_t>(representation_),
      .is_solution_known = !solution_keys_.empty(),
      .has_machines = share_.get_share() && !share_.is_share_empty(),
      .first_rejected_step = discards_search_ ? 0 : failure_policy_.get_first_rejected_step(),
      .rejected_steps = failure_policy_.get_rejected_steps(),
      .units = node_.get_job(request_.job_id)->units,
      .continuations = std::move(selection.continuations)};
  // All nodes have then lost the analysis, and with it the job's own search.
  input.has_started |= !analysis_ && has_removal_snapshot(input.replies);
  std::vector<NodeId> replied_ids;  // A starved node lists no entries.
  for (const auto& [node_id, reply] : input.replies) {
    if (environment_.configuration->contains(node_id) && !reply.is_starved())
      replied_ids.push_back(node_id);
  }
  input.lacks_node = replied_ids.size() < environment_.configuration->get_node_ids().size();
  input.has_quorum = environment_.configuration->is_quorum(replied_ids);
  adopt_progress(find_newest_state(input));
  if (update_invitation_terms(input)) return schedule_recovery({});
  const RecoverySituation situation = describe_situation(input);
  RecoveryDecision decision = decide_recovery(situation);
  const NodeCondition& own_status = situation.nodes[situation.driver_id];
  const bool has_successor = decision.action == RecoveryAction::kHandOver;
  const bool has_lost_majority = update_minority_time(input.has_quorum);
  is_every_node_leaving_ = own_status.is_stopping && (!has_successor || has_lost_majority);
  attempt_->is_driver_irreplaceable = own_status.is_leaving && !has_successor;
  if (is_every_node_leaving_ && must_save_search_) return save_search();
  if (decision.action != RecoveryAction::kRun)
    return apply_decision(std::move(decision), situation);
  if (is_driver_cut_off(input.members.size() - input.draining_node_count,
                        selection.unreachable_ids.size()))
    request_driver_change();
  input.is_driver_idle = attempt_->is_driver_idle = situation.can_driver_idle;
  if (input.is_driver_idle) schedule_storage_retry();
  const auto plan = std::make_shared<RecoveryPlan>();
  const auto shared_input = std::make_shared<RecoveryInput>(std::move(input));
  environment_.compute_executor->submit_short_work(
      [plan, shared_input, node = node_.get_resources()] {
        *plan = plan_recovery(*shared_input, node);
      },
      bind_to_attempt(
          [this, plan, shared_input] { resume_search(std::move(*plan), shared_input); }));
}

void JobDriver::resume_search(RecoveryPlan plan, std::shared_ptr<RecoveryInput> input) {
  if (attempt_->omits_outputs && !plan.is_handover) return schedule_recovery({});
  plan.max_delay = std::max(plan.max_delay, choose_output_delay(plan, *input));
  if (environment_.clock->get_time() - outage_start_time_.value() < plan.max_delay) {
    record_probe("engine.wait_for_holders");
    return schedule_recovery(std::min(plan.max_delay / 16, tuning_.silence_timeout / 4));
  }
  outage_start_time_.reset();
  if (std::exchange(discards_search_, false)) add_sum(plan.counters, kNewStartCounter, 1);
  if (plan.is_recovery) {
    record_probe("engine.recovery");
    ++environment_.search_metrics.recovery_count;
  }
  *state_.mutable_counters() = plan.counters;
  if (!plan.join) {
    if (plan.is_recovery || !analysis_) {
      record_probe("engine.restart_at_depth_zero");
      spdlog::info("job {}: no snapshot saves any time; starting at depth 0", request_.job_id);
    }
    return start_at_depth_zero(
        plan.epoch,
        std::span(input->members).first(input->members.size() - input->draining_node_count));
  }

  wire::SearchState& state = *plan.join->mutable_state();
  state.set_peak_memory_bytes(std::max(state.peak_memory_bytes(), state_.peak_memory_bytes()));
  state.set_thread_count(node_.get_resources().memory.thread_count);
  if (!solution_keys_.empty())
    state.mutable_solution_keys()->Assign(solution_keys_.begin(), solution_keys_.end());
  if (optimal_solutions_) *state.mutable_optimal_solutions() = *optimal_solutions_;
  if (failure_policy_.take_mismatch() ||
      failure_policy_.get_rejected_steps().precedes_rejected_step(state)) {
    branch_history(state, attempt_->id);
    // A checkpoint of this step is not in the new history.
    if (std::max(state.checkpoint_step(), state.pending_checkpoint_step()) == state.step())
      request_checkpoint(state);
  }
  if (plan.is_recovery &&
      2 * plan.join->replay().member_count() < plan.join->replay().previous_width())
    add_sum(*state.mutable_counters(), kMassLossCounter, 1);
  state_ = state;
  width_ = state.width();
  representation_ = static_cast<RepresentationKind>(state.representation_kind());
  attempt_->is_replaying = true;
  replayed_share_ = plan.replayed_share;
  attempt_->holder_count = state.members_size();
  const wire::ReplayPlan& replay = plan.join->replay();
  attempt_->replay_member_ids = list_member_node_ids(state);
  attempt_->draining_node_ids.assign(attempt_->replay_member_ids.begin() + replay.member_count(),
                                     attempt_->replay_member_ids.end());
  attempt_->has_replayed_steps = replay.steps_size() > 1;
  attempt_->evacuating_boot_ids = std::move(plan.evacuating_boot_ids);
  if (replay.has_evacuated_plan()) {
    spdlog::info("job {}: stopping nodes copy their logs before a replay", request_.job_id);
    return start_replay(*plan.join);
  }
  spdlog::info(
      "job {}: resuming at depth {} with {} nodes; {} of them replay {:.1f}% of the work, in {} "
      "depths",
      request_.job_id, state.depth(), replay.member_count(), replay.replay_width(),
      100 * plan.replayed_share, replay.steps_size() - 1);
  if (attempt_->has_replayed_steps) start_return_monitor(plan, std::move(input));
  start_replay(*plan.join);
  update_demand();
}

void JobDriver::start_return_monitor(const RecoveryPlan& plan,
                                     std::shared_ptr<RecoveryInput> input) {
  const auto end_attempt = [this](const std::vector<NodeId>& returned_ids) {
    record_probe("engine.plan_replay_again");
    spdlog::info("job {}: nodes [{}] have returned, and shorten the replay", request_.job_id,
                 fmt::join(returned_ids, " "));
    attempt_->member->fail_attempt(create_handover_failure(environment_.node_id));
  };
  attempt_->return_monitor = std::make_shared<ReturnMonitor>(
      node_, attempt_->selector, std::move(input), plan,
      ReturnMonitor::Callbacks{
          .list_reachable_nodes = [this] { return list_reachable_nodes(); },
          .list_usable_nodes = [this] { return select_machines(); },
          .get_replayed_step = [this] { return attempt_->member->get_replayed_step().value_or(0); },
          .end_attempt = bind_to_attempt(end_attempt)});
  attempt_->return_monitor->schedule_check();
}

void JobDriver::start_at_depth_zero(std::uint64_t epoch, std::span<const wire::MemberId> members) {
  wire::SearchState state = create_initial_state(attempt_->member->get_invite());
  state.set_epoch(epoch);
  state.set_retains_every_depth(retains_every_depth_ || state_.retains_every_depth());
  state.set_representation_kind(static_cast<std::uint32_t>(representation_));
  *state.mutable_counters() = state_.counters();
  state.set_peak_memory_bytes(state_.peak_memory_bytes());
  state.set_thread_count(node_.get_resources().memory.thread_count);
  progress_before_restart_ = get_progress();
  leaving_ids_.clear();
  if (attempt_->is_driver_idle) {
    record_probe("engine.start_with_idle_driver");
    const wire::Join join = create_idle_start(std::move(state), members);
    state_ = join.state();
    return start_replay(join);
  }
  wire::MemberId& own_id = *state.add_members();
  own_id.set_node_id(environment_.node_id);
  own_id.set_boot_id(environment_.boot_id);
  state_ = std::move(state);
  width_ = 1;
  start_monitors();
  attempt_->member->start_search(state_);
}

void JobDriver::start_replay(const wire::Join& join) {
  record_probe("engine.start_replay");
  recovery_time_ = environment_.clock->get_time();
  start_monitors();
  wire::SearchCall call;
  call.set_job_id(request_.job_id);
  *call.mutable_join() = join;
  call.mutable_join()->set_attempt_id(attempt_->id);
  send_join(call, list_member_node_ids(state_), /*is_retry=*/false);
}

// The others would wait forever for a live member that has missed its join. Mostly only its reply
// is late, because it waits behind the replay's data.
void JobDriver::send_join(const wire::SearchCall& call, std::vector<NodeId> node_ids,
                          bool is_retry) {
  const auto check_replies = [this, call, node_ids, is_retry](const GatherReplies& replies) {
    std::vector<NodeId> silent_ids = node_ids;
    std::erase_if(silent_ids, [&](NodeId node_id) { return replies.contains(node_id); });
    if (silent_ids.empty() || attempt_->member->has_ended_round()) return;
    if (is_retry) return restart_attempt("a member has not answered its join");
    send_join(call, std::move(silent_ids), /*is_retry=*/true);
  };
  node_.call_nodes(call, std::move(node_ids), bind_to_attempt(check_replies));
}

}  // namespace neroli
