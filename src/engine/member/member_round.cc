// The tasks and the routed runs of an AttemptMember's round.

#include <utility>

#include "base/probe.h"
#include "engine/balance/storage_limits.h"
#include "engine/member/attempt_member.h"
#include "engine/member/member_storage.h"
#include "engine/protocol/run_checksum.h"
#include "runtime/file_wait.h"

namespace neroli {
namespace {

// Returns true if `task` computes without waiting for other threads.
bool is_independent(const RoundTask& task) {
  return std::holds_alternative<StepTask>(task) || std::holds_alternative<CompletionTask>(task) ||
         std::holds_alternative<ConversionTask>(task) ||
         std::holds_alternative<ReversionTask>(task) ||
         std::holds_alternative<PreparationTask>(task);
}

}  // namespace

void AttemptMember::start_exchange(RoundPlan plan) {
  phase_ = Phase::kExecuting;
  const RoundTable& table = *get_table();
  const wire::SearchState& state = table.get_state();
  Round& round = *round_;
  round.plan = std::move(plan);
  round.log = std::make_unique<RoundLog>(log_, node_, table, round.plan);
  round.exchange =
      std::make_unique<RoundExchange>(links_, node_, state, table.get_grid(), table.get_slot());
  if (round.plan.has_watermarks) round.exchange->enable_watermarks();
  links_.set_deferred_acknowledgements(round.plan.keeps_members);

  if (replay_ && replay_->get_phase() == ReplayTable::Phase::kLoad) hand_over_entries();
  if (!table_ || table_->get_draining_slots().empty()) return;
  table_->get_draining_slots().contains(table.get_slot()) ? advance_drain()
                                                          : request_future_links();
}

void AttemptMember::advance_round() {
  if (must_release_tables_) unpin_representations();
  read_frames();
  if (phase_ == Phase::kFailed) return;
  free_input();
  if (table_ && table_->get_state().round() >= first_interrupted_round_ &&
      !round_->is_interrupted->exchange(true))
    table_->interrupt_step(round_->plan, round_->started_task_count);
  add_compaction_tasks();
  start_tasks();
  if (phase_ == Phase::kExecuting && round_->finished_task_count == round_->plan.tasks.size())
    send_report();
  const std::optional<wire::RoundSummary> summary = round_->exchange->advance_stages();
  if (links_.has_queued_frames()) round_->send_time = environment_.clock->get_time();
  if (unspilled_bytes_ > node_.memory.queue_bytes || !acquire_space()) return;
  round_->exchange->grant_credits();
  summary ? end_round(*summary) : start_lookahead_tasks();
}

void AttemptMember::read_frames() {
  const std::shared_ptr<RoundTable> table = get_table();
  for (const ReceivedFrame& received : unread_frames_.take_frames(
           table->get_state().round(), table->get_slot(), context_->run_bytes)) {
    if (received.failure) return fail_attempt(*received.failure);
    round_->exchange->receive_frame(received.sender, received.frame);
    for (const ReceivedRun& run : received.runs) add_received_run(run);
  }
}

bool AttemptMember::acquire_space() {
  if (is_waiting_for_space_) return false;
  if (!node_.run_store->has_deferred_spills() ||
      node_.run_store->is_small_attempt(*context_->run_bytes))
    return true;
  is_waiting_for_space_ = true;
  reclaimer_.reclaim_space([this, self = shared_from_this()](const auto& failure) {
    is_waiting_for_space_ = false;
    activity_time_ = environment_.clock->get_time();
    failure ? fail_attempt(*failure) : run_and_advance([] {});
  });
  return false;
}

// A member pauses between any two tasks, so its release never depends on another node.
bool AttemptMember::acquire_tables() {
  if (must_release_tables_) unpin_representations();
  if (claim_.is_waiting() || must_release_tables_ || !acquire_space()) return false;
  if (!table_) return true;
  const std::uint64_t table_bytes = table_->get_state().min_capacity_bytes() / 2;
  if (table_bytes == 0 && table_->is_single_task_round()) return true;
  // Without known tables, the member still holds its steppers.
  const PhaseDemand demand{JobPhase::kTables, std::max<std::uint64_t>(table_bytes, 1)};
  if (claim_.is_granted() && claim_.get_demand() == demand) return true;
  const auto continue_round = [this] {
    counters_.thread_wait_time->record_withdrawal(environment_.clock->get_time());
    activity_time_ = environment_.clock->get_time();
    run_and_advance([] {});
  };
  const auto pause_round = [this] {
    must_release_tables_ = true;
    unpin_representations();
    run_and_advance([] {});
  };
  if (claim_.acquire_grant(demand, continue_round, pause_round)) return true;
  counters_.thread_wait_time->record_submission(environment_.clock->get_time());
  unpin_representations();
  return false;
}

void AttemptMember::release_claim() {
  if (claim_.is_waiting())
    counters_.thread_wait_time->record_withdrawal(environment_.clock->get_time());
  must_release_tables_ = false;
  claim_.release_claim();
}

// The kept snapshot holds the runs that finished tasks have read. Without it or a cut, a failure of
// any member repeats this member's work since its last saved snapshot.
void AttemptMember::free_input() {
  if (std::optional<StepCut>& cut = round_->plan.cut) {
    if (auto snapshot = cut->take_snapshot()) log_.replace_kept_snapshot(std::move(*snapshot));
    return;
  }
  if (!table_ || !node_.run_store->is_nearly_full() ||
      std::exchange(round_->has_lacked_memory, true))
    return;
  const wire::SearchState& state = table_->get_state();
  if (state.action() != wire::ROUND_ACTION_STEP || state.suspension() != wire::SUSPENSION_NONE ||
      is_step_cached(state, state.step()))
    return;
  // While failures recur, each attempt must end later than it began.
  const bool do_failures_recur = get_sum(state.counters(), kRecoveryCounter) > 1;
  log_.evict_kept_snapshot(invite_.attempt_id(),
                           state.resumed_step() + (do_failures_recur ? 1 : 0));
}

// They precede the other tasks, which would spill their batch.
void AttemptMember::add_compaction_tasks() {
  RunList* const candidates = get_table()->find_next_candidates();
  if (phase_ != Phase::kExecuting || candidates == nullptr) return;
  std::vector<RoundTask>& tasks = round_->plan.tasks;
  std::vector<RoundTask> added_tasks = round_->plan.compaction.plan_tasks(
      *candidates, node_, /*is_last=*/round_->finished_task_count == tasks.size());
  tasks.insert(tasks.begin() + static_cast<std::ptrdiff_t>(round_->started_task_count),
               std::move_iterator(added_tasks.begin()), std::move_iterator(added_tasks.end()));
}

void AttemptMember::start_tasks() {
  // A few queued tasks keep the threads busy while this thread handles a completion.
  const std::size_t thread_count = node_.memory.thread_count;
  const bool has_idle_threads = thread_count < environment_.compute_executor->get_thread_count();
  const std::size_t max_task_count = thread_count + (has_idle_threads ? 0 : (thread_count + 1) / 2);
  Round& round = *round_;
  while (round.started_task_count < round.plan.tasks.size() &&
         running_work_count_ < max_task_count &&
         links_.get_queued_bytes() <= node_.memory.queue_bytes && acquire_tables()) {
    submit_task(round.plan.input, std::move(round.plan.tasks[round.started_task_count++]),
                [this](TaskRun& run) {
                  ++round_->finished_task_count;
                  if (run.is_skipped) {
                    round_->plan.tasks.push_back(std::move(run.task));
                    return table_->interrupt_step(round_->plan, round_->started_task_count);
                  }
                  if (const auto* step = std::get_if<StepTask>(&run.task))
                    record_step_task(*step, run.result);
                  get_table()->add_result(run.result);
                  for (MigrationTask& task : run.result.deferred_tasks)
                    round_->plan.tasks.emplace_back(std::move(task));
                  send_routed_runs(run.result);
                });
  }
  const TimePoint now = environment_.clock->get_time();
  if (round.block_time) round.blocked_duration += now - *round.block_time;
  const bool is_blocked = round.started_task_count < round.plan.tasks.size() &&
                          running_work_count_ < thread_count &&
                          links_.get_queued_bytes() > node_.memory.queue_bytes;
  round.block_time = is_blocked ? std::optional(now) : std::nullopt;
}

void AttemptMember::record_step_task(const StepTask& task, const TaskResult& result) {
  RoundPlan& plan = round_->plan;
  ++round_->finished_step_task_count;
  const std::uint64_t nanoseconds =
      result.summary.work_nanoseconds() + result.summary.table_nanoseconds();
  round_->finished_step_load +=
      nanoseconds > 0 ? nanoseconds : compute_total_load(result.summary.read_digests());
  if (plan.input->caches_output) job_->step_cache.add_task(invite_.attempt_id(), task, result);
  if (!plan.cut) return;
  StepResults results;
  results.add_task(task, result);
  plan.cut->add_results(results);
}

std::optional<RoundTask> AttemptMember::take_lookahead_task() {
  if (auto task = table_->take_sealed_task(round_->exchange->get_sealed_slots()))
    return std::move(*task);
  std::vector<RoundTask>& tasks = round_->lookahead_plan.tasks;
  if (round_->started_lookahead_count == tasks.size()) return std::nullopt;
  return std::move(tasks[round_->started_lookahead_count++]);
}

void AttemptMember::start_lookahead_tasks() {
  const RoundPlan& plan = round_->lookahead_plan;
  while (!plan.tasks.empty() && !is_lookahead_stopped_ &&
         running_work_count_ < node_.memory.thread_count && acquire_tables()) {
    std::optional<RoundTask> task = take_lookahead_task();
    if (!task) return;
    if (std::holds_alternative<StepTask>(*task)) lookahead_round_ = table_->get_state().round() + 1;
    submit_task(plan.input, std::move(*task),
                [this, table = table_, start_time = environment_.clock->get_time()](TaskRun& run) {
                  lookahead_time_ +=
                      (round_ ? environment_.clock->get_time() : round_end_time_) - start_time;
                  table->add_lookahead_result(std::move(run.task), std::move(run.result));
                });
  }
}

void AttemptMember::submit_work(
    std::function<void()> work,
    std::function<void(const std::optional<wire::Failure>&)> completion) {
  if (!representation_pin_) representation_pin_ = context_->prepared->catalog.pin_representations();
  ++running_work_count_;
  const Clock& clock = *environment_.clock;
  counters_.thread_wait_time->record_submission(clock.get_time());
  const auto failure = std::make_shared<std::optional<wire::Failure>>();
  // The thread drops what `work` holds, which can be the last reference to a puzzle's tables.
  auto run_work = [failure, work = std::move(work), node_id = node_.node_id,
                   stop_token = context_->stopper.get_token(),
                   wait_time = counters_.thread_wait_time, &clock]() mutable {
    const FileWaitScope scope(stop_token);
    wait_time->record_start(clock.get_time());
    *failure = capture_failure(node_id, std::exchange(work, nullptr));
    wait_time->record_end(clock.get_time());
  };
  auto finish_work = [this, self = shared_from_this(), context = context_, failure,
                      completion = std::move(completion)]() mutable {
    --running_work_count_;
    work_end_time_ = activity_time_ = environment_.clock->get_time();
    if (*failure) fail_attempt(**failure);
    completion(*failure);
    if (phase_ != Phase::kFailed) return;
    counters_.late_expansion_counts[invite_.driver_boot_id()] +=
        context->stopper.take_discarded_count();
    release_in_background(environment_, std::move(context));
  };
  // Without this much free memory, the tasks of different jobs do not run beside each other.
  constexpr std::uint64_t kMinSpareBytes = std::uint64_t{128} << 20;
  Executor& executor = *environment_.compute_executor;
  const std::uint64_t thread_bytes = node_.memory.scratch_bytes + node_.memory.task_bytes;
  if (get_table()->is_short_round()) {
    executor.submit_short_work(std::move(run_work), std::move(finish_work));
  } else if (node_.memory_accountant.get_available_bytes(MemoryClass::kTransient) >=
             std::max(thread_bytes, kMinSpareBytes)) {
    executor.submit_owned_work(job_.get(), std::move(run_work), std::move(finish_work));
  } else {
    executor.submit_work(std::move(run_work), std::move(finish_work));
  }
}

void AttemptMember::submit_task(std::shared_ptr<const RoundInput> input, RoundTask task,
                                std::function<void(TaskRun&)> handle_result) {
  const auto run = std::make_shared<TaskRun>();
  run->task = std::move(task);
  // A member that spills waits for its disk, and the others need its memory.
  const bool is_timed = get_table()->get_grid().get_width() > 1 &&
                        !node_.run_store->is_nearly_full() && is_independent(run->task);
  auto execute_run = [run, is_timed, is_interrupted = round_->is_interrupted,
                      input = std::move(input), &clock = *environment_.clock] {
    run->is_skipped = *is_interrupted && std::holds_alternative<StepTask>(run->task);
    if (run->is_skipped) return;
    const TimePoint start_time = clock.get_time();
    const Duration start_thread_time = is_timed ? clock.get_thread_time() : Duration();
    run->result = execute_task(*input, run->task);
    if (!is_timed) return;
    run->processor_time = clock.get_thread_time() - start_thread_time;
    run->elapsed_time = clock.get_time() - start_time;
  };
  submit_work(std::move(execute_run),
              [this, run, handle_result = std::move(handle_result)](const auto& failure) {
                if (run->processor_time > Duration::zero())
                  processor_share_.add_task(run->elapsed_time, run->processor_time);
                add_sum(counters_.pending, kTaskMicrosecondCounter,
                        run->processor_time / std::chrono::microseconds(1));
                if (failure) remove_failed_input(run->task, *failure);
                if (phase_ == Phase::kFailed) {
                  counters_.late_expansion_counts[invite_.driver_boot_id()] +=
                      get_sum(run->result.summary.counters(), kExpandedCounter);
                }
                run_and_advance([&] { handle_result(*run); });
              });
}

// The next attempt would otherwise fail in the same way.
void AttemptMember::remove_failed_input(const RoundTask& task, const wire::Failure& failure) {
  const auto* transfer = std::get_if<TransferTask>(&task);
  // After its first failure to spill, a member drains without a write.
  const bool can_recur = is_read_error(failure) || counters_.storage_failures.count > 1;
  if (is_storage_failure(failure) && transfer != nullptr && can_recur) {
    log_.record_read_error();
    log_.remove_all_entries();
  }
  if (!is_corruption(failure)) return;
  const EntryPointer entry = transfer != nullptr ? transfer->transfers.back().entry : nullptr;
  if (entry) log_.remove_damaged_entries(*entry);
  if (!entry || !entry->content.is_written()) log_.remove_kept_snapshots();
  if (!entry && is_read_error(failure)) log_.remove_spilled_snapshots();
}

void AttemptMember::send_routed_runs(TaskResult& result) {
  for (const auto& [destination, checksum] : result.routed_checksums) {
    if (destination != kNoOwner) round_->sent_checksums[destination] += checksum;
    if (result.tag == kNextRoundTag) round_->log->add_output_checksum(destination, checksum);
  }
  for (auto& [destination, routed_runs] : result.routed_runs) {
    if (destination != kNoOwner) round_->exchange->send_routed_runs(destination, routed_runs);
    if (result.tag == kNextRoundTag) {
      round_->log->add_output(destination, std::move(routed_runs));
    } else {
      add_sum(counters_.pending, kCopiedByteCounter, routed_runs.size());
    }
  }
}

void AttemptMember::add_received_run(const ReceivedRun& received) {
  const RoutedRunTrailer& trailer = received.trailer;
  if (trailer.role == kHeaderRole) {
    round_->log->get_received_copy(trailer.tag).header =
        parse_engine_message<wire::EntryHeader>(received.header);
    return;
  }
  const std::shared_ptr<StoredRun>& stored = received.run;
  const std::size_t size = stored->get_byte_count();
  round_->received_checksum +=
      compute_run_checksum(kRunRoles[trailer.role], stored->get_digest(), trailer.tag);
  if (trailer.tag >= kFirstCopyTag) {
    round_->log->get_received_copy(trailer.tag).content.runs[trailer.role].push_back(stored);
  } else {
    get_table()->add_run(trailer.tag, kRunRoles[trailer.role], stored);
  }
  if (!node_.run_store->is_over_limit()) return;

  struct Outcome {
    std::uint64_t spilled_bytes = 0;
    std::optional<wire::Failure> failure;
  };
  const auto outcome = std::make_shared<Outcome>();
  unspilled_bytes_ += size;
  environment_.file_executor->submit_work(
      [outcome, stored, run_store = node_.run_store, node_id = node_.node_id] {
        outcome->failure = capture_failure(
            node_id, [&] { outcome->spilled_bytes = run_store->spill_if_over_limit(*stored); });
      },
      [this, outcome, size, self = shared_from_this()] {
        add_sum(counters_.pending, kSpilledByteCounter, outcome->spilled_bytes);
        if (outcome->failure) fail_attempt(*outcome->failure);
        run_and_advance([&] { unspilled_bytes_ -= size; });
      });
}

void AttemptMember::verify_deliveries(const wire::RoundSummary& summary) const {
  std::uint32_t expected_checksum = 0;
  for (const std::uint64_t delivery : summary.deliveries())
    expected_checksum += static_cast<std::uint32_t>(delivery);
  verify_run_checksum("the runs that a member has received", get_table()->get_state().step(),
                      static_cast<std::uint32_t>(round_->received_checksum), expected_checksum);
}

void AttemptMember::send_report() {
  phase_ = Phase::kExchanging;
  round_->report_time = environment_.clock->get_time();
  RoundTable& table = *get_table();
  table.complete_report(environment_.clock->get_time() - round_->start_time,
                        std::exchange(lookahead_time_, {}) / node_.memory.thread_count,
                        counters_.speed);
  if (table_) {
    merge_summary(table.get_report(), collect_node_report());
    table.get_report().add_processor_percents(processor_share_.get_percent());
    table.get_report().add_steal_percents(environment_.steal_percent);
    const SumList& counters = table.get_report().counters();
    environment_.search_metrics.spilled_bytes += get_sum(counters, kSpilledByteCounter);
    update_metrics(get_sum(counters, kExpandedCounter));
  }
  for (const auto& [destination, checksum] : round_->sent_checksums)
    table.get_report().add_deliveries(encode_delivery(destination, checksum));
  round_->exchange->send_report(table.get_report());
  round_->plan.input = nullptr;
  // A round with a lookahead cannot be interrupted, so it must end within a handover's timeout.
  const bool is_long = *round_->report_time - round_->start_time > node_.tuning.handover_timeout;
  if (table_ && table.get_grid().get_width() > 1 && !is_long)
    round_->lookahead_plan = table_->plan_lookahead();
}

void AttemptMember::update_metrics(std::uint64_t expanded_count) {
  SearchMetrics& metrics = environment_.search_metrics;
  metrics.depth = table_->get_state().depth();
  metrics.expanded_position_count += expanded_count;
  if (table_->get_grid().get_width() == 1) return;
  metrics.thread_speed = counters_.speed.get_speed();
  metrics.round_end_time = environment_.clock->get_time();
}

wire::RoundSummary AttemptMember::collect_node_report() {
  wire::RoundSummary report =
      observer_ != nullptr ? observer_->take_directives() : wire::RoundSummary();
  SumList& counters = *report.mutable_counters();
  counters.Swap(&counters_.pending);
  add_sum(counters, kLateExpansionCounter,
          std::exchange(counters_.late_expansion_counts[invite_.driver_boot_id()], 0));
  add_sum(counters, kFullLogCounter, log_.is_full() ? 1 : 0);
  if (log_.has_gap()) add_sum(counters, kLogGapCounter, 1);
  add_sum(counters, kFreeDiskByteCounter, log_.get_free_bytes());
  if (const std::uint64_t step = table_->get_state().pending_checkpoint_step();
      step != 0 && !log_.has_released_checkpoint(step) && job_->copy_sender->has_copies(step)) {
    add_sum(counters, kCopiedCheckpointCounter, 1);
    add_sum(counters, kNodeCheckpointCounter, job_->copy_sender->is_stored_on_nodes(step) ? 1 : 0);
  } else if (step != 0 && job_->copy_sender->is_copying(step)) {
    add_sum(counters, kCopyingCounter, 1);
  }
  const DiskUsage disk = environment_.file_system->get_usage();
  report.add_disk_capacity_bytes(disk.capacity_bytes);
  report.add_disk_used_bytes(disk.used_bytes);
  report_storage(table_->get_slot(),
                 compute_storage_bytes(*node_.run_store, disk, counters_.storage_failures),
                 *context_->run_bytes, report);
  report.set_run_bytes(*context_->run_bytes);
  report.set_peak_memory_bytes(environment_.get_peak_memory_bytes());
  const Duration wait_time =
      counters_.thread_wait_time->get_totals(environment_.clock->get_time()).wait_time;
  report.set_thread_wait_microseconds(
      (wait_time - std::exchange(counters_.reported_wait_time, wait_time)) /
      std::chrono::microseconds(1));
  return report;
}

}  // namespace neroli
