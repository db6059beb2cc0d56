#include "cluster/scheduling/admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "cluster/replication/catch_up.h"
#include "jobs/awaited_nodes.h"
#include "jobs/record_import.h"
#include "jobs/tombstone.h"

namespace neroli {
namespace {

// A new job's record can wait this long for the result of its search: a small job then needs one
// write instead of two.
constexpr Duration kMaxSubmissionDelay = std::chrono::milliseconds(25);
constexpr Duration kAdmissionRetryDelay = std::chrono::milliseconds(250);
// A driver gets blocks of consecutive jobs, so that a batch of its results rewrites few pages of
// each job store. The blocks are smaller if a chosen driver would otherwise get no job.
constexpr std::size_t kMaxJobsPerBlock = 16;

bool has_requested_fields(const JobOptions& source, const JobOptions& requested) {
  return (source.find_hardest_start || !requested.find_hardest_start) &&
         (source.analyze || !requested.analyze) &&
         (!source.solution_only || (requested.solution_only && requested.max_positions == 0));
}

// Returns the hashes of the stored results that can answer `submission`, the most useful first.
std::vector<std::uint64_t> list_puzzle_hashes(const JobSubmission& submission) {
  const JobOptions& requested = submission.options;
  std::vector<std::uint64_t> hashes;
  if (requested.needs_search()) return hashes;
  const std::uint64_t puzzle_digest =
      compute_owned_puzzle_digest(submission.canonical_puzzle, submission.owner);
  for (const bool solution_only : {false, true}) {
    for (const bool find_hardest_start : {false, true}) {
      for (const bool analyze : {false, true}) {
        const JobOptions options{.find_hardest_start = find_hardest_start,
                                 .analyze = analyze,
                                 .solution_only = solution_only};
        if ((solution_only && find_hardest_start) || !has_requested_fields(options, requested))
          continue;
        const std::uint64_t hash =
            compute_puzzle_hash(puzzle_digest, options, /*is_reusable=*/true);
        if (analyze) hashes.push_back(hash ^ kSolutionCountHashBit);
        if (!requested.analyze) hashes.push_back(hash);
      }
    }
  }
  return hashes;
}

bool can_reuse_result(const stored::JobRecord& source, const JobSubmission& submission) {
  const JobOptions& options = submission.options;
  return source.is_reusable() && source.owner() == submission.owner &&
         source.canonical_puzzle() == submission.canonical_puzzle &&
         has_requested_fields(decode_options(source), options) &&
         (!options.analyze || source.outcome().analysis().has_optimal_solutions()) &&
         (options.max_positions == 0 ||
          source.outcome().result().reachable_positions() <= options.max_positions);
}

void copy_stored_result(stored::JobRecord source, stored::JobRecord& fields) {
  stored::Outcome& outcome = *fields.mutable_outcome();
  outcome = std::move(*source.mutable_outcome());
  outcome.mutable_statistics()->clear_timeline();
  if (!fields.find_hardest_start()) outcome.clear_hardest_start();
  if (!fields.analyze()) outcome.clear_analysis();
  if (fields.solution_only()) {
    outcome.mutable_result()->clear_reachable_positions();
    outcome.mutable_result()->clear_goal_positions();
    outcome.mutable_result()->clear_depth_histogram();
  }
  fields.set_generation(kSearchedGenerationBit);
  fields.set_reused_job_id(source.solved_job_id().empty() ? source.id() : source.solved_job_id());
}

}  // namespace

ServiceError create_unavailable_error(const RecordContext& context) {
  const Environment& environment = context.environment;
  std::vector<std::string> majorities;
  for (const std::vector<NodeId>& ids : environment.configuration->get_voter_sets())
    majorities.push_back(fmt::format("{} of the {}", (ids.size() / 2) + 1, ids.size()));
  const std::string cause =
      context.replica.is_caught_up()
          ? fmt::format("cannot reach {}{} nodes with a working job store",
                        fmt::join(majorities, " old and "), majorities.size() > 1 ? " new" : "")
          : "has not caught up with the cluster";
  return {ServiceErrorCode::kUnavailable,
          fmt::format("node {} {}{}", environment.node_id, cause,
                      format_start_advice(list_awaited_nodes(context),
                                          context.metrics.has_empty_majority))};
}

void Admission::admit_jobs(std::vector<JobSubmission> submissions, std::size_t max_result_bytes,
                           ServiceCallback<std::vector<Record>> callback) {
  if (!context_.replica.is_caught_up()) {
    context_.timers.run_after({}, [error = create_unavailable_error(context_),
                                   callback = std::move(callback)] { callback(error); });
    return;
  }
  const Environment& environment = context_.environment;
  std::vector<std::vector<std::uint64_t>> puzzle_hashes;
  std::vector<JobId> ids;
  bool has_client_key = false;
  for (JobSubmission& submission : submissions) {
    submission.is_in_pack |= submissions.size() > kMaxSingleBatchSize;
    has_client_key |= !submission.idempotency_key.empty();
    if (submission.idempotency_key.empty()) {
      const std::uint64_t first_half = environment.generate_random();
      submission.idempotency_key = fmt::format("{:x}-{:x}-{:x}", environment.boot_id, first_half,
                                               environment.generate_random());
    }
    ids.push_back(compute_job_id(submission));
    if (!submission.compact_puzzle.empty())
      std::exchange(submission.compact_puzzle, {}).swap(submission.canonical_puzzle);
    const bool is_new =
        context_.replica.get_stored_version(ids.back()).state == RecordState::kAbsent;
    puzzle_hashes.push_back(is_new ? list_puzzle_hashes(submission) : std::vector<std::uint64_t>{});
  }
  const auto wall_time = std::chrono::floor<std::chrono::microseconds>(
      environment.clock->get_wall_time().time_since_epoch());
  const auto batch = std::make_shared<Batch>(Batch{std::move(submissions),
                                                   std::move(ids),
                                                   std::move(callback),
                                                   environment.clock->get_time(),
                                                   wall_time.count(),
                                                   has_client_key,
                                                   {},
                                                   {}});
  context_.replica.find_complete_records(
      std::move(puzzle_hashes), max_result_bytes,
      std::bind_front(&Admission::select_submissions, this, batch, max_result_bytes));
}

void Admission::select_submissions(const std::shared_ptr<Batch>& batch,
                                   std::size_t max_result_bytes,
                                   std::vector<Record> stored_results) {
  const RecordIndex& record_index = context_.replica.get_index();
  std::size_t count = 0;
  std::size_t byte_count = 0;
  for (; count < stored_results.size(); ++count) {
    const JobId& id = batch->ids[count];
    // The caller holds the puzzle whether or not the job is new.
    for (const JobId& record_id : {id, compute_solution_record_id(id)})
      byte_count +=
          record_index.get_record_size(record_id) - record_index.get_puzzle_size(record_id);
    if (const Record& source = stored_results[count])
      byte_count += source->bytes.size() - source->summary.puzzle_size;
    if (byte_count > max_result_bytes) break;
  }
  if (count == 0 && !stored_results.empty()) {
    return batch->callback(ServiceError{.message = "the stored job exceeds max_result_bytes",
                                        .required_result_bytes = byte_count});
  }
  batch->submissions.resize(count);
  stored_results.resize(count);
  batch->stored_results = std::move(stored_results);
  verify_sources(batch);
}

void Admission::verify_sources(const std::shared_ptr<Batch>& batch) {
  const auto choose_drivers = [this, batch] {
    assignments_.choose_drivers(batch->submissions.size(),
                                std::bind_front(&Admission::propose_batch, this, batch));
  };
  std::vector<Proposal> reads;
  for (const Record& source : batch->stored_results) {
    // A solution record stays complete when its job is quarantined.
    if (source) reads.push_back({get_owning_job_id(*source), nullptr, /*needs_round=*/true});
  }
  if (reads.empty()) return choose_drivers();
  replicator_.commit_proposals(std::move(reads), {}, [=, this](const auto& records) {
    if (!records) return batch->callback(create_unavailable_error(context_));
    auto record = records->begin();
    for (Record& source : batch->stored_results) {
      if (!source) continue;
      if (is_quarantined(get_version(*record)) || is_tombstone(*record)) source = nullptr;
      ++record;
    }
    choose_drivers();
  });
}

Record Admission::create_record(const Batch& batch, std::size_t index, const JobId& id,
                                const ProcessId& driver) const {
  const JobSubmission& submission = batch.submissions[index];
  stored::JobRecord fields;
  fields.set_id(encode_job_id(id));
  fields.set_claim_version(kClaimVersion);
  fields.set_follows_store_loss(context_.replica.has_store_loss());
  fields.set_name(submission.name);
  fields.set_tag(submission.tag);
  fields.set_owner(submission.owner);
  fields.set_submitted_by(submission.submitted_by);
  fields.set_canonical_puzzle(submission.canonical_puzzle);
  encode_options(submission.options, fields);
  fields.set_priority(static_cast<int>(submission.priority));
  fields.set_is_in_pack(submission.is_in_pack);
  // The offset keeps a batch in its input order, in the queue and in the list.
  fields.set_submitted_at_us(batch.submitted_at_us + static_cast<std::int64_t>(index));
  fields.set_driver_id(driver.node_id);
  fields.set_driver_boot_id(driver.boot_id);
  if (!batch.stored_results[index])
    return encode_record(std::move(fields), RecordState::kSubmitted);
  stored::JobRecord source = parse_fields(*batch.stored_results[index]);
  if (!can_reuse_result(source, submission)) {
    return encode_record(std::move(fields), RecordState::kSubmitted);
  }
  copy_stored_result(std::move(source), fields);
  const Duration elapsed = context_.environment.clock->get_time() - batch.submission_time;
  fields.set_elapsed_seconds(std::chrono::duration<double>(elapsed).count());
  return encode_record(std::move(fields), RecordState::kComplete);
}

// The jobs count toward the queue limits, and can be running, although no store may have them.
void Admission::retry_commit(const std::set<JobId>& ids) {
  context_.timers.run_after(kAdmissionRetryDelay, [this, ids] {
    std::vector<Record> records;
    for (const JobId& id : ids) {
      if (const auto* assignment = assignments_.find_assignment(id))
        records.push_back(assignment->record);
    }
    replicator_.write_records(records, {}, [this, ids](const auto& committed) {
      if (!committed) retry_commit(ids);
    });
  });
}

void Admission::propose_batch(const std::shared_ptr<Batch>& batch,
                              const std::vector<ProcessId>& drivers) {
  std::vector<Record> new_records;
  std::set<JobId> new_ids;
  std::size_t job_count = 0;
  std::size_t byte_count = 0;
  const std::size_t queued_count = assignments_.get_job_count() + claiming_job_count_;
  const std::size_t queued_bytes = assignments_.get_byte_count() + claiming_byte_count_;
  const std::size_t max_byte_count = assignments_.get_max_byte_count();
  const bool is_index_full = assignments_.is_index_full();
  const std::size_t block_size =
      std::clamp<std::size_t>(batch->submissions.size() / drivers.size(), 1, kMaxJobsPerBlock);
  std::vector<std::size_t> refused_indices;
  for (std::size_t index = 0; index < batch->submissions.size(); ++index) {
    const JobId& id = batch->ids[index];
    const auto* assignment = assignments_.find_assignment(id);
    batch->proposals.push_back({id, assignment != nullptr ? assignment->record : nullptr});
    // An ended record that has arrived here but is synced nowhere yet would read as absent.
    if (assignment != nullptr || is_ended_state(context_.replica.get_stored_version(id).state) ||
        !new_ids.insert(id).second) {
      continue;
    }
    if (is_index_full) {
      refused_indices.push_back(index);
      new_ids.erase(id);
      continue;
    }
    new_records.push_back(
        create_record(*batch, index, id, drivers[job_count / block_size % drivers.size()]));
    if (new_records.back()->version.state != RecordState::kSubmitted) continue;
    const std::size_t job_bytes = estimate_queued_bytes(*new_records.back());
    // An empty queue takes a job of any size.
    if (queued_count + job_count >= kMaxQueuedJobCount ||
        (queued_count + job_count > 0 && queued_bytes + byte_count + job_bytes > max_byte_count)) {
      refused_indices.push_back(index);
      new_ids.erase(id);
    } else {
      ++job_count;
      byte_count += job_bytes;
    }
  }
  if (!refused_indices.empty() && is_index_full) {
    ServiceError error = assignments_.create_memory_error("stored");
    error.refused_indices = std::move(refused_indices);
    return batch->callback(std::move(error));
  }
  if (!refused_indices.empty()) {
    return batch->callback(ServiceError{
        .code = ServiceErrorCode::kQueueFull,
        .message =
            fmt::format("{} unfinished jobs and {} new ones exceed the limit of {} jobs or {} MiB",
                        queued_count, job_count + refused_indices.size(), kMaxQueuedJobCount,
                        max_byte_count >> 20),
        .refused_indices = std::move(refused_indices)});
  }
  if (!batch->has_client_key) return commit_batch(*batch, new_records, new_records);
  claiming_job_count_ += job_count;
  claiming_byte_count_ += byte_count;
  claims_.claim_records(new_records, [=, this](const std::optional<std::vector<Record>>& selected) {
    claiming_job_count_ -= job_count;
    claiming_byte_count_ -= byte_count;
    if (!selected) return batch->callback(create_unavailable_error(context_));
    commit_batch(*batch, new_records, *selected);
  });
}

void Admission::commit_batch(Batch& batch, const std::vector<Record>& new_records,
                             const std::vector<Record>& selected_records) {
  std::map<JobId, Record> records_by_id;
  std::set<JobId> created_ids;
  std::size_t job_count = 0;
  for (std::size_t index = 0; index < new_records.size(); ++index) {
    // Another record of the job can have arrived during the claim.
    const auto* assignment = assignments_.find_assignment(new_records[index]->id);
    const Record record = assignment != nullptr ? assignment->record : selected_records[index];
    records_by_id[record->id] = record;
    if (record->version != new_records[index]->version) continue;
    created_ids.insert(record->id);
    ++context_.metrics.jobs_submitted;
    ++(record->version.state == RecordState::kSubmitted ? job_count
                                                        : context_.metrics.results_reused);
    // The searches of this node start now, concurrently with the replication.
    scheduler_.observe_record(record, batch.submission_time);
  }
  std::vector<Proposal> solution_reads;
  for (Proposal& proposal : batch.proposals) {
    if (!proposal.record) proposal.record = records_by_id[proposal.id];
    if (!created_ids.contains(proposal.id) &&
        !is_final_state(context_.replica.get_stored_version(proposal.id).state)) {
      solution_reads.push_back(create_solution_read(proposal.id));
    }
  }
  batch.proposals.insert(batch.proposals.end(), solution_reads.begin(), solution_reads.end());

  Duration max_delay{};
  if (job_count == 1) {
    // On a grid, a write involves so many nodes that saving one justifies a later acceptance.
    const Duration wait_timeout = batch.submissions.front().wait_timeout;
    max_delay = is_full_mesh(context_.environment)
                    ? std::min(wait_timeout, kMaxSubmissionDelay)
                    : std::clamp(wait_timeout, kMaxSubmissionDelay, kGridWriteDelay);
  }
  replicator_.commit_proposals(
      std::move(batch.proposals), max_delay,
      [this, callback = batch.callback, created_ids = std::move(created_ids),
       count = std::ssize(batch.submissions)](std::optional<std::vector<Record>> records) {
        if (!records) retry_commit(created_ids);
        // A stored record reads as absent if its row is corrupt and no majority holds it.
        if (!records || std::ranges::find(*records, Record{}) - records->begin() < count) {
          return callback(create_unavailable_error(context_));
        }
        callback(std::move(*records));
      });
}

}  // namespace neroli
