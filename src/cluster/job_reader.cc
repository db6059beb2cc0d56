#include "cluster/job_reader.h"

#include <fmt/core.h>

#include <memory>
#include <set>
#include <utility>

#include "jobs/outcome_codec.h"
#include "jobs/tombstone.h"

namespace neroli {
namespace {

constexpr Duration kProgressTimeout = std::chrono::milliseconds(500);

void apply_progress(const JobReader::ProgressByJobId& progress_by_id, std::vector<Job>& jobs) {
  for (Job& job : jobs) {
    const auto found = progress_by_id.find(job.id);
    if (found == progress_by_id.end()) continue;
    job.waiting_reason = found->second.waiting_reason;
    if (!job.waiting_reason.empty()) continue;
    job.state = JobState::kRunning;
    job.progress = found->second;
  }
}

void add_driver_progress(NodeId driver_id, const std::set<std::string>& job_ids,
                         const GatherReplies& replies, JobReader::ProgressByJobId& progress_by_id) {
  if (!replies.contains(driver_id)) {
    for (const std::string& job_id : job_ids) {
      progress_by_id[job_id].waiting_reason =
          fmt::format("its driver, node {}, does not answer", driver_id);
    }
    return;
  }
  const auto message = parse_message<wire::ProgressReply>(replies.at(driver_id).payload);
  for (const wire::SearchProgress& search : message.searches()) {
    if (!job_ids.contains(search.job_id())) continue;
    progress_by_id[search.job_id()] = decode_progress(search.progress());
  }
}

// Keeps the progress of each job that has the most positions.
void add_logged_progress(const GatherReplies& replies, JobReader::ProgressByJobId& progress_by_id) {
  for (const auto& [node_id, reply] : replies) {
    const auto message = parse_message<wire::ProgressReply>(reply.payload);
    for (const wire::SearchProgress& search : message.searches()) {
      SearchProgress progress = decode_progress(search.progress());
      SearchProgress& latest = progress_by_id[search.job_id()];
      if (latest.is_behind(progress)) latest = std::move(progress);
    }
  }
}

// Whoever stores the tombstone of a solution record also stores that of its job.
void apply_solution_tombstones(std::vector<Record>& records) {
  std::map<JobId, Record> tombstones;
  for (const Record& record : records) {
    if (!is_tombstone(record) || !record->summary.is_solution_record) continue;
    const Record tombstone = create_paired_tombstone(*record);
    tombstones[tombstone->id] = tombstone;
  }
  for (Record& record : records) {
    if (record && tombstones.contains(record->id))
      record = merge_record_pair(record, tombstones.at(record->id));
  }
}

}  // namespace

void JobReader::read_records(const std::vector<JobId>& ids, bool needs_round,
                             const RecordsCallback& callback) {
  std::vector<Proposal> reads;
  reads.reserve(ids.size());
  for (const JobId& id : ids) reads.push_back({id, nullptr, needs_round});
  for (const JobId& id : ids) {
    // A committed result must stay readable without a majority.
    if (is_final_state(context_.replica.get_stored_version(id).state)) continue;
    reads.push_back(create_solution_read(id));
  }
  replicator_.commit_proposals(
      std::move(reads), {},
      [this, callback, job_count = ids.size()](std::optional<std::vector<Record>> records) {
        for (std::size_t index = 0; records && index < job_count; ++index) {
          Record& record = (*records)[index];
          if (record && record->summary.is_solution_record) record = nullptr;
        }
        records ? reconcile_records(std::move(*records), callback) : callback(std::nullopt);
      });
}

void JobReader::reconcile_records(std::vector<Record> records, const RecordsCallback& callback) {
  apply_solution_tombstones(records);
  const RecordIndex& record_index = context_.replica.get_index();
  std::vector<std::size_t> indices;
  std::vector<Record> quarantined_records;
  for (std::size_t index = 0; record_index.has_quarantine() && index < records.size(); ++index) {
    if (get_version(records[index]).state != RecordState::kComplete) continue;
    const std::optional<JobId> source_id = find_source_job_id(*records[index]);
    if (!source_id || !is_quarantined(record_index.get_version(*source_id))) continue;
    indices.push_back(index);
    quarantined_records.push_back(quarantine_copy(*records[index]));
  }
  if (indices.empty()) return callback(std::move(records));
  replicator_.write_records(
      quarantined_records, {},
      [callback, indices, records = std::move(records)](const auto& committed) mutable {
        if (!committed) return callback(std::nullopt);
        for (std::size_t index = 0; index < indices.size(); ++index)
          records[indices[index]] = (*committed)[index];
        callback(std::move(records));
      });
}

JobReader::ProgressByJobId JobReader::get_local_progress(const std::vector<Job>& jobs) const {
  ProgressByJobId progress_by_id;
  for (const Job& job : jobs) {
    if (job.driver_id != context_.environment.node_id) continue;
    if (auto progress = scheduler_.get_progress(job.id))
      progress_by_id[job.id] = std::move(*progress);
  }
  return progress_by_id;
}

void JobReader::gather_progress(const std::vector<Job>& jobs,
                                const std::function<void(const ProgressByJobId&)>& callback) {
  std::map<NodeId, std::set<std::string>> job_ids_by_driver;
  std::vector<NodeId> driver_ids;
  for (const Job& job : jobs) {
    if (!job.driver_id || job.driver_id == context_.environment.node_id ||
        !context_.environment.configuration->contains(*job.driver_id)) {
      continue;
    }
    if (!job_ids_by_driver.contains(*job.driver_id)) driver_ids.push_back(*job.driver_id);
    job_ids_by_driver[*job.driver_id].insert(job.id);
  }
  if (driver_ids.empty()) return callback(get_local_progress(jobs));
  wire::SchedulerRequest request;
  request.mutable_progress();
  context_.gatherer.gather_replies(
      {GatherService::kScheduler, std::move(driver_ids), request.SerializeAsString(),
       kProgressTimeout},
      [callback, job_ids_by_driver = std::move(job_ids_by_driver),
       progress_by_id = get_local_progress(jobs)](const GatherReplies& replies) mutable {
        for (const auto& [driver_id, job_ids] : job_ids_by_driver) {
          add_driver_progress(driver_id, job_ids, replies, progress_by_id);
        }
        callback(progress_by_id);
      });
}

void JobReader::gather_last_progress(const std::vector<Job>& jobs, std::vector<NodeId> node_ids,
                                     const std::function<void(const ProgressByJobId&)>& callback) {
  gather_progress(
      jobs, [this, node_ids = std::move(node_ids), callback](ProgressByJobId progress_by_id) {
        wire::SchedulerRequest request;
        for (const auto& [job_id, progress] : progress_by_id) {
          if (progress.depth_histogram.empty()) request.mutable_logged_progress()->add_ids(job_id);
        }
        if (!request.has_logged_progress() || node_ids.empty()) return callback(progress_by_id);
        context_.gatherer.gather_replies(
            {GatherService::kScheduler, node_ids, request.SerializeAsString(), kProgressTimeout},
            [callback,
             progress_by_id = std::move(progress_by_id)](const GatherReplies& replies) mutable {
              add_logged_progress(replies, progress_by_id);
              callback(progress_by_id);
            });
      });
}

void JobReader::add_progress(std::vector<Job> jobs,
                             std::function<void(std::vector<Job>)> callback) {
  const auto shared_jobs = std::make_shared<std::vector<Job>>(std::move(jobs));
  gather_progress(*shared_jobs, [shared_jobs, callback = std::move(callback)](
                                    const ProgressByJobId& progress_by_id) {
    apply_progress(progress_by_id, *shared_jobs);
    callback(std::move(*shared_jobs));
  });
}

void JobReader::add_local_progress(std::vector<Job>& jobs) const {
  apply_progress(get_local_progress(jobs), jobs);
}

}  // namespace neroli
