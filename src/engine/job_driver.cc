#include "engine/job_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/search_outcome.h"
#include "engine/search_state.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxTimelineSize = 1000;
constexpr std::size_t kLostPeerCountToResign = 3;
constexpr std::uint32_t kFailureCountToExcludeBothEnds = 8;
constexpr Duration kInviteInterval = std::chrono::seconds(1);
constexpr Duration kCapacityRetryDelay = std::chrono::seconds(30);
constexpr const char* kWaitingForTurn = "another large job is using the cluster";

}  // namespace

JobDriver::JobDriver(SearchNode& node, SearchHost& host, ExclusionList& exclusions,
                     SearchRequest request, std::function<void()> handle_end)
    : node_(node),
      environment_(node.get_environment()),
      tuning_(node.get_resources().tuning),
      host_(host),
      exclusions_(exclusions),
      request_(std::move(request)),
      handle_end_(std::move(handle_end)) {}

template <typename Callback>
auto JobDriver::bind_to_attempt(Callback callback) {
  return [weak_self = weak_from_this(), weak_attempt = std::weak_ptr(attempt_),
          callback = std::move(callback)](auto&&... arguments) {
    const std::shared_ptr<JobDriver> self = weak_self.lock();
    const std::shared_ptr<Attempt> attempt = weak_attempt.lock();
    if (self && attempt && attempt == self->attempt_ && !attempt->has_failed) {
      callback(std::forward<decltype(arguments)>(arguments)...);
    }
  };
}

void JobDriver::start_job() { begin_attempt(request_.is_resumed); }

void JobDriver::stop_job() {
  timer_ = nullptr;
  end_attempt();
  if (std::exchange(turn_, Turn::kNone) != Turn::kNone) host_.release_cluster(request_.job_id);
}

SearchProgress JobDriver::get_progress() const {
  SearchProgress progress;
  progress.depth_histogram.assign(state_.depth_histogram().begin(), state_.depth_histogram().end());
  for (const std::uint64_t count : progress.depth_histogram) progress.positions_so_far += count;
  progress.node_count = width_;
  progress.waiting_reason = waiting_reason_;
  return progress;
}

void JobDriver::begin_attempt(bool is_recovery) {
  end_attempt();
  waiting_reason_.clear();
  attempt_ = std::make_shared<Attempt>(CheckpointSchedule(tuning_, environment_.clock->get_time()));
  attempt_->invite_call.set_job_id(request_.job_id);
  wire::Invite& invite = *attempt_->invite_call.mutable_invite();
  invite.set_attempt_id(environment_.generate_random());
  invite.set_canonical_puzzle(request_.canonical_puzzle);
  invite.set_max_positions(request_.max_positions);
  invite.set_find_hardest_start(request_.find_hardest_start);
  attempt_->member = node_.accept_invite(request_.job_id, environment_.node_id, invite);
  attempt_->member->set_observer(this);
  try {
    attempt_->member->get_context();
  } catch (const InputError& error) {
    timer_ = environment_.clock->start_timer(
        {}, bind_to_attempt([this, message = std::string(error.what())] { fail_job(message); }));
    return;
  }
  if (!is_recovery) {
    start_at_depth_zero({{environment_.node_id, {environment_.boot_id, {}}}});
    return;
  }
  wire::SearchCall call = attempt_->invite_call;
  call.mutable_invite()->set_lists_shards(true);
  node_.call_nodes(call, list_usable_nodes(), bind_to_attempt([this](const GatherReplies& replies) {
                     recover_attempt(replies);
                   }));
}

void JobDriver::end_attempt() {
  if (!attempt_) return;
  const std::shared_ptr<AttemptMember> member = std::exchange(attempt_, nullptr)->member;
  member->set_observer(nullptr);
  member->fail_attempt(create_failure(wire::FAILURE_CAUSE_STOPPED, environment_.node_id,
                                      environment_.node_id, "the driver ended the attempt"));
}

void JobDriver::prepare_state(wire::SearchState& state) const {
  *state.mutable_counters() = state_.counters();
  state.set_peak_memory_bytes(std::max(state.peak_memory_bytes(), state_.peak_memory_bytes()));
  state.set_thread_count(node_.get_resources().memory.worker_count);
  state.set_is_driver_diskless(diskless_node_ids_.contains(environment_.node_id));
}

void JobDriver::start_at_depth_zero(const GatherReplies& replies) {
  const PositionSpace& space = *attempt_->member->get_context()->space;
  Run start_run = encode_run(space.get_start_key(), space.get_key_word_count());
  wire::SearchState state = create_initial_state(start_run);
  prepare_state(state);
  for (wire::MemberId& member : enroll_members(replies)) *state.add_members() = std::move(member);
  state_ = state;
  attempt_->member->start_search(std::move(state), std::move(start_run));
}

void JobDriver::recover_attempt(const GatherReplies& replies) {
  InviteReplies inventories;
  GatherReplies valid_replies;
  for (const auto& [node_id, reply] : replies) {
    wire::InviteReply inventory;
    if (!inventory.ParseFromString(reply.payload)) continue;
    inventories[node_id] = std::move(inventory);
    valid_replies[node_id].boot_id = reply.boot_id;
  }
  if (!inventories.contains(environment_.node_id)) {
    schedule_recovery({});
    return;
  }
  *state_.mutable_counters() = recover_counters(inventories, state_.counters());
  add_sum(*state_.mutable_counters(), kRecoveryCounter, 1);

  std::optional<wire::SearchState> manifest =
      choose_checkpoint(inventories, !solution_keys_.empty(), rejected_checkpoint_ids_);
  if (!manifest) {
    record_probe("engine.restart_at_depth_zero");
    spdlog::info("job {}: no whole checkpoint; starting at depth 0", request_.job_id);
    // A driver without a disk cannot hold positions until the job's turn comes.
    if (diskless_node_ids_.contains(environment_.node_id)) {
      wait_for_turn([this, valid_replies] { start_at_depth_zero(valid_replies); });
    } else {
      start_at_depth_zero({*valid_replies.find(environment_.node_id)});
    }
    return;
  }
  record_probe("engine.resume_from_checkpoint");
  wire::SearchState state = create_resumed_state(std::move(*manifest));
  prepare_state(state);
  for (wire::MemberId& member : enroll_members(valid_replies))
    *state.add_members() = std::move(member);
  spdlog::info("job {}: resuming at depth {} with {} nodes", request_.job_id, state.depth(),
               state.members_size());
  attempt_->checkpoint_id = state.pending_checkpoint().id();
  LoadPlan plan = plan_checkpoint_load(state, inventories, node_.get_resources());
  plan.join.set_attempt_id(attempt_->invite_call.invite().attempt_id());
  state_ = std::move(state);
  wait_for_turn([this, plan = std::move(plan)] { load_checkpoint(plan); });
}

void JobDriver::load_checkpoint(const LoadPlan& plan) {
  wire::SearchCall copy_call;
  copy_call.set_job_id(request_.job_id);
  wire::SearchCall join_call = copy_call;
  *copy_call.mutable_copy_shards() = plan.copies;
  *join_call.mutable_join() = plan.join;
  std::set<NodeId> source_ids{environment_.node_id};
  for (const wire::ShardCopy& copy : plan.copies.copies()) source_ids.insert(copy.source_id());
  std::vector<NodeId> loader_ids;
  for (std::uint32_t slot = 0; slot < plan.join.layout().output_width(); ++slot) {
    loader_ids.push_back(plan.join.state().members(static_cast<int>(slot)).node_id());
  }
  // A loader that misses its join is found by the others, who wait for its markers.
  const auto check_own_join = [this](const GatherReplies& replies) {
    if (!replies.contains(environment_.node_id)) schedule_recovery({});
  };
  node_.call_nodes(copy_call, {source_ids.begin(), source_ids.end()},
                   bind_to_attempt([=, this](const GatherReplies& /*replies*/) {
                     node_.call_nodes(join_call, loader_ids, bind_to_attempt(check_own_join));
                   }));
}

std::vector<NodeId> JobDriver::list_usable_nodes() const {
  const TimePoint now = environment_.clock->get_time();
  std::vector<NodeId> node_ids = host_.list_live_nodes();
  std::erase_if(node_ids, [&](NodeId node_id) {
    return node_id == environment_.node_id || diskless_node_ids_.contains(node_id) ||
           exclusions_.is_excluded(node_id, now);
  });
  node_ids.push_back(environment_.node_id);
  return node_ids;
}

std::vector<wire::MemberId> JobDriver::enroll_members(const GatherReplies& replies) {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, reply] : replies) node_ids.push_back(node_id);
  std::vector<wire::MemberId> members;
  for (const NodeId node_id :
       arrange_members(environment_.node_id, node_ids, environment_.get_node_count())) {
    if (!attempt_->member_ids.insert(node_id).second) continue;
    wire::MemberId& member = members.emplace_back();
    member.set_node_id(node_id);
    member.set_boot_id(replies.at(node_id).boot_id);
  }
  return members;
}

void JobDriver::request_turn() {
  if (turn_ != Turn::kNone) return;
  turn_ = Turn::kRequested;
  host_.request_cluster(request_.job_id, [this, weak_self = weak_from_this()] {
    const std::shared_ptr<JobDriver> self = weak_self.lock();
    if (!self || turn_ != Turn::kRequested) return;
    turn_ = Turn::kGranted;
    if (!attempt_ || attempt_->has_failed) return;
    waiting_reason_.clear();
    if (const auto action = std::exchange(attempt_->continue_on_turn, nullptr)) action();
    if (attempt_) invite_missing_nodes();
  });
}

void JobDriver::wait_for_turn(std::function<void()> action) {
  if (turn_ == Turn::kGranted) {
    action();
    return;
  }
  record_probe("engine.wait_for_turn");
  waiting_reason_ = kWaitingForTurn;
  attempt_->continue_on_turn = std::move(action);
  request_turn();
}

void JobDriver::invite_missing_nodes() {
  if (turn_ != Turn::kGranted || attempt_->member_ids.empty() ||
      environment_.clock->get_time() < attempt_->next_invite_time) {
    return;
  }
  std::vector<NodeId> node_ids = list_usable_nodes();
  std::erase_if(node_ids, [&](NodeId node_id) { return attempt_->member_ids.contains(node_id); });
  attempt_->next_invite_time = environment_.clock->get_time() + kInviteInterval;
  if (node_ids.empty()) return;
  attempt_->next_invite_time = TimePoint::max();
  node_.call_nodes(attempt_->invite_call, std::move(node_ids),
                   bind_to_attempt([this](const GatherReplies& replies) {
                     record_probe("engine.add_members");
                     attempt_->next_invite_time = environment_.clock->get_time() + kInviteInterval;
                     for (wire::MemberId& member : enroll_members(replies)) {
                       *attempt_->directives.add_added_members() = std::move(member);
                     }
                   }));
}

wire::RoundSummary JobDriver::take_directives() {
  wire::RoundSummary directives = std::exchange(attempt_->directives, {});
  // The members ignore the request unless this round confirms the pending checkpoint.
  directives.set_requests_checkpoint(
      attempt_->checkpoint_schedule.is_checkpoint_due(state_, environment_.clock->get_time()));
  if (state_.solution_keys().empty()) {
    directives.mutable_solution_keys()->Add(solution_keys_.begin(), solution_keys_.end());
  }
  return directives;
}

bool JobDriver::handle_round_end(const wire::SearchState& state, const wire::RoundSummary& summary,
                                 Duration elapsed) {
  const std::shared_ptr<JobDriver> self = shared_from_this();
  width_ = std::max(summary.busy_microseconds_size(), 1);
  if (width_ > 1 && timeline_.size() < kMaxTimelineSize) {
    timeline_.push_back(describe_depth(state_, summary, elapsed));
  }
  retire_straggler(summary, elapsed);
  if (state.retiring_slot() != state_.retiring_slot() && state.retiring_slot() != 0) {
    spdlog::info("job {}: node {} delays every depth, and leaves the search", request_.job_id,
                 state.members(static_cast<int>(state.retiring_slot())).node_id());
  }
  state_ = state;
  if (state.progress() > max_progress_) {
    max_progress_ = state.progress();
    failed_attempt_count_ = 0;
    lost_peer_ids_.clear();
    have_all_disks_failed_ = false;
  }
  attempt_->checkpoint_schedule.add_round(state, summary, environment_.clock->get_time());
  if (solution_keys_.empty()) {
    solution_keys_.assign(state.solution_keys().begin(), state.solution_keys().end());
  }
  if (state.action() == wire::ROUND_ACTION_EXCEEDED_LIMIT) {
    fail_job(
        fmt::format("the puzzle has more than max_positions={} positions; raise or remove "
                    "that limit",
                    request_.max_positions));
    return true;
  }
  if (state.goal_count() > 0 && solution_keys_.empty() && !attempt_->tracer) start_trace();
  if (is_search_ended(state)) {
    complete_if_ready();
    return true;
  }

  const std::uint64_t frontier_size = get_frontier_size(state);
  if (frontier_size >= tuning_.positions_per_thread || state.is_driver_diskless()) request_turn();
  invite_missing_nodes();
  if (turn_ == Turn::kGranted || frontier_size < tuning_.max_waiting_frontier) return true;
  wait_for_turn([this] { attempt_->member->resume(); });
  return false;
}

void JobDriver::retire_straggler(const wire::RoundSummary& summary, Duration elapsed) {
  for (const auto& [node_id, duration] :
       attempt_->straggler_detector.add_round(state_, summary, elapsed)) {
    if (node_id != environment_.node_id) {
      if (duration >= tuning_.straggler_timeout) attempt_->directives.add_retired_node_ids(node_id);
    } else if (duration >= tuning_.driver_straggler_timeout) {
      spdlog::info("job {}: this node delays every depth, and hands the job over", request_.job_id);
      attempt_->straggler_detector = {};
      resign_job();
    }
  }
}

void JobDriver::start_trace() {
  const auto finish_trace = [this](std::vector<KeyWord> keys) {
    if (keys.empty()) {
      record_probe("engine.trace_failed");
      handle_failure(create_failure(wire::FAILURE_CAUSE_STOPPED, environment_.node_id,
                                    environment_.node_id, "a retained depth is unreadable"));
      return;
    }
    solution_keys_ = std::move(keys);
    node_.get_shard_store().remove_deferred_shards(request_.job_id);
    complete_if_ready();
  };
  attempt_->tracer = std::make_shared<SolutionTracer>(
      node_, attempt_->member->get_context(), state_,
      [&host = host_] { return host.list_live_nodes(); }, bind_to_attempt(finish_trace));
  attempt_->tracer->start_trace();
}

void JobDriver::handle_failure(const wire::Failure& failure) {
  // An ended search needs no member: only its trace, which reports as this node, can still fail.
  const bool is_own_stop = failure.cause() == wire::FAILURE_CAUSE_STOPPED &&
                           failure.reporter_id() == environment_.node_id;
  if (attempt_->has_failed || (is_search_ended(state_) && !is_own_stop)) return;
  spdlog::warn("job {}: attempt ended at depth {}: node {} reports on node {}: {}", request_.job_id,
               state_.depth(), failure.reporter_id(), failure.suspect_id(), failure.detail());
  if (failure.cause() == wire::FAILURE_CAUSE_DISK) {
    handle_disk_failure(failure);
    return;
  }
  exclusions_.record_failure(failure, environment_.clock->get_time());
  // With many partly connected nodes, excluding one end of each link never removes all of them.
  if (failure.cause() == wire::FAILURE_CAUSE_LINK &&
      failed_attempt_count_ >= kFailureCountToExcludeBothEnds) {
    record_probe("engine.exclude_both_ends");
    exclusions_.record_failure(
        create_failure(wire::FAILURE_CAUSE_LINK, failure.reporter_id(), failure.reporter_id(), ""),
        environment_.clock->get_time());
  }
  resign_if_faulty(failure);
  // A corrupt shard is removed when it is read, so a second failure means that all copies are bad.
  if (failure.cause() == wire::FAILURE_CAUSE_CORRUPT && failed_attempt_count_ > 1) {
    rejected_checkpoint_ids_.insert(attempt_->checkpoint_id);
  }
  const std::uint32_t backoff_factor = std::min(failed_attempt_count_++, 20U);
  schedule_recovery(tuning_.tick_interval * backoff_factor / 4);
}

// When the links to several peers fail in turn, the likelier cause is their common end.
void JobDriver::resign_if_faulty(const wire::Failure& failure) {
  std::set<NodeId> link_ends{failure.reporter_id(), failure.suspect_id()};
  if (failure.cause() != wire::FAILURE_CAUSE_LINK || link_ends.erase(environment_.node_id) == 0)
    return;
  lost_peer_ids_.merge(link_ends);
  if (lost_peer_ids_.size() >= kLostPeerCountToResign) resign_job();
}

void JobDriver::resign_job() {
  host_.replace_driver(request_.job_id, environment_.node_id,
                       attempt_->invite_call.invite().attempt_id());
}

void JobDriver::handle_disk_failure(const wire::Failure& failure) {
  record_probe("engine.disk_failure");
  // The driver stays a member without work; its second failure means that no other node can help.
  const bool is_repeated = !diskless_node_ids_.insert(failure.reporter_id()).second;
  const bool has_capacity =
      list_usable_nodes().size() > 1 || !diskless_node_ids_.contains(environment_.node_id);
  if (has_capacity && !is_repeated) {
    schedule_recovery({});
    return;
  }
  const std::string cause = fmt::format(
      "{} of {} nodes cannot store the positions that exceed their memory (node {}: {})",
      diskless_node_ids_.size(), environment_.get_node_count(), failure.reporter_id(),
      failure.detail());
  // Several disks fail one after another, and some may work again: they get one later retry.
  const std::size_t node_count = environment_.get_node_count();
  if (diskless_node_ids_.size() == node_count &&
      (node_count == 1 || std::exchange(have_all_disks_failed_, true))) {
    attempt_->has_failed = true;
    timer_ = environment_.clock->start_timer(
        {}, [this, cause] { fail_job(cause + "; add disk space, memory or nodes"); });
    return;
  }
  record_probe("engine.wait_for_capacity");
  waiting_reason_ = cause + "; waiting for disk space or other nodes";
  diskless_node_ids_.clear();
  if (std::exchange(turn_, Turn::kNone) != Turn::kNone) host_.release_cluster(request_.job_id);
  schedule_recovery(kCapacityRetryDelay);
}

void JobDriver::schedule_recovery(Duration delay) {
  attempt_->has_failed = true;
  timer_ = environment_.clock->start_timer(delay, [this] { begin_attempt(true); });
}

void JobDriver::complete_if_ready() {
  const bool lacks_solution = state_.goal_count() > 0 && solution_keys_.empty();
  if (state_.action() != wire::ROUND_ACTION_COMPLETE || lacks_solution) return;
  add_sums(*state_.mutable_counters(), node_.get_counters(request_.job_id)->pending);
  SearchOutcome outcome =
      build_outcome(*attempt_->member->get_context(), state_, solution_keys_, std::move(timeline_));
  end_job([&] { host_.complete_search(request_.job_id, std::move(outcome)); });
}

void JobDriver::fail_job(std::string error) {
  end_job([&] { host_.fail_search(request_.job_id, std::move(error)); });
}

void JobDriver::end_job(const std::function<void()>& report_outcome) {
  const std::shared_ptr<JobDriver> self = shared_from_this();
  stop_job();
  node_.remove_job(request_.job_id);
  handle_end_();
  report_outcome();
}

}  // namespace neroli
