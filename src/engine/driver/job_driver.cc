#include "engine/driver/job_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/probe.h"
#include "design/analysis/puzzle_analyzer.h"
#include "engine/algorithm/search_outcome.h"
#include "engine/algorithm/search_state.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxTimelineSize = 1000;
constexpr const char* kWaitingForTurn = "another large job is using the cluster";

std::string describe_position_limit(const SearchRequest& request) {
  const std::uint64_t max_positions = request.options.max_positions;
  if (request.options.analyze && max_positions == kMaxAnalysisPositions) {
    return describe_analysis_limit("the puzzle", max_positions);
  }
  if (get_position_limit(max_positions) == kMaxPositionCount) {
    return fmt::format(
        "the puzzle has more than {} positions, which is the greatest count that a result can hold",
        kMaxPositionCount);
  }
  return fmt::format(
      "the puzzle has more than max_positions={} positions; raise or remove that limit",
      max_positions);
}

}  // namespace

JobDriver::JobDriver(SearchNode& node, SearchHost& host, ExclusionList& exclusions,
                     SearchRequest request, EndHandler handle_end)
    : node_(node),
      environment_(node.get_environment()),
      tuning_(node.get_resources().tuning),
      host_(host),
      exclusions_(exclusions),
      request_(std::move(request)),
      handle_end_(std::move(handle_end)),
      failure_policy_(node.get_resources()) {}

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

void JobDriver::start_job() { begin_attempt(request_.earlier_driver_count > 0); }

void JobDriver::stop_job() {
  timer_ = nullptr;
  end_attempt();
  release_turn();
}

SearchProgress JobDriver::get_progress() const {
  SearchProgress progress;
  progress.depth_histogram.assign(state_.depth_histogram().begin(), state_.depth_histogram().end());
  if (!state_.is_measuring_distance()) {
    progress.depth_histogram.resize(std::min<std::size_t>(
        progress.depth_histogram.size(),
        state_.depth() - std::min(state_.depth(), state_.unfinished_depth_count())));
  }
  for (const std::uint64_t count : progress.depth_histogram) progress.positions_so_far += count;
  progress.distance_histogram.assign(state_.distance_histogram().begin(),
                                     state_.distance_histogram().end());
  progress.node_count = width_;
  progress.waiting_reason = waiting_reason_;
  return progress;
}

void JobDriver::begin_attempt(bool is_recovery) {
  end_attempt();
  waiting_reason_.clear();
  attempt_ = std::make_shared<Attempt>(CheckpointSchedule(tuning_, environment_.clock->get_time()));
  wire::Invite invite = node_.create_invite(request_);
  invite.set_representation_kind(static_cast<std::uint32_t>(representation_));
  invite.set_retries_storage(std::exchange(is_waiting_for_storage_, false));
  attempt_->id = invite.attempt_id();
  attempt_->selector =
      std::make_shared<MemberSelector>(node_, exclusions_, request_.job_id, invite);
  attempt_->member = node_.accept_invite(request_.job_id, environment_.node_id, invite);
  attempt_->member->set_observer(this);
  try {
    attempt_->member->get_context();
  } catch (const InputError& error) {
    timer_ = environment_.clock->start_timer(
        {}, bind_to_attempt([this, message = std::string(error.what())] { fail_job(message); }));
    return;
  }
  if (is_recovery) {
    invite_first_members();
    return;
  }
  wire::MemberId own_id;
  own_id.set_node_id(environment_.node_id);
  own_id.set_boot_id(environment_.boot_id);
  start_at_depth_zero({own_id});
}

void JobDriver::end_attempt() {
  if (!attempt_) return;
  const std::shared_ptr<AttemptMember> member = std::exchange(attempt_, nullptr)->member;
  member->set_observer(nullptr);
  member->fail_attempt(create_failure(wire::FAILURE_CAUSE_STOPPED, environment_.node_id,
                                      environment_.node_id, "the driver ended the attempt"));
}

void JobDriver::invite_first_members() {
  // A node that is left out of the attempt can hold the only copy of a shard.
  const auto find_holders = [this](const InviteReplies& replies) {
    return may_lack_shards(replies, choose_manifest(replies), state_) ? host_.list_live_nodes()
                                                                      : std::vector<NodeId>();
  };
  attempt_->selector->invite_first_members(
      list_usable_nodes(), find_holders,
      bind_to_attempt(std::bind_front(&JobDriver::resume_search, this)));
}

std::optional<wire::SearchState> JobDriver::choose_manifest(const InviteReplies& replies) const {
  return choose_checkpoint(replies, !solution_keys_.empty(),
                           failure_policy_.get_rejected_checkpoint_ids());
}

void JobDriver::resume_search(const MemberSelection& selection) {
  if (selection.members.empty()) {
    schedule_recovery({});
    return;
  }
  if (!selection.replies.at(environment_.node_id).storage_failure().empty()) {
    apply_response(respond_to_storage_failure(selection.replies, node_.get_resources()));
    return;
  }
  if (is_driver_cut_off(selection.members.size(), selection.unreachable_ids.size())) {
    resign_job();
  }
  *state_.mutable_counters() =
      recover_counters(selection.replies, state_.counters(), request_.earlier_driver_count);
  std::optional<wire::SearchState> manifest = choose_manifest(selection.replies);
  if (!manifest) {
    record_probe("engine.restart_at_depth_zero");
    spdlog::info("job {}: no whole checkpoint; starting at depth 0", request_.job_id);
    start_at_depth_zero({selection.members.front()});
    return;
  }
  record_probe("engine.resume_from_checkpoint");
  install_state(create_resumed_state(std::move(*manifest)), selection.members);
  spdlog::info("job {}: resuming at depth {} with {} nodes", request_.job_id, state_.depth(),
               state_.members_size());
  attempt_->checkpoint_id = state_.pending_checkpoint().id();
  LoadPlan plan = plan_checkpoint_load(state_, selection.replies, node_.get_resources());
  plan.join.set_attempt_id(attempt_->id);
  wait_for_turn([this, plan = std::move(plan)] { load_checkpoint(plan); });
}

void JobDriver::start_at_depth_zero(const std::vector<wire::MemberId>& members) {
  install_state(create_initial_state(), members);
  start_stall_detector();
  attempt_->member->start_search(state_);
}

void JobDriver::load_checkpoint(const LoadPlan& plan) {
  wire::SearchCall copy_call;
  copy_call.set_job_id(request_.job_id);
  wire::SearchCall join_call = copy_call;
  *copy_call.mutable_copy_shards() = plan.copies;
  *join_call.mutable_join() = plan.join;
  std::set<NodeId> source_ids{environment_.node_id};
  for (const wire::ShardCopy& copy : plan.copies.copies()) source_ids.insert(copy.source_id());
  const auto check_own_join = [this, loader_count =
                                         plan.loader_ids.size()](const GatherReplies& replies) {
    if (replies.size() < loader_count) schedule_recovery({});
  };
  node_.call_nodes(
      copy_call, {source_ids.begin(), source_ids.end()},
      bind_to_attempt([=, this, loader_ids = plan.loader_ids](const GatherReplies& /*replies*/) {
        start_stall_detector();
        node_.call_nodes(join_call, loader_ids, bind_to_attempt(check_own_join));
      }));
}

void JobDriver::install_state(wire::SearchState state, const std::vector<wire::MemberId>& members) {
  *state.mutable_counters() = state_.counters();
  state.set_peak_memory_bytes(std::max(state.peak_memory_bytes(), state_.peak_memory_bytes()));
  state.set_thread_count(node_.get_resources().memory.worker_count);
  state.mutable_members()->Add(members.begin(), members.end());
  state_ = std::move(state);
}

void JobDriver::start_stall_detector() {
  attempt_->stall_detector = std::make_shared<StallDetector>(
      node_, request_.job_id, attempt_->id, state_,
      bind_to_attempt([this] { restart_attempt("all members wait, and none is working"); }));
  attempt_->stall_detector->schedule_check();
}

std::vector<NodeId> JobDriver::list_usable_nodes() const {
  std::vector<NodeId> node_ids = host_.list_live_nodes();
  std::erase_if(node_ids, [&](NodeId node_id) {
    return node_id == environment_.node_id || exclusions_.is_excluded(node_id);
  });
  node_ids.push_back(environment_.node_id);
  return node_ids;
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

void JobDriver::release_turn() {
  if (std::exchange(turn_, Turn::kNone) != Turn::kNone) host_.release_cluster(request_.job_id);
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
  const bool has_members = attempt_->stall_detector != nullptr;
  if (turn_ != Turn::kGranted || !has_members) return;
  attempt_->selector->invite_missing_members(
      list_usable_nodes(), state_, bind_to_attempt([this](const MemberSelection& selection) {
        record_probe("engine.add_members");
        attempt_->directives.mutable_added_members()->Add(selection.members.begin(),
                                                          selection.members.end());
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
  if (get_confirmed_progress(state) > get_confirmed_progress(state_)) {
    exclusions_.record_confirmed_checkpoint();
  }
  state_ = state;
  failure_policy_.record_progress(state.progress());
  attempt_->checkpoint_schedule.add_round(state, summary, environment_.clock->get_time());
  if (solution_keys_.empty()) {
    solution_keys_.assign(state.solution_keys().begin(), state.solution_keys().end());
  }
  if (state.action() == wire::ROUND_ACTION_UNREPRESENTABLE) {
    handle_representation_error(state.representation_error());
    return true;
  }
  if (!state.goal_key().empty() && solution_keys_.empty() && !attempt_->tracer) start_trace();
  if (is_search_ended(state)) {
    complete_if_ready();
    return true;
  }

  if (forecast_frontier_size(state) >= tuning_.positions_per_thread) request_turn();
  invite_missing_nodes();
  if (turn_ == Turn::kGranted || get_frontier_size(state) < tuning_.max_waiting_frontier)
    return true;
  wait_for_turn([this] { attempt_->member->resume(); });
  return false;
}

void JobDriver::handle_representation_error(const std::string& error) {
  if (request_.options.representation != RepresentationKind::kAuto) {
    fail_job(error + "; submit the puzzle with representation=auto");
    return;
  }
  spdlog::warn("job {}: {}; starting again with single positions", request_.job_id, error);
  record_probe("engine.fall_back_to_positions");
  representation_ = RepresentationKind::kPositions;
  attempt_->has_failed = true;
  timer_ = environment_.clock->start_timer({}, [this] { begin_attempt(/*is_recovery=*/false); });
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
      restart_attempt("a retained depth is unreadable");
      return;
    }
    solution_keys_ = std::move(keys);
    node_.get_shard_store().remove_deferred_shards(request_.job_id);
    complete_if_ready();
  };
  attempt_->tracer = std::make_shared<TraceQueryRunner>(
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
  exclusions_.record_failure(failure);
  apply_response(failure_policy_.handle_failure(failure, attempt_->checkpoint_id));
}

void JobDriver::apply_response(const FailureResponse& response) {
  if (!response.error.empty()) {
    attempt_->has_failed = true;
    timer_ =
        environment_.clock->start_timer({}, [this, error = response.error] { fail_job(error); });
    return;
  }
  if (response.resigns) resign_job();
  if (!response.waiting_reason.empty()) {
    waiting_reason_ = response.waiting_reason;
    is_waiting_for_storage_ = true;
    release_turn();
  }
  schedule_recovery(response.retry_delay);
}

void JobDriver::restart_attempt(const std::string& reason) {
  handle_failure(create_failure(wire::FAILURE_CAUSE_STOPPED, environment_.node_id,
                                environment_.node_id, reason));
}

void JobDriver::resign_job() {
  host_.replace_driver(request_.job_id, environment_.node_id, attempt_->id);
}

void JobDriver::schedule_recovery(Duration delay) {
  attempt_->has_failed = true;
  attempt_->stall_detector = nullptr;
  timer_ = environment_.clock->start_timer(delay, [this] { begin_attempt(true); });
}

void JobDriver::complete_if_ready() {
  if (!state_.goal_key().empty() && solution_keys_.empty()) return;
  if (state_.action() != wire::ROUND_ACTION_COMPLETE) {
    if (!solution_keys_.empty()) {
      host_.report_solution(request_.job_id,
                            build_solution(*attempt_->member->get_context(), solution_keys_));
    }
    if (state_.action() == wire::ROUND_ACTION_EXCEEDED_LIMIT)
      fail_job(describe_position_limit(request_));
    return;
  }
  add_sums(*state_.mutable_counters(), node_.get_counters(request_.job_id)->pending);
  SearchOutcome outcome =
      build_outcome(*attempt_->member->get_context(), state_, solution_keys_, std::move(timeline_));
  end_job(std::move(outcome));
}

void JobDriver::fail_job(std::string error) { end_job(std::move(error)); }

void JobDriver::end_job(std::variant<SearchOutcome, std::string> outcome) {
  const std::shared_ptr<JobDriver> self = shared_from_this();
  stop_job();
  node_.remove_job(request_.job_id);
  handle_end_(std::move(outcome));
}

}  // namespace neroli
