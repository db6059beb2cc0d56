#include "engine/member/attempt_member.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/log/seed_snapshot.h"
#include "engine/member/member_join.h"
#include "engine/member/member_storage.h"
#include "engine/protocol/message_codec.h"
#include "engine/replay/evacuation.h"
#include "engine/round/single_task_rounds.h"
#include "jobs/job_record.h"

namespace neroli {
namespace {

bool has_next_round(const wire::SearchState& state) {
  return !is_search_ended(state) && state.suspension() != wire::SUSPENSION_COMPLETE;
}

}  // namespace

AttemptMember::AttemptMember(Environment& environment, NodeResources node, MemberHost& host,
                             SpaceReclaimer& reclaimer, std::shared_ptr<MemberJob> job,
                             NodeId driver_id, wire::Invite invite)
    : environment_(environment),
      node_(std::move(node)),
      host_(host),
      reclaimer_(reclaimer),
      job_(std::move(job)),
      counters_(*job_->counters),
      log_(*job_->log),
      driver_id_(driver_id),
      invite_(std::move(invite)),
      claim_(host.get_admission_queue(), {{invite_.negated_priority(), invite_.is_in_pack()},
                                          invite_.submitted_at_us(),
                                          parse_job_id(job_->job_id).value_or(JobId{})}),
      links_(environment, node_, invite_.attempt_id(), job_->counters,
             [this](const wire::Failure& failure) {
               run_and_advance([&] { fail_attempt(failure); });
             }),
      activity_time_(environment.clock->get_time()) {}

std::shared_ptr<const AttemptContext> AttemptMember::get_context() {
  if (context_) return context_;
  auto context = std::make_shared<const AttemptContext>(node_, job_->job_id, invite_);
  job_->prepared = context->prepared;
  if (phase_ != Phase::kFailed) context_ = context;
  return context;
}

void AttemptMember::start_search(wire::SearchState state) {
  run_and_advance([&] {
    record_join(state);
    job_->listed_entries.clear();
    log_.remove_kept_snapshots();
    table_ = std::make_shared<MemberTable>(get_context(), 0, std::move(state), PartitionPlan{});
    phase_ = Phase::kReady;
  });
}

void AttemptMember::accept_join(wire::Join join) {
  // A gather can deliver the join of a replay again, even after a later join.
  if (join.has_replay() && (phase_ != Phase::kIdle || next_round_ > 0)) return;
  run_and_advance([&] { pending_join_ = std::make_unique<wire::Join>(std::move(join)); });
}

void AttemptMember::resume() {
  // After a lookahead, a round starts at this time, and must not include the pause.
  round_end_time_ = environment_.clock->get_time();
  run_and_advance([&] { phase_ = Phase::kReady; });
}

bool AttemptMember::keep_suspended_snapshot() {
  if (!table_ || (phase_ != Phase::kReady && phase_ != Phase::kPaused) || running_work_count_ > 0 ||
      table_->get_state().width() > 1 || table_->get_grid().get_width() > 1)
    return false;
  LogEntry snapshot = table_->create_snapshot().value();
  snapshot.header.mutable_state()->set_suspension(wire::SUSPENSION_COMPLETE);
  log_.keep_snapshot(std::move(snapshot));
  return true;
}

void AttemptMember::interrupt_steps(std::uint64_t first_round) {
  run_and_advance([&] { first_interrupted_round_ = first_round; });
}

void AttemptMember::unpin_representations() {
  if (!table_ || running_work_count_ > 0) return;
  table_->clear_steppers();
  representation_pin_ = nullptr;
  if (claim_.is_granted()) release_claim();
}

void AttemptMember::fail_attempt(const wire::Failure& failure) {
  if (phase_ == Phase::kFailed) return;
  record_aborted_work(failure);
  if (failure.cause() != wire::FAILURE_CAUSE_DISK &&
      failure.cause() != wire::FAILURE_CAUSE_STOPPED &&
      failure.cause() != wire::FAILURE_CAUSE_HANDOVER)
    counters_.is_disturbed = true;
  if (failure.cause() == wire::FAILURE_CAUSE_HANDOVER) {
    counters_.has_planned_end = true;
    // The next replay then starts at this step, not at the one before it. Only the end of a
    // replayed step verifies its input.
    if (table_ && round_ && round_->snapshot) log_.keep_snapshot(std::move(*round_->snapshot));
  }
  if (round_ && round_->plan.cut) {
    if (auto snapshot = round_->plan.cut->take_snapshot(/*is_last=*/true))
      log_.replace_kept_snapshot(std::move(*snapshot));
  }
  // The cached runs can be the cause.
  if (is_storage_failure(failure) || is_corruption(failure) ||
      failure.cause() == wire::FAILURE_CAUSE_MISMATCH)
    job_->step_cache.discard_results();
  phase_ = Phase::kFailed;
  failure_ = failure;
  links_.close_links(failure);
  unread_frames_.clear();
  if (job_->listing_attempt_id == invite_.attempt_id()) job_->listed_entries.clear();
  if (context_) context_->stopper.stop_tasks();
  // The job holds the prepared puzzle, so the context is small.
  context_ = nullptr;
  representation_pin_ = nullptr;
  release_claim();
  if (table_ || replay_) {
    release_in_background(environment_, std::tuple(std::move(table_), std::move(replay_),
                                                   round_ ? std::move(round_->plan) : RoundPlan()));
  }
  round_ = nullptr;
  if (is_link_failure(failure) && failure.reporter_id() == node_.node_id &&
      failure.suspect_id() == driver_id_ && driver_id_ != node_.node_id) {
    host_.replace_driver(job_->job_id, driver_id_, invite_.attempt_id());
  }
  if (observer_ != nullptr) observer_->handle_failure(failure);
}

void AttemptMember::record_aborted_work(const wire::Failure& failure) {
  if (phase_ == Phase::kExecuting || phase_ == Phase::kExchanging) {
    counters_.unreported = get_table()->get_report().counters();
  }
  if (table_)
    counters_.has_aborted_tasks =
        running_work_count_ > 0 || lookahead_round_ >= std::max<std::uint64_t>(next_round_, 1);
  if (table_ && phase_ != Phase::kPlanning) {
    counters_.late_expansion_counts[invite_.driver_boot_id()] +=
        get_sum(table_->discard_lookahead(), kExpandedCounter);
  }
  if (failure.is_disk_full() && (table_ || replay_) && !counters_.storage_failures.last) {
    StorageFailures& storage = counters_.storage_failures;
    storage.load =
        measure_storage_load(*node_.run_store, environment_.file_system->get_usage(), log_);
    storage.failed_run_bytes = storage.load->run_bytes();
  }
  if (failure.reporter_id() != node_.node_id) return;
  if (!is_read_error(failure)) {
    if (failure.cause() == wire::FAILURE_CAUSE_DISK &&
        !log_.release_space_for_spills(ReleaseScope::kOutputsAndCopies))
      counters_.storage_failures.record_failure(failure, progress_);
    return;
  }
  // remove_failed_input keeps the error of a transfer from recurring.
  if (replay_ && replay_->get_phase() <= ReplayTable::Phase::kCollect) {
    // It has counted only a failed read.
    if (is_corruption(failure)) log_.record_read_error();
    return;
  }
  log_.remove_kept_snapshots();  // They can hold the unreadable spilled run.
  log_.remove_spilled_snapshots();
  counters_.read_errors.record_recurring_error(environment_.clock->get_time(), invite_.attempt_id(),
                                               failure, node_.run_store->get_verified_read_count(),
                                               counters_.storage_failures);
}

void AttemptMember::leave_starved_attempt() {
  const std::shared_ptr<RoundTable> table = get_table();
  if (phase_ == Phase::kFailed || !table || table->get_grid().get_width() == 1) return;
  counters_.record_retirement(environment_.clock->get_time(), node_.tuning.retirement_duration);
  fail_attempt(create_failure(wire::FAILURE_CAUSE_STARVATION, node_.node_id, node_.node_id,
                              "the process gets almost no processor time"));
}

bool AttemptMember::is_active() const {
  return phase_ != Phase::kFailed &&
         (running_work_count_ > 0 || unspilled_bytes_ > 0 || is_waiting_for_space_ ||
          phase_ == Phase::kPaused || claim_.is_waiting() || links_.has_undelivered_frames() ||
          unread_frames_.is_decoding() ||
          environment_.clock->get_time() - activity_time_ < node_.tuning.stall_timeout);
}

bool AttemptMember::is_blocking_handover(Duration duration) const {
  return is_lookahead_stopped_ && running_work_count_ > 0 &&
         environment_.clock->get_time() - work_end_time_ >= duration;
}

std::optional<wire::StepProgress> AttemptMember::get_step_progress() const {
  if (!table_ || (phase_ != Phase::kExecuting && phase_ != Phase::kExchanging)) return std::nullopt;
  wire::StepProgress progress;
  progress.set_round(table_->get_state().round());
  progress.set_busy_microseconds(
      (round_->report_time.value_or(environment_.clock->get_time()) - round_->start_time) /
      std::chrono::microseconds(1));
  progress.set_finished_load(round_->finished_step_load);
  progress.set_finished_task_count(round_->finished_step_task_count);
  progress.set_remaining_task_count(round_->plan.tasks.size() - round_->finished_task_count);
  progress.set_thread_count(node_.memory.thread_count);
  progress.set_processor_percent(processor_share_.get_percent());
  return progress;
}

void AttemptMember::receive_frame(NodeId sender, Frame frame) {
  const FrameKind kind = frame.trailer.kind;
  if (phase_ == Phase::kFailed && kind != FrameKind::kFailure) {
    send_failure_frame(*environment_.network, sender, invite_.attempt_id(), failure_);
  }
  run_and_advance([&] {
    if (kind == FrameKind::kFailure) {
      fail_attempt(parse_engine_message<wire::Failure>(frame.payload));
      return;
    }
    const AttemptLinks::Receipt receipt = links_.receive_frame(sender, frame);
    if (receipt.failure) fail_attempt(*receipt.failure);
    if (!receipt.is_new) return;
    if (kind == FrameKind::kJoin) {
      pending_join_ = std::make_unique<wire::Join>(parse_engine_message<wire::Join>(frame.payload));
    } else if (has_routed_runs(kind)) {
      activity_time_ = environment_.clock->get_time();
      unread_frames_.add_frame(sender, std::move(frame));
    }
  });
}

void AttemptMember::run_and_advance(const std::function<void()>& action) {
  if (phase_ == Phase::kFailed) return;
  const std::shared_ptr<AttemptMember> self = shared_from_this();
  const auto failure = capture_failure(node_.node_id, [&] {
    action();
    while (advance_phase()) {
    }
  });
  if (failure) fail_attempt(*failure);
}

bool AttemptMember::advance_phase() {
  const Phase phase = phase_;
  switch (phase) {
    case Phase::kIdle:
      if (pending_join_) install_join(*std::exchange(pending_join_, nullptr));
      break;
    case Phase::kReady:
      if (running_work_count_ == 0 && acquire_tables()) begin_round();
      break;
    case Phase::kExecuting:
    case Phase::kExchanging:
      advance_round();
      break;
    case Phase::kPaused:
    case Phase::kPlanning:
    case Phase::kFailed:
      break;
  }
  return phase_ != phase;
}

std::shared_ptr<RoundTable> AttemptMember::get_table() const {
  if (replay_) return replay_;
  return table_;
}

void AttemptMember::set_listed_entries(EntryList entries) {
  if (phase_ != Phase::kIdle || next_round_ > 0) return;
  job_->listing_attempt_id = invite_.attempt_id();
  job_->listed_entries = std::move(entries);
}

EntryList AttemptMember::take_listed_entries() {
  EntryList entries = std::exchange(job_->listed_entries, {});
  const bool is_own = std::exchange(job_->listing_attempt_id, 0) == invite_.attempt_id();
  return is_own ? entries : log_.list_entries();
}

void AttemptMember::record_join(const wire::SearchState& state) {
  is_alone_ = state.members_size() == 1;
  progress_ = state.progress();
  counters_.next_epoch = std::max(counters_.next_epoch, state.epoch() + 1);
  counters_.has_planned_end = counters_.has_aborted_tasks = false;
  counters_.storage_failures.load.reset();
  counters_.is_disturbed = counters_.is_disturbed.value_or(false);
}

void AttemptMember::install_join(const wire::Join& join) {
  if (join.state().round() < next_round_) return;
  record_probe("engine.join");
  record_join(join.state());
  const Slot slot = find_own_slot(join, environment_);
  round_end_time_ = environment_.clock->get_time();
  phase_ = Phase::kReady;
  EntryList entries = take_listed_entries();
  if (!join.has_replay()) {
    table_ = std::make_shared<MemberTable>(get_context(), slot, join.state(),
                                           decode_partition_plan(join.partition_plan()));
    return;
  }
  replay_ = std::make_shared<ReplayTable>(get_context(), slot, join, std::move(entries),
                                          /*can_spill=*/!counters_.storage_failures.last);
  if (get_sum(join.state().counters(), kRecoveryCounter) == 0) return;
  for (const auto& [boot_id, count] : std::exchange(counters_.late_expansion_counts, {})) {
    counters_.late_expansion_counts[invite_.driver_boot_id()] += count;
  }
}

void AttemptMember::begin_round() {
  representation_pin_ = context_->prepared->catalog.pin_representations();
  activity_time_ = environment_.clock->get_time();
  if (table_) read_step_cache();
  if (table_ && table_->is_single_task_round()) return start_single_task_rounds();
  const std::shared_ptr<RoundTable> table = get_table();
  round_ = std::make_unique<Round>();
  // The rest of a lookahead step counts toward this round.
  round_->start_time = lookahead_time_ > Duration::zero() ? round_end_time_ : activity_time_;
  if (replay_) round_->snapshot = replay_->create_snapshot();
  if (!table->has_large_input()) return start_exchange(table->plan_round());

  phase_ = Phase::kPlanning;
  const auto plan = std::make_shared<RoundPlan>();
  submit_work([plan, table] { *plan = table->plan_round(); },
              [this, plan](const auto& /*failure*/) {
                run_and_advance([&] { start_exchange(std::move(*plan)); });
              });
}

void AttemptMember::read_step_cache() {
  const wire::SearchState& state = table_->get_state();
  StepCache& cache = job_->step_cache;
  // The second copy of a step's output costs time and memory, which only a long step repays.
  const bool is_long = state.members_size() > 1 && node_.run_store->is_mostly_free() &&
                       job_->last_round_time >= node_.tuning.min_cached_step_time;
  if ((is_step_cached(state, state.step()) || is_long || cache.has_results()) &&
      state.action() == wire::ROUND_ACTION_STEP && state.suspension() != wire::SUSPENSION_BARRIER &&
      !table_->is_single_task_round()) {
    table_->set_cached_results(cache.begin_step(
        table_->create_snapshot().value(), /*has_lookahead=*/lookahead_round_ == state.round()));
  } else {
    cache.discard_results();
  }
  // Without a recovery, the results of another driver are those of another search.
  if (get_sum(state.counters(), kRecoveryCounter) > 0)
    job_->cache_driver_boot_id = invite_.driver_boot_id();
  counters_
      .late_expansion_counts[std::exchange(job_->cache_driver_boot_id, invite_.driver_boot_id())] +=
      cache.take_discarded_count();
}

void AttemptMember::start_single_task_rounds() {
  phase_ = Phase::kPlanning;
  const auto trace_entries = std::make_shared<std::vector<LogEntry>>();
  const auto count_expansions = [table = table_] {
    return get_sum(table->get_state().counters(), kExpandedCounter);
  };
  submit_work(
      [trace_entries, table = table_, additions = collect_node_report()] {
        run_single_task_rounds(*table, additions, *trace_entries);
      },
      [this, trace_entries, count_expansions,
       earlier_count = count_expansions()](const auto& /*failure*/) {
        if (phase_ == Phase::kFailed)
          counters_.late_expansion_counts[invite_.driver_boot_id()] +=
              count_expansions() - earlier_count;
        run_and_advance([&] {
          update_metrics(count_expansions() - earlier_count);
          for (LogEntry& entry : *trace_entries)
            log_.save_entry(std::move(entry), /*may_defer=*/true);
          publish_round_end({}, {});
        });
      });
}

void AttemptMember::end_round(const wire::RoundSummary& summary) {
  round_end_time_ = environment_.clock->get_time();
  const Duration elapsed = round_end_time_ - round_->start_time;
  log_round();
  const bool is_whole_step = table_ && table_->get_state().suspension() == wire::SUSPENSION_NONE &&
                             !table_->get_state().has_partial_results() &&
                             !summary.has_unfinished_intervals();
  counters_.step_duration = std::max(elapsed, is_whole_step ? Duration() : counters_.step_duration);
  links_.set_round_duration(elapsed);
  const std::shared_ptr<RoundTable> table = get_table();
  const std::uint32_t old_width = table->get_grid().get_width();
  const auto verify_and_end_round = [&] {
    verify_deliveries(summary);
    table->end_round(summary);
  };
  if (auto failure = capture_failure(node_.node_id, verify_and_end_round)) {
    if (is_corruption(*failure)) failure->set_cause(wire::FAILURE_CAUSE_MISMATCH);
    return fail_attempt(*failure);
  }
  if (!summary.exceeds_position_limit() && !summary.has_representation_error()) {
    round_->log->publish_entries(table->get_state());
  }
  if (round_->snapshot) log_.keep_snapshot(std::move(*round_->snapshot));
  round_ = nullptr;
  if (table_) {
    job_->step_cache.end_step(invite_.attempt_id());
    job_->last_round_time = elapsed;
    if (has_next_round(table->get_state())) send_joins(*table_, old_width, links_);
    return publish_round_end(summary, elapsed);
  }

  if (replay_->get_plan().has_evacuated_plan() && next_round_ + 1 == kEvacuationRoundCount)
    return fail_attempt(create_handover_failure(driver_id_));
  if (replay_->get_phase() == ReplayTable::Phase::kFinished) {
    table_ = std::exchange(replay_, nullptr)->take_resumed_table();
  }
  publish_round_end({}, {});
}

// bench/profile reads this line.
void AttemptMember::log_round() const {
  if (!spdlog::should_log(spdlog::level::debug)) return;
  const std::shared_ptr<RoundTable> table = get_table();
  const wire::SearchState& state = table->get_state();
  constexpr std::chrono::microseconds kUnit(1);
  spdlog::debug(
      "job {:.8}: attempt={} round={} replay={:d} depth={} expanded={} round_us={} busy_us={} "
      "blocked_us={} sent_us={}",
      job_->job_id, invite_.attempt_id(), state.round(), replay_ != nullptr, state.depth(),
      get_sum(table->get_report().counters(), kExpandedCounter),
      (round_end_time_ - round_->start_time) / kUnit,
      (round_->report_time.value_or(round_end_time_) - round_->start_time) / kUnit,
      round_->blocked_duration / kUnit,
      (std::max(round_->send_time, round_->start_time) - round_->start_time) / kUnit);
}

void AttemptMember::publish_round_end(const wire::RoundSummary& summary, Duration elapsed) {
  const std::shared_ptr<RoundTable> table = get_table();
  const wire::SearchState& state = table->get_state();
  phase_ = Phase::kReady;
  next_round_ = state.round();
  next_step_ = state.step();
  is_alone_ = state.members_size() == 1;
  progress_ = state.progress();
  // The search can advance in every attempt while its trace keeps failing.
  if (state.goal_key().empty() || !state.solution_keys().empty())
    counters_.read_errors.record_progress(progress_);
  counters_.totals = state.counters();
  counters_.unreported.Clear();
  if (replay_) return;

  counters_.read_errors.record_resumption();
  keep_snapshot();
  if (const auto& prefixes = table_->get_unit_prefixes())
    job_->units.add_round(state.representation_id(), prefixes, summary);
  if (std::ranges::count(summary.retired_node_ids(), node_.node_id) > 0) {
    counters_.record_retirement(environment_.clock->get_time(), node_.tuning.retirement_duration);
  }
  if (!has_next_round(state) || table->get_slot() >= table->get_grid().get_width()) {
    table_ = nullptr;
    phase_ = Phase::kIdle;
    sent_trace_keys_.clear();
  }
  if (observer_ != nullptr && !observer_->handle_round_end(state, summary, elapsed) && table_) {
    phase_ = Phase::kPaused;
    table_->release_steppers();
  }
  if (phase_ == Phase::kReady) return;
  representation_pin_ = nullptr;
  release_claim();
}

// A sole member frees its input as it reads it: no other node's failure can end its attempt.
void AttemptMember::keep_snapshot() {
  const wire::SearchState& state = table_->get_state();
  log_.update_checkpoints(state, table_->get_slot() < table_->get_grid().get_width());
  log_.resume_logging(*context_->run_bytes);
  if (state.saves_snapshot() && has_next_round(state) && table_->get_slot() < state.width()) {
    LogEntry saved = table_->create_snapshot().value();
    saved.header.set_is_checkpoint(state.pending_checkpoint_step() == state.step());
    convert_to_seed(saved);
    log_.save_entry(std::move(saved));
  }
  std::optional<LogEntry> snapshot;
  if (state.members_size() > 1 || state.suspension() != wire::SUSPENSION_NONE)
    snapshot = table_->create_snapshot();
  snapshot ? log_.keep_snapshot(std::move(*snapshot)) : log_.remove_kept_snapshots();
}

}  // namespace neroli
