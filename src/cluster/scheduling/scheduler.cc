#include "cluster/scheduling/scheduler.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/scheduling/outcome_record.h"
#include "jobs/outcome_codec.h"
#include "jobs/tombstone.h"

namespace neroli {
namespace {

using std::chrono::milliseconds;

// The queue is estimated once no search that started without an estimate has ended for this long.
constexpr Duration kEstimateDelay = milliseconds(100);
// The state and the tasks of a started search, and its tables, which grow with the puzzle.
constexpr std::size_t kSearchBytes = std::size_t{512} << 10;
constexpr std::size_t kSearchBytesPerRecordByte = 5;
// Longer than a cancellation needs for its write.
constexpr Duration kHoldDuration = milliseconds(5000);
constexpr Duration kCommitRetryDelay = milliseconds(250);
// A driver that cannot store an outcome for this long asks for a successor.
constexpr Duration kDriverChangeDelay = milliseconds(10'000);
constexpr Duration kDriverChangeRetryDelay = milliseconds(1000);
// While this node works through a backlog, the outcome of a job in a pack waits this long for the
// others.
constexpr Duration kOutcomeBatchDelay = milliseconds(500);
constexpr std::size_t kMinBacklogSize = 8;
// A search that completes within this time after its solution needs no solution record.
constexpr Duration kSolutionDelay = milliseconds(50);

}  // namespace

Scheduler::Scheduler(RecordContext context, Membership& membership, Replicator& replicator,
                     Assignments& assignments, const SearchServiceFactory& create_search,
                     RecordValidator validator, ShareServer::AllocationHandler on_allocation)
    : context_(context),
      membership_(membership),
      replicator_(replicator),
      assignments_(assignments),
      validator_(validator),
      share_client_(context.environment, context.gatherer, membership,
                    [this] { request_driver_change_for_waiting_jobs(); }),
      share_server_(context.environment, context.gatherer, membership, std::move(on_allocation)),
      handover_(context, membership, replicator, assignments,
                std::bind_front(&Scheduler::take_over_job, this)),
      search_(create_search(context.environment, context.gatherer, *this)) {
  context.gatherer.set_handler(
      GatherService::kScheduler,
      [this](NodeId origin, const std::string& payload, const auto& reply) {
        handle_request(origin, payload, reply);
      });
}

void Scheduler::observe_record(const Record& record, std::optional<TimePoint> submission_time) {
  assignments_.observe_record(record);
  const JobId& id = record->id;
  const Assignments::Assignment* assignment = assignments_.find_assignment(id);
  const ProcessId self{context_.environment.node_id, context_.environment.boot_id};
  const auto found = jobs_.find(id);
  if (assignment != nullptr && assignment->driver == self) {
    if (found != jobs_.end()) {
      if (submission_time) found->second.submission_time = submission_time;
      return;
    }
    const stored::JobRecord fields = parse_fields(*assignment->record);
    const JobRank rank{
        {-fields.priority(), fields.is_in_pack()}, assignment->record->submitted_at_us, id};
    DrivenJob& job =
        jobs_.emplace(id, DrivenJob{assignment->record, rank, submission_time}).first->second;
    unestimated_jobs_.emplace(rank.submitted_at_us, id);
    request_start(job, JobPhase::kSearch);
    job.shares_write = submission_time || !is_full_mesh(context_.environment);
    if (!job.shares_write) commit_submission(assignment->record);
    return;
  }
  if (found == jobs_.end()) return;
  DrivenJob& job = found->second;
  if (job.solution_timer && !is_tombstone(record)) commit_solution(job);
  if (record->version.state == RecordState::kCancelled) correct_cancellation(*record);
  const bool is_running = job.state == DriverState::kRunning;
  set_state(job, DriverState::kCommitting);
  jobs_.erase(id);
  reported_progress_.erase(id);
  if (!is_running) return;
  record_probe("scheduler_search_stopped");
  search_->stop_search(format_job_id(id));
}

Scheduler::DrivenJob* Scheduler::find_job(const std::string& job_id, DriverState state) {
  const std::optional<JobId> id = parse_job_id(job_id);
  const auto found = id ? jobs_.find(*id) : jobs_.end();
  return found != jobs_.end() && found->second.state == state ? &found->second : nullptr;
}

void Scheduler::set_state(DrivenJob& job, DriverState state) {
  const JobId& id = job.rank.id;
  job.state = state;
  job.shortage = nullptr;
  job.second_claim = nullptr;
  job.hold_timer = nullptr;
  if (job.claim && state != DriverState::kRunning)
    std::exchange(job.claim, nullptr)->release_claim();
  unestimated_jobs_.erase({job.rank.submitted_at_us, id});
  share_client_.release_share(id);
  running_ids_.erase(id);
  if (state == DriverState::kRunning) running_ids_.insert(id);
  context_.metrics.running_search_count = running_ids_.size();
}

// Without an answer from this node, the cancelling node stores no progress or that of a snapshot.
// Progress that no reader has seen does not replace a stored one.
void Scheduler::correct_cancellation(const StoredRecord& record) {
  const stored::JobRecord fields = parse_fields(record);
  std::optional<SearchProgress> progress;
  if (!fields.has_last_progress()) {
    progress = get_progress(format_job_id(record.id));
  } else if (const auto reported = reported_progress_.find(record.id);
             reported != reported_progress_.end() &&
             decode_progress(fields.last_progress()).is_behind(reported->second)) {
    progress = reported->second;
  }
  if (!progress) return;
  const Record cancellation = create_cancellation(record, *progress);
  if (cancellation->version > record.version) commit_record(cancellation, {});
}

std::optional<SearchProgress> Scheduler::get_progress(const std::string& job_id) {
  const std::optional<JobId> id = parse_job_id(job_id);
  if (!id) return std::nullopt;
  if (running_ids_.contains(*id)) {
    std::optional<SearchProgress> progress = search_->get_progress(job_id);
    if (progress && (progress->waiting_reason.empty() || !progress->depth_histogram.empty())) {
      reported_progress_[*id] = *progress;
      reported_progress_[*id].waiting_reason.clear();
    }
    return progress;
  }
  const auto found = reported_progress_.find(*id);
  return found == reported_progress_.end() ? std::nullopt : std::optional(found->second);
}

void Scheduler::take_over_job(const Record& record, std::optional<NodeId> lost_driver_id,
                              bool awaits_invitation) {
  const bool is_new = !jobs_.contains(record->id);
  observe_record(record, std::nullopt);
  const auto found = jobs_.find(record->id);
  if (found != jobs_.end()) {
    found->second.lost_driver_id = lost_driver_id;
    if (is_new && awaits_invitation) {
      found->second.state = DriverState::kHandedOver;
      unestimated_jobs_.erase({found->second.rank.submitted_at_us, record->id});
      request_start(found->second, JobPhase::kHandover);
    }
  }
  commit_record(record, {});
}

bool Scheduler::hold_queued_job(const std::string& job_id) {
  if (const DrivenJob* job = find_job(job_id, DriverState::kRunning)) {
    const std::optional<SearchProgress> progress = search_->get_progress(job_id);
    // Under a later driver, the wait can be part of a recovery.
    return job->record->version.generation == 0 && !job->has_had_machines && progress &&
           !progress->waiting_reason.empty();
  }
  DrivenJob* const job = find_job(job_id, DriverState::kQueued);
  if (job == nullptr || job->has_had_machines) return false;
  set_state(*job, DriverState::kQueued);
  job->hold_timer = context_.environment.clock->start_timer(kHoldDuration, [this, job] {
    unestimated_jobs_.emplace(job->rank.submitted_at_us, job->rank.id);
    request_start(*job, JobPhase::kSearch);
  });
  return true;
}

void Scheduler::handle_view_update() {
  share_server_.handle_view_update();
  share_client_.handle_view_update();
  assignments_.reassign_orphaned_jobs();
  assignments_.refresh_driven_jobs();
}

void Scheduler::request_start(DrivenJob& job, JobPhase phase) {
  const bool is_second = job.claim != nullptr;
  std::shared_ptr<AdmissionClaim>& claim = is_second ? job.second_claim : job.claim;
  claim = std::make_shared<AdmissionClaim>(*admission_, job.rank);
  const std::size_t record_bytes =
      job.record->bytes.size() + job.record->summary.omitted_puzzle_bytes;
  claim->request_grant({phase, kSearchBytes + (kSearchBytesPerRecordByte * record_bytes)},
                       [this, &job] { start_job(job); });
}

void Scheduler::handle_admission_pass() {
  has_backlog_ = has_backlog_ || admission_->count_waiting(JobPhase::kSearch) >= kMinBacklogSize;
  estimate_queued_job();
}

void Scheduler::start_job(DrivenJob& job) {
  const JobId id = job.rank.id;
  if (!job.claim->is_granted()) job.claim = std::move(job.second_claim);
  set_state(job, DriverState::kRunning);
  const stored::JobRecord fields = parse_fields(*job.record);
  ++context_.metrics.searches_started;
  search_->start_search({.job_id = format_job_id(id),
                         .canonical_puzzle = fields.canonical_puzzle(),
                         .options = decode_options(fields),
                         .earlier_driver_count = fields.generation(),
                         .lost_driver_id = job.lost_driver_id,
                         .rank = job.rank,
                         .claim = job.claim,
                         .owner = fields.owner()});
}

// An estimate takes as long as a small search, so only a queue that large jobs delay gets them.
void Scheduler::estimate_queued_job() {
  const auto is_large = [this](const JobId& id) {
    return jobs_.at(id).claim->get_demand().thread_count == 0;
  };
  if (is_estimating_ || unestimated_jobs_.empty() || std::ranges::none_of(running_ids_, is_large))
    return;
  Clock& clock = *context_.environment.clock;
  if (const TimePoint now = clock.get_time(); now < next_estimate_time_) {
    estimate_timer_ =
        clock.start_timer(next_estimate_time_ - now, [this] { estimate_queued_job(); });
    return;
  }
  is_estimating_ = true;
  const auto entry = *unestimated_jobs_.rbegin();
  const auto queue_by_forecast = [this, entry](std::optional<double> position_count) {
    is_estimating_ = false;
    if (unestimated_jobs_.erase(entry) == 0) return estimate_queued_job();
    DrivenJob& job = jobs_.at(entry.second);
    const JobPhase phase = classify_forecast(position_count);
    if (phase == JobPhase::kHugeSearch && job.rank.scheduling_class.is_in_pack)
      return estimate_queued_job();
    request_start(job, phase);
  };
  search_->estimate_positions(parse_fields(*jobs_.at(entry.second).record).canonical_puzzle(),
                              queue_by_forecast);
}

std::vector<NodeId> Scheduler::list_live_nodes() {
  std::vector<NodeId> nodes = membership_.list_search_machines();
  const NodeId self = context_.environment.node_id;
  if (membership_.get_state(self) == NodeState::kDead) {
    nodes.insert(std::ranges::lower_bound(nodes, self), self);
  }
  return nodes;
}

bool Scheduler::is_node_ready(NodeId node_id) {
  return context_.environment.configuration->contains(node_id) &&
         membership_.get_state(node_id) == NodeState::kReady;
}

void Scheduler::request_share(const std::string& job_id, ShareDemand demand,
                              ShareHandler on_share) {
  DrivenJob* const job = find_job(job_id, DriverState::kRunning);
  if (job == nullptr) return;
  // set_state releases the request before the job is erased.
  share_client_.request_share(job->rank, job->record->version.generation, demand,
                              [job, on_share = std::move(on_share)](MachineShare share) {
                                job->has_had_machines |= !share.machine_ids.empty();
                                on_share(std::move(share));
                              });
}

void Scheduler::release_share(const std::string& job_id) {
  if (const std::optional<JobId> id = parse_job_id(job_id)) share_client_.release_share(*id);
}

std::vector<NodeCondition> Scheduler::list_node_conditions() {
  std::vector<NodeCondition> nodes;
  for (const std::uint64_t capacity_bytes : membership_.get_capacities()) {
    const bool is_ready = is_node_ready(nodes.size());
    nodes.push_back({capacity_bytes > 0 ? capacity_bytes : UINT64_MAX, is_ready, is_ready});
    // A node of unknown capacity could be smaller, and pass the job back.
    nodes.back().is_reachable &= capacity_bytes > 0;
    nodes.back().is_removed = !context_.environment.configuration->contains(nodes.size() - 1);
  }
  const Environment& environment = context_.environment;
  nodes.at(environment.node_id).capacity_bytes = environment.memory_accountant.get_capacity_bytes();
  return nodes;
}

void Scheduler::replace_driver(const std::string& job_id, NodeId driver_id,
                               std::uint64_t attempt_id) {
  request_driver_handover(context_.environment, context_.gatherer, membership_, job_id,
                          {driver_id, attempt_id});
}

void Scheduler::hand_over_job(const std::string& job_id, std::vector<NodeId> successor_ids) {
  if (const DrivenJob* job = find_job(job_id, DriverState::kRunning)) {
    request_successor(job->rank.id,
                      {.successor_ids = std::move(successor_ids), .awaits_invitation = true});
  }
}

void Scheduler::request_successor(const JobId& id, HandoverRequest handover) {
  const Environment& environment = context_.environment;
  handover.driver_id = environment.node_id;
  handover.attempt_id = environment.generate_random();
  handover.is_planned = true;
  request_driver_handover(environment, context_.gatherer, membership_, format_job_id(id),
                          std::move(handover));
}

bool Scheduler::is_job_ended(const std::string& job_id) {
  const std::optional<JobId> id = parse_job_id(job_id);
  return id && context_.replica.is_job_ended(*id);
}

bool Scheduler::is_job_deleted(const std::string& job_id) {
  const std::optional<JobId> id = parse_job_id(job_id);
  return id && context_.replica.is_job_deleted(*id);
}

std::optional<DriverState> Scheduler::get_driver_state(const std::string& job_id) {
  const std::optional<JobId> id = parse_job_id(job_id);
  if (!id) return std::nullopt;
  if (const auto found = jobs_.find(*id); found != jobs_.end()) return found->second.state;
  return uncommitted_ids_.contains(*id) ? std::optional(DriverState::kCommitting) : std::nullopt;
}

std::optional<NodeId> Scheduler::find_driver_id(const std::string& job_id) {
  const auto* assignment = assignments_.find_assignment(parse_job_id(job_id).value_or(JobId{}));
  return assignment != nullptr ? std::optional(assignment->driver.node_id) : std::nullopt;
}

void Scheduler::report_solution(const std::string& job_id, std::vector<Move> solution) {
  const std::optional<JobId> id = parse_job_id(job_id);
  if (!id || !running_ids_.contains(*id) || jobs_.at(*id).solution) return;
  DrivenJob& job = jobs_.at(*id);
  job.solution =
      std::make_shared<const stored::Result>(encode_proven_solution(std::move(solution)));
  const Duration delay = is_full_mesh(context_.environment) ? kSolutionDelay : kGridWriteDelay;
  job.solution_timer = context_.environment.clock->start_timer(
      job.rank.scheduling_class.is_in_pack ? kOutcomeBatchDelay : delay,
      [this, &job] { commit_solution(job); });
}

void Scheduler::commit_solution(DrivenJob& job, const std::function<void()>& on_committed) {
  if (!job.solution) return;
  record_probe("scheduler_solution_written");
  const auto record = std::make_shared<Record>();
  context_.environment.compute_executor->submit_short_work(
      [record, job_record = job.record, solution = job.solution, validator = validator_] {
        *record = create_solution_record(*job_record, *solution, validator);
      },
      [this, record, on_committed] {
        if (*record) return commit_record(*record, {}, on_committed);
        if (on_committed) on_committed();
      });
  job.solution_timer.reset();
}

void Scheduler::complete_search(const std::string& job_id, SearchOutcome outcome) {
  ++context_.metrics.searches_completed;
  DrivenJob* const job = find_job(job_id, DriverState::kRunning);
  if (job == nullptr) return;
  stored::JobRecord fields = finish_search(*job);
  // A minority can hold the result of an earlier submission, which must not replace this one.
  if (!job->shares_write) fields.set_generation(fields.generation() + 1);
  // A valid outcome includes the solution, and an invalid one casts doubt on it.
  if (job->solution_timer) {
    job->solution_timer.reset();
    job->solution.reset();
  }
  const auto record = std::make_shared<Record>();
  context_.environment.compute_executor->submit_short_work(
      [record, fields = std::move(fields), outcome = std::move(outcome),
       progress = get_progress(job_id).value_or(SearchProgress{}),
       validator = validator_]() mutable {
        *record = create_outcome_record(std::move(fields), std::move(outcome), progress, validator);
      },
      [this, record] { publish_outcome(*record); });
}

void Scheduler::fail_search(const std::string& job_id, std::string error,
                            const SearchProgress& progress) {
  if (DrivenJob* job = find_job(job_id, DriverState::kRunning))
    fail_job(*job, std::move(error), progress);
}

void Scheduler::fail_job(DrivenJob& job, std::string error, const SearchProgress& progress) {
  ++context_.metrics.searches_failed;
  stored::JobRecord fields = finish_search(job);
  fields.set_error(std::move(error));
  set_last_progress(progress, fields);
  publish_outcome(encode_record(std::move(fields), RecordState::kFailed));
}

stored::JobRecord Scheduler::finish_search(DrivenJob& job) {
  const bool has_passed_queue = job.claim && job.claim->get_demand().phase >= JobPhase::kTinySearch;
  set_state(job, DriverState::kCommitting);
  stored::JobRecord fields = parse_fields(*job.record);
  const Clock& clock = *context_.environment.clock;
  if (!has_passed_queue) next_estimate_time_ = clock.get_time() + kEstimateDelay;
  const std::chrono::duration<double> elapsed =
      job.submission_time ? clock.get_time() - *job.submission_time
                          : clock.get_wall_time().time_since_epoch() -
                                std::chrono::microseconds(fields.submitted_at_us());
  fields.set_elapsed_seconds(std::max(elapsed.count(), 0.0));
  if (admission_->count_waiting(JobPhase::kSearch) == 0 &&
      std::ranges::all_of(running_ids_,
                          std::bind_front(&ShareClient::has_request, &share_client_))) {
    has_backlog_ = false;
  }
  return fields;
}

void Scheduler::publish_outcome(const Record& outcome) {
  const auto found = jobs_.find(outcome->id);
  if (found == jobs_.end()) return;
  schedule_driver_change(found->second, kDriverChangeDelay);
  if (outcome->version.state == RecordState::kFailed && found->second.solution) {
    // A client that stops polling at the failure must have seen the solution.
    commit_solution(found->second, [this, outcome] { store_outcome(outcome); });
  } else {
    store_outcome(outcome);
  }
}

// On a grid, heartbeats can reach a node that cannot reach a majority. No other node would then
// replace it. Each request goes to another successor, because it can reach only some.
void Scheduler::schedule_driver_change(DrivenJob& job, Duration delay) {
  const Environment& environment = context_.environment;
  if (is_full_mesh(environment)) return;
  job.driver_change_timer = environment.clock->start_timer(delay, [&, this] {
    if (membership_.get_coordinator_id()) {
      replace_driver(format_job_id(job.record->id), environment.node_id,
                     environment.generate_random());
    }
    schedule_driver_change(job, kDriverChangeRetryDelay);
  });
}

// On a grid, heartbeats can also reach a node that cannot reach the coordinator.
void Scheduler::request_driver_change_for_waiting_jobs() {
  const Environment& environment = context_.environment;
  if (is_full_mesh(environment)) return;
  for (const JobId& id : running_ids_) {
    if (!share_client_.has_request(id) || share_client_.has_machines(id)) continue;
    request_successor(id, {.awaits_invitation = true});
  }
}

void Scheduler::store_outcome(const Record& outcome) {
  const auto found = jobs_.find(outcome->id);
  if (found == jobs_.end()) return;
  DrivenJob& job = found->second;
  if (job.is_committed || job.shares_write) {
    commit_outcome(outcome);
  } else {
    job.pending_outcome = outcome;
  }
}

// The outcome of a submission that only a minority holds could replace the complete record of
// another submission of the job, so it is not stored before this commit. spec/shared_write.pml is
// the model.
void Scheduler::commit_submission(const Record& record) {
  replicator_.write_records({record}, {}, [this, record](const auto& committed) {
    const auto found = jobs_.find(record->id);
    if (found == jobs_.end() || found->second.record != record) return;
    if (!committed) {
      context_.timers.run_after(kCommitRetryDelay, [this, record] { commit_submission(record); });
      return;
    }
    DrivenJob& job = found->second;
    job.is_committed = true;
    if (job.pending_outcome) commit_outcome(job.pending_outcome);
  });
}

void Scheduler::commit_outcome(const Record& outcome) {
  const bool is_in_pack = jobs_.at(outcome->id).rank.scheduling_class.is_in_pack;
  const Duration max_delay = has_backlog_ && is_in_pack ? kOutcomeBatchDelay : Duration::zero();
  outcome->version.state == RecordState::kFailed ? commit_failure(outcome, max_delay)
                                                 : commit_record(outcome, max_delay);
}

// A failed record outranks that of any successor, whose search need not fail. It is therefore
// stored nowhere until a majority has shown that the job has no other driver.
void Scheduler::commit_failure(const Record& failure, Duration max_delay) {
  replicator_.commit_proposals({{failure->id, nullptr}}, max_delay, [=, this](const auto& records) {
    if (!jobs_.contains(failure->id)) return;
    if (!records) {
      context_.timers.run_after(kCommitRetryDelay, [=, this] { commit_failure(failure, {}); });
      return;
    }
    if (const Record& current = records->front()) observe_record(current, std::nullopt);
    if (jobs_.contains(failure->id)) commit_record(failure, {});
  });
}

void Scheduler::commit_record(const Record& record, Duration max_delay,
                              const std::function<void()>& on_committed) {
  const auto entry = uncommitted_ids_.insert(record->id);
  replicator_.write_records({record}, max_delay, [=, this](const auto& committed) {
    if (committed) uncommitted_ids_.erase(entry);
    if (committed && on_committed) on_committed();
    if (committed) return;
    record_probe("scheduler_outcome_commit_retried");
    context_.timers.run_after(kCommitRetryDelay, [=, this] {
      uncommitted_ids_.erase(entry);
      commit_record(record, {}, on_committed);
    });
  });
}

// A node that has stored the end of a job starts no further write of its result.
bool Scheduler::accepts_import(const wire::ImportCheck& check) const {
  const auto has_ended_without_result = [this](const std::string& encoded_id) {
    if (encoded_id.size() != sizeof(JobId)) return false;
    const JobId id = decode_job_id(encoded_id);
    const RecordState state = context_.replica.get_stored_version(id).state;
    return !jobs_.contains(id) && !uncommitted_ids_.contains(id) &&
           (state == RecordState::kFailed || state == RecordState::kCancelled);
  };
  return context_.replica.is_ready() &&
         std::ranges::all_of(check.job_ids(), has_ended_without_result);
}

void Scheduler::handle_request(NodeId origin, const std::string& payload,
                               const std::function<void(std::string)>& reply) {
  const auto request = parse_message<wire::SchedulerRequest>(payload);
  if (request.has_share_requests()) share_server_.handle_requests(origin, request.share_requests());
  if (request.has_shares()) share_client_.handle_shares(request.shares());
  const auto reply_with_jobs = [&](const wire::JobIds& job_ids, const auto& predicate) {
    wire::JobIds selected;
    for (const std::string& job_id : job_ids.ids()) {
      if (std::invoke(predicate, this, job_id)) selected.add_ids(job_id);
    }
    reply(selected.SerializeAsString());
  };
  if (request.has_find_ended_jobs())
    return reply_with_jobs(request.find_ended_jobs(), &Scheduler::is_job_ended);
  if (request.has_find_deleted_jobs()) {
    if (!context_.replica.is_ready()) return;
    return reply_with_jobs(request.find_deleted_jobs(), &Scheduler::is_job_deleted);
  }
  if (request.has_hold_queued_jobs())
    return reply_with_jobs(request.hold_queued_jobs(), &Scheduler::hold_queued_job);
  if (request.has_import_check()) {
    wire::ImportCheckReply message;
    message.set_is_accepted(accepts_import(request.import_check()));
    return reply(message.SerializeAsString());
  }
  if (request.has_handover()) handover_.handle_request(origin, request.handover());
  wire::ProgressReply message;
  const auto add_progress = [&](const std::string& job_id, const SearchProgress& progress) {
    wire::SearchProgress& search = *message.add_searches();
    search.set_job_id(job_id);
    encode_progress(progress, *search.mutable_progress());
  };
  for (const std::string& job_id : request.logged_progress().ids()) {
    if (const auto progress = search_->find_logged_progress(job_id))
      add_progress(job_id, *progress);
  }
  if (!request.has_progress()) return reply(message.SerializeAsString());
  for (const JobId& id : running_ids_) {
    const std::string job_id = format_job_id(id);
    add_progress(job_id, get_progress(job_id).value_or(SearchProgress{}));
  }
  for (const auto& [id, progress] : reported_progress_) {
    if (!running_ids_.contains(id)) add_progress(format_job_id(id), progress);
  }
  reply(message.SerializeAsString());
}

}  // namespace neroli
