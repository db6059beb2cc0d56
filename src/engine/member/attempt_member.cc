#include "engine/member/attempt_member.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/checkpoint/shard_policy.h"
#include "engine/member/member_join.h"
#include "engine/round/single_task_rounds.h"

namespace neroli {

AttemptMember::AttemptMember(Environment& environment, const NodeResources& node,
                             ShardStore& shard_store, SearchHost& host, std::string job_id,
                             NodeId driver_id, wire::Invite invite,
                             std::shared_ptr<JobCounters> counters)
    : environment_(environment),
      node_(node),
      shard_store_(shard_store),
      host_(host),
      job_id_(std::move(job_id)),
      driver_id_(driver_id),
      invite_(std::move(invite)),
      counters_(std::move(counters)),
      links_(environment, node, invite_.attempt_id(), counters_,
             [this](const wire::Failure& failure) {
               run_and_advance([&] { fail_attempt(failure); });
             }),
      activity_time_(environment.clock->get_time()) {}

std::shared_ptr<const AttemptContext> AttemptMember::get_context() {
  if (!context_) context_ = std::make_shared<AttemptContext>(node_, job_id_, invite_);
  return context_;
}

void AttemptMember::start_search(wire::SearchState state) {
  run_and_advance([&] {
    table_ = std::make_shared<MemberTable>(get_context(), 0, std::move(state), PartitionPlan{});
  });
}

void AttemptMember::accept_join(wire::Join join) {
  run_and_advance([&] { pending_join_ = std::make_unique<wire::Join>(std::move(join)); });
}

void AttemptMember::resume() {
  run_and_advance([&] { is_paused_ = false; });
}

void AttemptMember::fail_attempt(const wire::Failure& failure) {
  if (failure_) return;
  failure_ = std::make_unique<wire::Failure>(failure);
  if (context_) context_->stopper.stop_tasks();
  if (round_) counters_->unreported = table_->get_report().counters();
  if (table_ && !is_table_in_use_) {
    counters_->late_expansion_counts[driver_id_] +=
        get_sum(table_->get_lookahead().get_counters(), kExpandedCounter);
  }
  if (failure.cause() == wire::FAILURE_CAUSE_DISK && failure.reporter_id() == node_.node_id) {
    StorageFailures& storage = counters_->storage_failures;
    storage = {failure.detail(), progress_ > storage.max_progress ? 1 : storage.count + 1,
               std::max(progress_, storage.max_progress)};
  }
  links_.close_links(failure);
  round_ = nullptr;
  table_ = nullptr;
  unread_frames_.clear();
  if (failure.cause() == wire::FAILURE_CAUSE_LINK && failure.reporter_id() == node_.node_id &&
      failure.suspect_id() == driver_id_ && driver_id_ != node_.node_id) {
    host_.replace_driver(job_id_, driver_id_, invite_.attempt_id());
  }
  if (observer_ != nullptr) observer_->handle_failure(failure);
}

bool AttemptMember::is_active() const {
  const bool runs_tasks = running_lookahead_count_ > 0 ||
                          (round_ && round_->started_task_count > round_->finished_task_count);
  return !failure_ &&
         (runs_tasks || is_table_in_use_ || unspilled_bytes_ > 0 || is_paused_ ||
          environment_.clock->get_time() - activity_time_ < node_.tuning.stall_timeout);
}

void AttemptMember::receive_frame(NodeId sender, Frame frame) {
  const FrameKind kind = frame.trailer.kind;
  if (failure_ && kind != FrameKind::kFailure) {
    send_failure_frame(*environment_.network, sender, invite_.attempt_id(), *failure_);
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
    } else if (kind == FrameKind::kParcels || kind == FrameKind::kEndMarker) {
      activity_time_ = environment_.clock->get_time();
      unread_frames_.emplace_back(sender, std::move(frame));
    }
  });
}

void AttemptMember::handle_disconnect(NodeId peer) { links_.handle_disconnect(peer); }

void AttemptMember::run_and_advance(const std::function<void()>& action) {
  if (failure_) return;
  const std::shared_ptr<AttemptMember> self = shared_from_this();
  const auto failure = capture_failure(node_.node_id, [&] {
    action();
    while (!failure_ && advance_once()) {
    }
  });
  if (failure) fail_attempt(*failure);
}

bool AttemptMember::advance_once() {
  if (!table_) {
    if (!pending_join_) return false;
    install_join(*std::exchange(pending_join_, nullptr));
    return true;
  }
  if (is_table_in_use_ || is_paused_) return false;
  if (!round_) {
    if (running_lookahead_count_ > 0) return false;
    begin_round();
    return true;
  }
  read_frames();
  start_tasks();
  if (!round_->has_reported && round_->finished_task_count == round_->plan.tasks.size()) {
    send_report();
  }
  const std::optional<wire::RoundSummary> summary = round_->exchange->advance_stages();
  if (unspilled_bytes_ > node_.memory.queue_bytes) return false;
  round_->exchange->grant_credits();
  if (summary) {
    end_round(*summary);
  } else {
    start_lookahead_tasks();
  }
  return summary.has_value();
}

void AttemptMember::install_join(const wire::Join& join) {
  if (join.state().round() < next_round_) return;
  const Slot slot = find_own_slot(join, environment_);
  std::optional<wire::Failure> failure = capture_failure(
      node_.node_id, [&] { load_tasks_ = create_load_tasks(join, slot, job_id_, shard_store_); });
  if (failure) {
    // A shard is missing because the driver's copy of it has failed, which must not exclude this
    // node.
    failure->set_suspect_id(driver_id_);
    fail_attempt(*failure);
    return;
  }
  record_probe("engine.join");
  table_ = std::make_shared<MemberTable>(get_context(), slot, join.state(),
                                         decode_partition_plan(join.partition_plan()));
}

void AttemptMember::begin_round() {
  activity_time_ = environment_.clock->get_time();
  if (table_->is_single_task_round()) {
    start_single_task_rounds();
    return;
  }
  round_ = std::make_unique<Round>();
  // The rest of a lookahead step counts toward this round.
  const bool has_run_ahead = lookahead_time_ > Duration::zero();
  round_->start_time = has_run_ahead ? round_end_time_ : environment_.clock->get_time();
  round_->plan = table_->plan_round();
  for (RoundTask& task : std::exchange(load_tasks_, {}))
    round_->plan.tasks.push_back(std::move(task));
  round_->exchange = std::make_unique<RoundExchange>(
      links_, node_, table_->get_state(), table_->get_partition_plan().grid, table_->get_slot(),
      [this](RunRole role, Run run) { receive_parcel(role, std::move(run)); });
  save_shards(std::move(round_->plan.shards));
}

void AttemptMember::start_single_task_rounds() {
  struct Outcome {
    std::vector<Shard> shards;
    std::uint64_t expanded_count = 0;
    std::optional<wire::Failure> failure;
  };
  const auto outcome = std::make_shared<Outcome>();
  is_table_in_use_ = true;
  submit_work(
      [outcome, table = table_, additions = collect_node_report(), node_id = node_.node_id] {
        const auto count_expansions = [&] {
          return get_sum(table->get_state().counters(), kExpandedCounter);
        };
        const std::uint64_t earlier_count = count_expansions();
        outcome->failure = capture_failure(
            node_id, [&] { run_single_task_rounds(*table, additions, outcome->shards); });
        outcome->expanded_count = count_expansions() - earlier_count;
      },
      [this, outcome, self = shared_from_this()] {
        if (outcome->failure) fail_attempt(*outcome->failure);
        if (failure_) {
          counters_->late_expansion_counts[driver_id_] +=
              outcome->expanded_count + context_->stopper.take_discarded_count();
        }
        run_and_advance([&] {
          is_table_in_use_ = false;
          save_shards(std::move(outcome->shards));
          publish_round_end({}, {});
        });
      });
}

void AttemptMember::read_frames() {
  const std::uint64_t round = table_->get_state().round();
  for (auto& [sender, frame] : std::exchange(unread_frames_, {})) {
    if (frame.trailer.round > round) {
      unread_frames_.emplace_back(sender, std::move(frame));
    } else {
      round_->exchange->receive_frame(sender, frame);
    }
  }
}

void AttemptMember::start_tasks() {
  // A few queued tasks keep the workers busy while this thread handles a completion.
  const std::size_t worker_count = node_.memory.worker_count;
  const bool has_idle_threads = worker_count < environment_.compute_executor->get_thread_count();
  const std::size_t max_task_count = worker_count + (has_idle_threads ? 0 : (worker_count + 1) / 2);
  Round& round = *round_;
  while (round.started_task_count < round.plan.tasks.size() &&
         round.started_task_count < round.finished_task_count + max_task_count &&
         links_.get_queued_bytes() <= node_.memory.queue_bytes) {
    submit_task(round.plan.input, std::move(round.plan.tasks[round.started_task_count++]),
                [this](TaskRun& run) {
                  ++round_->finished_task_count;
                  table_->add_result(run.result);
                  for (MigrationTask& task : run.result.deferred_tasks) {
                    round_->plan.tasks.emplace_back(std::move(task));
                  }
                  for (const auto& [destination, parcels] : run.result.parcels) {
                    round_->exchange->send_parcels(destination, parcels);
                  }
                });
  }
}

void AttemptMember::start_lookahead_tasks() {
  MemberTable::RoundPlan& plan = round_->lookahead_plan;
  while (round_->started_lookahead_count < plan.tasks.size() &&
         running_lookahead_count_ < node_.memory.worker_count) {
    ++running_lookahead_count_;
    submit_task(plan.input, std::move(plan.tasks[round_->started_lookahead_count++]),
                [this, table = table_, start_time = environment_.clock->get_time()](TaskRun& run) {
                  --running_lookahead_count_;
                  const TimePoint end_time =
                      round_ ? environment_.clock->get_time() : round_end_time_;
                  lookahead_time_ += end_time - start_time;
                  table->get_lookahead().add_step(std::move(std::get<StepTask>(run.task).intervals),
                                                  std::move(run.result));
                });
  }
}

void AttemptMember::submit_work(std::function<void()> work, std::function<void()> completion) {
  if (table_->is_short_round()) {
    environment_.compute_executor->submit_short_work(std::move(work), std::move(completion));
  } else {
    environment_.compute_executor->submit_work(std::move(work), std::move(completion));
  }
}

void AttemptMember::submit_task(std::shared_ptr<const RoundInput> input, RoundTask task,
                                std::function<void(TaskRun&)> handle_result) {
  const auto run = std::make_shared<TaskRun>();
  run->task = std::move(task);
  submit_work(
      [run, input = std::move(input), node_id = node_.node_id] {
        run->failure =
            capture_failure(node_id, [&] { run->result = execute_task(*input, run->task); });
      },
      [this, run, handle_result = std::move(handle_result), self = shared_from_this()] {
        finish_task(*run, handle_result);
      });
}

void AttemptMember::finish_task(TaskRun& run, const std::function<void(TaskRun&)>& handle_result) {
  activity_time_ = environment_.clock->get_time();
  if (run.failure) {
    const auto* load_task = std::get_if<LoadTask>(&run.task);
    if (load_task != nullptr && run.failure->cause() == wire::FAILURE_CAUSE_CORRUPT) {
      record_probe("engine.corrupt_checkpoint_shard");
      shard_store_.remove_shard(*load_task->shard);
    }
    fail_attempt(*run.failure);
  }
  if (failure_) {
    counters_->late_expansion_counts[driver_id_] +=
        get_sum(run.result.summary.counters(), kExpandedCounter) +
        context_->stopper.take_discarded_count();
  }
  run_and_advance([&] { handle_result(run); });
}

void AttemptMember::receive_parcel(RunRole role, Run run) {
  const std::size_t size = run.payload.size();
  const std::shared_ptr<StoredRun> stored = node_.run_store->add_run(std::move(run));
  table_->add_run(role, stored);
  if (!node_.run_store->is_over_limit() || !table_->can_spill()) return;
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
        add_sum(counters_->pending, kSpilledByteCounter, outcome->spilled_bytes);
        if (outcome->failure) fail_attempt(*outcome->failure);
        run_and_advance([&] { unspilled_bytes_ -= size; });
      });
}

void AttemptMember::send_report() {
  round_->has_reported = true;
  table_->complete_report(environment_.clock->get_time() - round_->start_time,
                          std::exchange(lookahead_time_, {}) / node_.memory.worker_count,
                          counters_->speed);
  wire::RoundSummary& report = table_->get_report();
  merge_summary(report, collect_node_report());
  round_->exchange->send_report(report);
  round_->plan.input = nullptr;
  if (table_->get_partition_plan().grid.get_width() > 1)
    round_->lookahead_plan = table_->plan_lookahead();
}

wire::RoundSummary AttemptMember::collect_node_report() {
  wire::RoundSummary report =
      observer_ != nullptr ? observer_->take_directives() : wire::RoundSummary();
  report.mutable_counters()->Swap(&counters_->pending);
  add_sum(*report.mutable_counters(), kLateExpansionCounter,
          std::exchange(counters_->late_expansion_counts[driver_id_], 0));
  add_sum(*report.mutable_counters(), kPendingSaveCounter,
          shard_store_.count_pending_saves(job_id_));
  report.set_peak_memory_bytes(environment_.get_peak_memory_bytes());
  return report;
}

void AttemptMember::end_round(const wire::RoundSummary& summary) {
  round_end_time_ = environment_.clock->get_time();
  const Duration elapsed = round_end_time_ - round_->start_time;
  const std::uint32_t old_width = table_->get_partition_plan().grid.get_width();
  links_.set_round_duration(elapsed);
  table_->end_round(summary);
  round_ = nullptr;
  if (!is_search_ended(table_->get_state())) send_joins(*table_, old_width, links_);
  publish_round_end(summary, elapsed);
}

void AttemptMember::publish_round_end(const wire::RoundSummary& summary, Duration elapsed) {
  const std::shared_ptr<MemberTable> table = table_;
  const wire::SearchState& state = table->get_state();
  next_round_ = state.round();
  progress_ = state.progress();
  counters_->totals = state.counters();
  counters_->unreported.Clear();
  const auto& checkpoints = state.confirmed_checkpoints();
  if (!checkpoints.empty() && checkpoints.rbegin()->id() != swept_checkpoint_id_) {
    swept_checkpoint_id_ = checkpoints.rbegin()->id();
    for (const auto& shard : shard_store_.list_shards(job_id_)) {
      if (is_shard_set_obsolete(shard->footer.description().set(), state, invite_.attempt_id())) {
        shard_store_.remove_shard(*shard);
      }
    }
  }
  if (is_search_ended(state) || table->get_slot() >= table->get_partition_plan().grid.get_width()) {
    table_ = nullptr;
  }
  if (observer_ != nullptr && !observer_->handle_round_end(state, summary, elapsed)) {
    is_paused_ = true;
    table->release_steppers();
  }
}

void AttemptMember::save_shards(std::vector<Shard> shards) {
  for (Shard& shard : shards) {
    shard_store_.save_shard(
        std::move(shard),
        choose_replica_node(table_->get_state(), table_->get_slot(), environment_.machines),
        counters_);
  }
}

}  // namespace neroli
