#include "tests/simulation/clients.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <type_traits>

#include "jobs/tombstone.h"
#include "tests/simulation/bounded_search_check.h"
#include "tests/simulation/deletion_check.h"

namespace neroli::simulation {
namespace {

constexpr std::array kOwners{"", "alice", "bob"};

const Job& get_deleted_job() {
  static const Job kJob = [] {
    Job job;
    job.is_deleted = true;
    return job;
  }();
  return kJob;
}

}  // namespace

Clients::Clients(Cluster& cluster, const Scenario& scenario)
    : cluster_(cluster), scenario_(scenario), random_(cluster.simulator.get_random()) {
  for (std::size_t index = 0; index < scenario.client_count; ++index) schedule_request();
}

void Clients::poll_unfinished_jobs(NodeId node_id) {
  for (std::size_t index = 0; index < jobs_.size(); ++index) {
    if (jobs_[index].reported_state == RecordState::kAbsent) {
      submit_jobs(node_id, {index});
    } else if (!jobs_[index].has_ended()) {
      read_jobs(node_id, {index}, 1s);
    }
  }
}

void Clients::read_all_jobs(NodeId node_id) { read_jobs(node_id, list_job_indices(), {}); }

bool Clients::have_all_jobs_ended() const {
  return std::ranges::all_of(jobs_, &TrackedJob::has_ended);
}

bool Clients::has_pending_request() {
  std::erase_if(pending_requests_, [&simulator = cluster_.simulator](const auto& entry) {
    const auto& [node_id, boot_id] = entry.second;
    return !simulator.is_running(node_id) || simulator.get_environment(node_id).boot_id != boot_id;
  });
  return !pending_requests_.empty();
}

// A client does not wait for its replies, so that a stalled node does not stop the workload.
void Clients::schedule_request() {
  cluster_.simulator.schedule_action(draw_log_uniform(random_, 200us, 2s), [this] {
    if (!is_running_) return;
    NodeId node_id = random_.draw_integer(0, cluster_.get_node_count() - 1);
    if (scenario_.fault_trigger == FaultTrigger::kSlowWrite && random_.draw_boolean(0.4))
      node_id = 0;
    if (cluster_.is_responsive(node_id)) send_random_request(node_id);
    schedule_request();
  });
}

bool Clients::can_create_job() const {
  if (jobs_.size() >= scenario_.max_job_count) return false;
  const Duration job_interval = scenario_.workload_duration / scenario_.max_job_count;
  return scenario_.fault_trigger != FaultTrigger::kAllHealthy ||
         std::ssize(jobs_) <= cluster_.simulator.get_time() / job_interval;
}

void Clients::send_random_request(NodeId node_id) {
  // An imported job changes its driver, which a fault-free run does not permit.
  const auto draw_import = [this] {
    return !scenario_.fault_kinds.empty() && random_.draw_boolean(0.03);
  };
  if (jobs_.empty() ||
      (can_create_job() && random_.draw_boolean(have_all_jobs_ended() ? 0.3 : 0.03))) {
    JobIndices indices{create_job()};
    if (draw_import()) return import_job(node_id, indices[0]);
    if (can_create_job() && random_.draw_boolean(0.2)) indices.push_back(create_job());
    return submit_jobs(node_id, indices);
  }
  const std::size_t index =
      random_.draw_boolean(0.5) ? jobs_.size() - 1 : random_.draw_integer(0, jobs_.size() - 1);
  if (random_.draw_boolean(jobs_[index].reported_state == RecordState::kAbsent ? 0.5 : 0.1)) {
    submit_jobs(node_id, {index});
  } else if (scenario_.has_owners && random_.draw_boolean(0.05)) {
    request_foreign_job(node_id, index);
  } else if (scenario_.deletes_jobs && random_.draw_boolean(0.03)) {
    delete_jobs(node_id, random_.draw_boolean(0.8) ? JobIndices{index} : JobIndices{});
  } else if (random_.draw_boolean(0.01)) {
    cancel_job(node_id, index);
  } else if (draw_import()) {
    import_job(node_id, index);
  } else if (random_.draw_boolean(0.1)) {
    list_jobs(node_id);
  } else {
    read_jobs(node_id, {index}, random_.draw_boolean(0.7) ? 0s : random_.draw_duration(0s, 2s));
  }
}

std::size_t Clients::create_job() {
  const std::size_t index = jobs_.size();
  const bool repeats_puzzle = index > 0 && random_.draw_boolean(scenario_.has_owners ? 0.5 : 0.1);
  // Only a long solution leaves time to lose a retained depth before the trace reads it.
  const bool loses_logs = std::ranges::count(scenario_.fault_kinds, FaultKind::kLogLoss) > 0;
  const auto draw = loses_logs && random_.draw_boolean(0.5) ? draw_deep_puzzle : draw_puzzle;
  const SolvedPuzzle& puzzle = repeats_puzzle ? *jobs_.back().puzzle : draw(random_);
  JobSubmission submission{.name = fmt::format("job{}/{}", index, puzzle.name),
                           .canonical_puzzle = puzzle.canonical_puzzle,
                           .idempotency_key = std::to_string(index),
                           .options = {.find_hardest_start = random_.draw_boolean(0.2),
                                       .force = random_.draw_boolean(0.5)}};
  if (scenario_.has_owners) submission.owner = random_.draw_element(kOwners);
  if (index % 2 == 0) submission.wait_timeout = std::chrono::seconds(1);
  if (random_.draw_boolean(0.1)) {
    const std::uint64_t count = puzzle.result.reachable_positions;
    submission.options.max_positions =
        random_.draw_element(std::array{count / 2, count - 1, count});
  }
  submission.options.solution_only =
      puzzle.result.solvable.has_value() && !submission.options.find_hardest_start &&
      random_.draw_boolean(scenario_.has_bounded_searches ? 0.7 : 0.1);
  if (scenario_.has_bounded_searches && submission.options.solution_only &&
      random_.draw_boolean(0.7)) {
    submission.options.method = SearchMethod::kBounded;
  } else if (puzzle.is_lot && random_.draw_boolean(0.5)) {
    submission.options.representation = RepresentationKind::kLabels;
  }
  submission.priority =
      random_.draw_element(std::array{JobPriority::kLow, JobPriority::kNormal, JobPriority::kHigh});
  const std::string id = format_job_id(compute_job_id(submission));
  spdlog::info("CLIENT creates {} with id={}: {} positions, {} depths, find_hardest_start={}",
               submission.name, id, puzzle.result.reachable_positions,
               puzzle.result.depth_histogram.size(), submission.options.find_hardest_start);
  SearchBudget& budget = cluster_.search_budgets[id];
  budget.has_second_search = submission.options.find_hardest_start && puzzle.hardest_start;
  if (scenario_.has_bounded_searches && puzzle.result.solvable.has_value())
    budget.earlier_limit_count = count_unsolved_limits();
  jobs_.push_back({&puzzle, std::move(submission), id, cluster_.simulator.get_time()});
  return index;
}

template <typename Value>
ServiceCallback<Value> Clients::start_request(NodeId node_id, const JobIndices& indices,
                                              const JobFinder<Value>& find_job) {
  std::vector<ReportedState> states_at_request;
  for (const std::size_t index : indices) {
    states_at_request.push_back({jobs_[index].reported_state,
                                 jobs_[index].solution_report_time.has_value(),
                                 jobs_[index].confirmations.contains(node_id)});
  }
  const std::uint64_t request_id = next_request_id_++;
  pending_requests_[request_id] = {node_id, cluster_.simulator.get_environment(node_id).boot_id};
  return [=, this](const ServiceResult<Value>& result) {
    cluster_.expect_true(pending_requests_.erase(request_id) == 1,
                         "interface: a callback runs twice on node {}", node_id);
    const bool is_fault_free = scenario_.fault_kinds.empty();
    const auto* error = std::get_if<ServiceError>(&result);
    const bool is_deleted = error && error->code == ServiceErrorCode::kDeleted;
    if (error && error->code != ServiceErrorCode::kNotFound && !is_deleted) {
      ++unavailable_count_;
      spdlog::debug("CLIENT gets from node {}: {}", node_id, error->message);
      return cluster_.expect_true(error->code == ServiceErrorCode::kUnavailable && !is_fault_free,
                                  "availability: node {} refuses: {}", node_id, error->message);
    }
    for (std::size_t position = 0; position < indices.size(); ++position) {
      TrackedJob& job = jobs_[indices[position]];
      const Job* reply = error ? nullptr : find_job(std::get<Value>(result), position);
      if (is_deleted) reply = &get_deleted_job();
      if (std::is_same_v<Value, JobPage> && reply == nullptr && job.may_be_deleted()) continue;
      spdlog::debug("CLIENT gets from node {}: {} state={} driver={} depth={} {}", node_id,
                    job.submission.name, reply ? static_cast<int>(reply->state) : -1,
                    reply && reply->driver_id ? static_cast<int>(*reply->driver_id) : -1,
                    reply && reply->progress ? reply->progress->depth_histogram.size() : 0,
                    reply ? reply->waiting_reason : "");
      const auto source =
          reply ? std::ranges::find(jobs_, reply->reused_job_id, &TrackedJob::id) : jobs_.end();
      cluster_.expect_true(
          source == jobs_.end() || source->submission.owner == job.submission.owner,
          "privacy: {} reuses the result of another owner", job.submission.name);
      check_reply(cluster_, is_fault_free, job, states_at_request[position], reply);
    }
  };
}

void Clients::submit_jobs(NodeId node_id, const JobIndices& indices) {
  std::vector<JobSubmission> submissions;
  for (const std::size_t index : indices) {
    // These fields are not part of the job's ID, so a repetition may change them.
    JobSubmission& submission = submissions.emplace_back(jobs_[index].submission);
    submission.tag = fmt::format("request{}", next_request_id_);
    if (next_request_id_ % 8 == 7) submission.priority = JobPriority::kNormal;
  }
  select_access(node_id, indices)
      .submit_jobs(std::move(submissions), /*max_result_bytes=*/SIZE_MAX,
                   start_request<std::vector<Job>>(
                       node_id, indices,
                       [](const auto& jobs, std::size_t position) { return &jobs.at(position); }));
}

void Clients::read_jobs(NodeId node_id, const JobIndices& indices, Duration wait_timeout) {
  std::vector<std::string> ids;
  for (const std::size_t index : indices) ids.push_back(jobs_[index].id);
  select_access(node_id, indices)
      .get_jobs(std::move(ids), wait_timeout,
                start_request<std::vector<std::optional<Job>>>(
                    node_id, indices, [](const auto& jobs, std::size_t position) {
                      return jobs.at(position) ? &*jobs[position] : nullptr;
                    }));
}

void Clients::list_jobs(NodeId node_id) {
  const std::string owner = scenario_.has_owners ? random_.draw_element(kOwners) : "";
  const JobIndices indices = list_job_indices(owner);
  const auto check_states = start_request<JobPage>(
      node_id, indices, [=, this](const JobPage& page, std::size_t position) {
        const auto job = std::ranges::find(page.jobs, jobs_[indices[position]].id, &Job::id);
        return job == page.jobs.end() ? nullptr : &*job;
      });
  const auto check_page = [=, this](const ServiceResult<JobPage>& result) {
    check_states(result);
    const auto* page = std::get_if<JobPage>(&result);
    if (page == nullptr || owner.empty()) return;
    for (const Job& job : page->jobs) {
      const auto tracked = std::ranges::find(jobs_, job.id, &TrackedJob::id);
      cluster_.expect_true(tracked != jobs_.end() && tracked->submission.owner == owner,
                           "privacy: the list of {} has {}", owner, job.name);
    }
  };
  JobService& service = cluster_.get_service(node_id);
  (owner.empty() ? service : service.get_owner_access(owner))
      .list_jobs({}, "", kMaxPageSize, /*max_bytes=*/SIZE_MAX, check_page);
}

void Clients::cancel_job(NodeId node_id, std::size_t index) {
  spdlog::info("CLIENT cancels {} on node {}", jobs_[index].submission.name, node_id);
  jobs_[index].is_cancellation_requested = true;
  select_access(node_id, {index})
      .cancel_job(
          jobs_[index].id,
          start_request<Job>(node_id, {index}, [this](const Job& job, std::size_t /*position*/) {
            cluster_.expect_true(job.has_ended(), "state: {} has not ended after its cancellation",
                                 job.name);
            return &job;
          }));
}

void Clients::delete_jobs(NodeId node_id, const JobIndices& indices) {
  std::vector<std::string> ids;
  for (const std::size_t index : indices) {
    spdlog::info("CLIENT deletes {} on node {}", jobs_[index].submission.name, node_id);
    jobs_[index].is_deletion_requested = true;
    ids.push_back(jobs_[index].id);
  }
  JobIndices covered_indices = indices;
  for (std::size_t index = 0; indices.empty() && index < jobs_.size(); ++index) {
    if (jobs_[index].reported_state == RecordState::kDeleted) covered_indices.push_back(index);
  }
  const auto check_states =
      start_request<Deletion>(node_id, indices, [](const Deletion& deletion, std::size_t position) {
        return deletion.is_deleted.at(position) ? &get_deleted_job() : nullptr;
      });
  select_access(node_id, indices)
      .delete_jobs(
          ids, /*max_bytes=*/SIZE_MAX,
          [=, this, boot_ids = list_boot_ids(cluster_),
           request_time = cluster_.simulator.get_time()](const ServiceResult<Deletion>& result) {
            check_states(result);
            const auto* deletion = std::get_if<Deletion>(&result);
            if (deletion == nullptr || std::ranges::count(deletion->is_deleted, false) > 0) return;
            cluster_.expect_true(
                !scenario_.fault_kinds.empty() || deletion->unconfirmed_node_ids.empty(),
                "deletion: a node does not confirm without a fault");
            for (const std::size_t index : covered_indices)
              record_confirmations(cluster_, *deletion, boot_ids, request_time, jobs_[index]);
          });
}

// Imports the job, unfinished, cancelled or deleted, from a backup of another cluster.
void Clients::import_job(NodeId node_id, std::size_t index) {
  TrackedJob& job = jobs_[index];
  spdlog::info("CLIENT imports {} on node {}", job.submission.name, node_id);
  constexpr std::array kStates{RecordState::kSubmitted, RecordState::kCancelled,
                               RecordState::kSubmitted, RecordState::kDeleted};
  const RecordState state = kStates[next_request_id_++ % kStates.size()];
  stored::JobRecord fields;
  fields.set_id(encode_job_id(compute_job_id(job.submission)));
  fields.set_name(job.submission.name);
  fields.set_owner(job.submission.owner);
  fields.set_canonical_puzzle(job.submission.canonical_puzzle);
  encode_options(job.submission.options, fields);
  fields.set_driver_id(random_.draw_integer(0, 2 * cluster_.get_node_count()));
  fields.set_driver_boot_id(random_.draw_bits());
  if (is_ended_state(state)) {
    job.imported_ends.insert(state);
    fields.set_submitted_at_us(kEndedImportTime.count());
  }
  const Record record = encode_record(fields, state);
  cluster_.get_service(node_id).import_records(
      {state == RecordState::kDeleted ? create_tombstone(*record) : record},
      [this, &job](const ServiceResult<std::size_t>& result) {
        if (std::holds_alternative<ServiceError>(result)) return;
        job.record_report(RecordState::kSubmitted, cluster_.simulator.get_time());
        check_durability(cluster_, job);
      });
}

// check_reply reports a cancellation or deletion that takes effect.
void Clients::request_foreign_job(NodeId node_id, std::size_t index) {
  const TrackedJob& job = jobs_[index];
  const auto expect_absence = [this, &job](const auto& result) {
    const auto* error = std::get_if<ServiceError>(&result);
    cluster_.expect_true(error && (error->code == ServiceErrorCode::kNotFound ||
                                   error->code == ServiceErrorCode::kUnavailable),
                         "privacy: another owner reaches {}", job.submission.name);
  };
  const char* const owner = job.submission.owner == kOwners[1] ? kOwners[2] : kOwners[1];
  JobAccess& access = cluster_.get_service(node_id).get_owner_access(owner);
  access.get_job(job.id, 1s, expect_absence);
  access.cancel_job(job.id, expect_absence);
  access.resolve_job_id(job.id.substr(0, job.id.size() / 2), expect_absence);
  access.delete_jobs({job.id}, /*max_bytes=*/SIZE_MAX, [=](const ServiceResult<Deletion>& result) {
    const auto* deletion = std::get_if<Deletion>(&result);
    if (deletion == nullptr || deletion->is_deleted.at(0)) expect_absence(result);
  });
}

Clients::JobIndices Clients::list_job_indices(const std::string& owner) const {
  JobIndices indices;
  for (std::size_t index = 0; index < jobs_.size(); ++index) {
    if (owner.empty() || jobs_[index].submission.owner == owner) indices.push_back(index);
  }
  return indices;
}

JobAccess& Clients::select_access(NodeId node_id, const JobIndices& indices) {
  JobService& service = cluster_.get_service(node_id);
  const std::string owner = indices.empty() ? "" : jobs_[indices.front()].submission.owner;
  const bool has_one_owner = std::ranges::all_of(
      indices, [&](std::size_t index) { return jobs_[index].submission.owner == owner; });
  if (owner.empty() || !has_one_owner || random_.draw_boolean(0.2)) return service;
  return service.get_owner_access(owner);
}

}  // namespace neroli::simulation
