#include "engine/driver/job_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_outcome.h"
#include "engine/algorithm/search_state.h"
#include "engine/balance/storage_limits.h"
#include "engine/protocol/search_history.h"
#include "puzzle/canonical_form.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxTimelineSize = 1000;
constexpr Duration kPlanRetryDelay = std::chrono::seconds(1);
constexpr Duration kPauseNotificationDelay = std::chrono::milliseconds(100);

std::string describe_position_limit(const SearchRequest& request) {
  const std::uint64_t max_positions = request.options.max_positions;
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
                     SearchRequest request, std::optional<wire::AnalysisProgress> analysis,
                     TotalsGetter get_job_totals, EndHandler handle_end)
    : node_(node),
      environment_(node.get_environment()),
      tuning_(node.get_resources().tuning),
      host_(host),
      exclusions_(exclusions),
      request_(std::move(request)),
      analysis_(std::move(analysis)),
      get_job_totals_(std::move(get_job_totals)),
      handle_end_(std::move(handle_end)),
      failure_policy_(node.get_resources()) {}

// The first invitation to a removal gives every node the analysis so far.
void JobDriver::start_job() {
  // The goals, twice, and their tree. The node's fixed buffers cover the copies of the text.
  constexpr std::uint64_t kDriverBytesPerPackedDigit = 20;
  const std::uint64_t goal_bytes =
      kDriverBytesPerPackedDigit * count_packed_digits(request_.canonical_puzzle);
  if (goal_bytes <= environment_.memory_accountant.get_capacity_bytes())
    return begin_attempt(request_.earlier_driver_count > 0 || analysis_);
  timer_ = environment_.clock->start_timer({}, [this, goal_bytes] {
    handle_end_(MemoryShortage{
        goal_bytes, "no node has the memory for the goals of this puzzle; raise --memory"});
  });
}

void JobDriver::stop_job() {
  timer_ = nullptr;
  is_parked_ = must_save_search_ = false;
  end_attempt();
  release_share();
}

SearchProgress JobDriver::get_progress() const {
  SearchProgress progress = describe_progress(state_);
  progress.add_earlier_progress(progress_before_restart_);
  progress.node_count = width_;
  if (const auto step = attempt_ ? attempt_->member->get_replayed_step() : std::nullopt;
      step && attempt_->has_replayed_steps)
    progress.replayed_depth = get_step_depth(state_, *step);
  if (attempt_) progress.capacity = attempt_->selector->sum_capacities();
  const Duration round_time =
      std::max(search_time_.get_round_total(), get_reported_search_time(state_));
  progress.elapsed_seconds = std::chrono::duration<double>(round_time).count();
  progress.idle_seconds = std::chrono::duration<double>(search_time_.get_idle_time()).count();
  progress.waiting_reason = is_waiting_for_tables_
                                ? "other jobs are using the memory for the plans of bit matrices"
                                : waiting_reason_;
  if (attempt_ && attempt_->member->is_waiting_for_admission())
    progress.waiting_reason = kAdmissionReason;
  return progress;
}

// A successor has no state until it has planned the replay.
void JobDriver::adopt_progress(const wire::SearchState& state) {
  if (state_.members_size() > 0 || state.step() == 0 ||
      state.job_digest() != compute_job_digest(attempt_->member->get_invite()))
    return;
  SearchProgress progress = describe_progress(state);
  if (!progress_before_restart_.is_behind(progress)) return;
  width_ = progress.node_count;
  progress_before_restart_ = std::move(progress);
}

void JobDriver::begin_attempt(bool is_recovery) {
  wire::JobTotals totals = describe_totals();
  end_attempt();
  waiting_reason_.clear();
  attempt_ =
      std::make_shared<Attempt>(SnapshotSchedule(environment_, tuning_), MemberDrain(tuning_));
  wire::Invite invite = node_.create_invite(request_);
  *invite.mutable_totals() = std::move(totals);
  invite.set_driver_capacity_bytes(
      std::max(invite.driver_capacity_bytes(), max_node_capacity_bytes_));
  invite.set_retries_storage(std::exchange(is_waiting_for_storage_, false));
  invite.set_discards_search(discards_search_);
  invite.set_begins_search(analysis_ && !std::exchange(has_invited_, true));
  invite.set_excludes_unreadable_disks(std::exchange(excludes_unreadable_disks_, false));
  attempt_->omits_outputs = state_.suspension() == wire::SUSPENSION_COMPLETE;
  invite.set_omits_outputs(attempt_->omits_outputs);
  state_.clear_suspension();
  attempt_->id = invite.attempt_id();
  attempt_->roster_size = invite.roster_size();
  attempt_->selector =
      std::make_shared<MemberSelector>(node_, exclusions_, request_.job_id, invite);
  attempt_->member = node_.accept_invite(request_.job_id, environment_.node_id, invite);
  attempt_->member->set_observer(this);
  search_time_.set_task_time(node_.get_counters(request_.job_id)->thread_wait_time);
  try {
    attempt_->member->get_context();
  } catch (const InputError& error) {
    timer_ = environment_.clock->start_timer(
        {}, bind_to_attempt([this, message = std::string(error.what())] { fail_job(message); }));
    return;
  }
  if (is_recovery) {
    for (const EntryPointer& entry : node_.get_job(request_.job_id)->log->list_entries())
      adopt_progress(entry->header.state());
    invite_first_members();
  } else {
    // A log keeps the snapshot of the highest epoch, which must not be an abandoned search's.
    start_at_depth_zero(state_.step() > 0 ? state_.epoch() + 1 : 0);
  }
}

void JobDriver::end_attempt() {
  if (!attempt_) return;
  if (attempt_->removal_stopper) attempt_->removal_stopper->stop_tasks();
  const std::shared_ptr<AttemptMember> member = std::exchange(attempt_, nullptr)->member;
  member->set_observer(nullptr);
  member->fail_attempt(create_failure(wire::FAILURE_CAUSE_STOPPED, environment_.node_id,
                                      environment_.node_id, "the driver ended the attempt"));
}

void JobDriver::start_monitors() {
  attempt_->stall_detector = std::make_shared<StallDetector>(
      node_, request_.job_id, attempt_->id, state_,
      bind_to_attempt([this] { restart_attempt("all members wait, and none is working"); }));
  attempt_->stall_detector->schedule_check();
  attempt_->step_monitor = std::make_shared<StepMonitor>(
      node_, request_.job_id, attempt_->id, state_, bind_to_attempt([this](NodeId node_id) {
        retire_members({node_id}, /*interrupts_step=*/true);
      }));
  attempt_->step_monitor->schedule_check();
  if (request_.options.max_seconds <= 0 && !analysis_) return;
  attempt_->remote_time_monitor = std::make_shared<RemoteTimeMonitor>(
      node_, request_.job_id, attempt_->id, state_, search_time_);
  attempt_->remote_time_monitor->schedule_check();
}

wire::RoundSummary JobDriver::take_directives() {
  wire::RoundSummary directives = std::exchange(attempt_->directives, {});
  attempt_->snapshot_schedule.add_directives(state_, directives);
  attempt_->drain.add_directives(state_, directives);
  share_.add_directives(state_, environment_.clock->get_time(), directives);
  directives.set_round_cost_percent(round_cost_meter_.get_percent());
  if (attempt_->is_driver_idle) directives.set_is_driver_idle(true);
  report_idle_storage(directives);
  if (state_.solution_keys().empty()) {
    directives.mutable_solution_keys()->Add(solution_keys_.begin(), solution_keys_.end());
    if (optimal_solutions_) *directives.mutable_optimal_solutions() = *optimal_solutions_;
  }
  return directives;
}

void JobDriver::record_round(const wire::SearchState& state, const wire::RoundSummary& summary,
                             Duration elapsed) {
  if (!attempt_->is_replaying) width_ = std::max(summary.busy_microseconds_size(), 1);
  attempt_->run_bytes_per_member =
      summary.run_bytes() / std::max(summary.busy_microseconds_size(), 1);
  if (std::cmp_greater(width_, state.width())) {
    attempt_->narrowing_end_round = state.round() + 2;
    attempt_->narrowing_end_time = environment_.clock->get_time() + tuning_.silence_timeout;
  }
  if (width_ > 1 && state.step() > state_.step() && timeline_.size() < kMaxTimelineSize) {
    timeline_.push_back(describe_depth(state_, summary, elapsed));
  }
  if (state.action() == wire::ROUND_ACTION_CONVERT) {
    spdlog::info("job {}: converting to {} at depth {}", request_.job_id,
                 state.representation_id() == 0 ? "positions" : "matrices", state.depth());
  }
  retire_stragglers(summary, elapsed);
  // A drain changes the width only slightly, and has its own line.
  const std::uint32_t lesser_width = std::min(state.width(), state_.width());
  if (lesser_width > 0 && 2 * std::max(state.width(), state_.width()) >= 3 * lesser_width) {
    spdlog::info("job {}: {} of {} members share depth {}; round_cost_percent={}", request_.job_id,
                 state.width(), state.members_size(), state.depth(), state.round_cost_percent());
  }
  round_cost_meter_.add_round(state_, summary, elapsed);
  state_ = state;
  known_epoch_ = state.epoch();
  is_waiting_for_tables_ = false;
  if (std::exchange(attempt_->is_replaying, false)) {
    attempt_->return_monitor = nullptr;
    replayed_share_ = 0;
    attempt_->leave_time.reset();
    attempt_->may_need_draining_nodes = true;
    release_draining_nodes();
    spdlog::info("job {}: the replay took {} ms", request_.job_id,
                 (environment_.clock->get_time() - recovery_time_) / std::chrono::milliseconds(1));
  }
  attempt_->holder_count = std::max<std::size_t>(attempt_->holder_count, width_);
  const Duration round_time =
      search_time_.add_round(elapsed, std::chrono::microseconds(summary.thread_wait_microseconds()),
                             get_reported_search_time(state));
  SumList& counters = node_.get_counters(request_.job_id)->pending;
  add_sum(counters, kElapsedMicrosecondCounter, elapsed / std::chrono::microseconds(1));
  add_sum(counters, kSearchMicrosecondCounter, round_time / std::chrono::microseconds(1));
  if (failure_policy_.record_progress(state.progress())) exclusions_.record_progress();
  attempt_->snapshot_schedule.add_round(state, summary);
  join_policy_.add_round(state, elapsed, environment_.clock->get_time());
  if (solution_keys_.empty()) {
    solution_keys_.assign(state.solution_keys().begin(), state.solution_keys().end());
    if (state.has_optimal_solutions()) optimal_solutions_ = state.optimal_solutions();
  }
}

bool JobDriver::handle_round_end(const wire::SearchState& state, const wire::RoundSummary& summary,
                                 Duration elapsed) {
  const std::shared_ptr<JobDriver> self = shared_from_this();
  record_round(state, summary, elapsed);
  publish_totals();
  update_drain(elapsed);
  if (state.action() == wire::ROUND_ACTION_UNREPRESENTABLE) {
    handle_representation_error(decode_error(state.representation_error()));
    return true;
  }
  // The other members have added their entries of a step once the next one has ended.
  const auto& layers = state.trace_layers();
  const bool has_trace_entries =
      layers.empty() || layers.rbegin()->step() + 1 < state.step() || is_search_ended(state);
  if (!state.goal_key().empty() && has_trace_entries && solution_keys_.empty() &&
      !attempt_->tracer) {
    start_trace();
  }
  if (is_search_ended(state)) {
    complete_if_ready();
    return true;
  }

  if (state.suspension() == wire::SUSPENSION_COMPLETE) {
    record_probe("engine.handover");
    join_policy_.begin_outage(environment_.clock->get_time());
    end_suspended_attempt();
    return true;
  }
  const bool is_suspending =
      state.suspension() != wire::SUSPENSION_NONE || attempt_->directives.requests_suspension();
  if (is_suspending && suspend_alone()) return false;
  update_demand();
  invite_missing_nodes();
  if (!share_.must_wait(state) || !leaving_ids_.empty()) return true;
  wait_for_share([this] { attempt_->member->resume(); });
  if (park_search()) return false;
  if (state.members_size() > 1) schedule_pause_notification(kPauseNotificationDelay);
  return false;
}

void JobDriver::handle_representation_error(const RepresentationError& error) {
  if (error.get_limit() == RepresentationLimit::kTrace) {
    spdlog::warn("job {}: {}; starting again, and retaining every depth", request_.job_id,
                 error.what());
    record_probe("engine.retain_every_depth");
    retains_every_depth_ = true;
    return restart_search();
  }
  if (error.get_limit() == RepresentationLimit::kSolutionCount) {
    return end_job(
        MemoryShortage{environment_.memory_accountant.get_capacity_bytes() + 1, error.what()});
  }
  if (error.get_limit() == RepresentationLimit::kTableBudget) {
    // With a share, the job competes by its priority, and leaves its slot to small jobs.
    is_waiting_for_tables_ = true;
    update_demand();
    attempt_->has_failed = true;
    timer_ = environment_.clock->start_timer(kPlanRetryDelay, [this] {
      update_memory_requirements();
      begin_attempt(/*is_recovery=*/false);
    });
    return;
  }
  if (request_.options.representation != RepresentationKind::kAuto) {
    std::string message =
        fmt::format("{}; submit the puzzle with representation=auto", error.what());
    if (error.get_limit() != RepresentationLimit::kMemory) return fail_job(std::move(message));
    return end_job(MemoryShortage{environment_.memory_accountant.get_capacity_bytes() + 1,
                                  std::move(message)});
  }
  spdlog::warn("job {}: {}; starting again with single positions", request_.job_id, error.what());
  record_probe("engine.fall_back_to_positions");
  representation_ = RepresentationKind::kPositions;
  is_waiting_for_storage_ = true;  // The nodes that could not hold the tables are invited again.
  restart_search();
}

void JobDriver::restart_search() {
  add_sum(*state_.mutable_counters(), kRecoveryCounter, 1);
  attempt_->has_failed = true;
  timer_ = environment_.clock->start_timer({}, [this] { begin_attempt(/*is_recovery=*/false); });
}

void JobDriver::start_trace() {
  const auto finish_trace = [this](TraceResult result) {
    solution_keys_ = std::move(result.solution_keys);
    optimal_solutions_ = std::move(result.optimal_solutions);
    node_.get_job(request_.job_id)->log->remove_deferred_entries();
    complete_if_ready();
  };
  attempt_->tracer = std::make_shared<TraceQueryRunner>(
      node_, attempt_->member->get_context(), state_, attempt_->holder_count,
      bind_to_attempt(finish_trace),
      bind_to_attempt(std::bind_front(&JobDriver::recover_from_failure, this)),
      bind_to_attempt(std::bind_front(&JobDriver::handle_representation_error, this)));
  attempt_->tracer->advance_trace();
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
  if (analysis_) return complete_removal();
  if (optimal_solutions_) *state_.mutable_optimal_solutions() = *optimal_solutions_;
  SearchOutcome outcome =
      build_outcome(*attempt_->member->get_context(), state_, solution_keys_, timeline_);
  outcome.analysis ? begin_removals(std::move(outcome)) : end_job(std::move(outcome));
}

void JobDriver::fail_job(std::string error) {
  if (analysis_) error = fmt::format("without piece {}, {}", analysis_->removals(0).label(), error);
  end_job(std::move(error));
}

void JobDriver::end_job(JobEnd outcome) {
  const std::shared_ptr<JobDriver> self = shared_from_this();
  stop_job();
  node_.remove_job(request_.job_id);
  // The job can then wait for minutes, and the nodes would keep their logs until it ends.
  if (std::holds_alternative<MemoryShortage>(outcome))
    node_.discard_job(request_.job_id, host_.list_live_nodes());
  handle_end_(std::move(outcome));
}

}  // namespace neroli
