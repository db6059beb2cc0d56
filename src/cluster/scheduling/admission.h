#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "cluster/scheduling/claims.h"
#include "cluster/scheduling/scheduler.h"

namespace neroli {

// Turns submissions into committed records: it recognizes repeated submissions, reuses stored
// results, enforces the queue limits and names the drivers.
class Admission {
 public:
  Admission(RecordContext context, Replicator& replicator, Assignments& assignments,
            Scheduler& scheduler)
      : context_(context),
        replicator_(replicator),
        assignments_(assignments),
        scheduler_(scheduler),
        claims_(context, replicator) {}

  // Passes one record per submission, followed by the solution records of repeated ones, or nulls.
  // The callback never runs inside the call.
  // Admits only a prefix of `submissions` if their stored results exceed `max_result_bytes`.
  void admit_jobs(std::vector<JobSubmission> submissions, std::size_t max_result_bytes,
                  ServiceCallback<std::vector<Record>> callback);

  // An import claims its new jobs like a submission.
  Claims& get_claims() { return claims_; }

 private:
  struct Batch {
    std::vector<JobSubmission> submissions;
    std::vector<JobId> ids;  // Of the submissions.
    ServiceCallback<std::vector<Record>> callback;
    TimePoint submission_time;
    std::int64_t submitted_at_us = 0;
    bool has_client_key = false;         // Only then can another submission have the same job.
    std::vector<Record> stored_results;  // One per submission, or null.
    std::vector<Proposal> proposals;     // One per submission.
  };

  // Shortens the batch to fit `max_result_bytes`, and proposes it.
  void select_submissions(const std::shared_ptr<Batch>& batch, std::size_t max_result_bytes,
                          std::vector<Record> stored_results);
  // Drops the stored results of jobs that a majority shows as quarantined, and proposes the batch.
  void verify_sources(const std::shared_ptr<Batch>& batch);
  void propose_batch(const std::shared_ptr<Batch>& batch, const std::vector<ProcessId>& drivers);
  // Each of `selected_records` is the same element of `new_records`, or an earlier record.
  void commit_batch(Batch& batch, const std::vector<Record>& new_records,
                    const std::vector<Record>& selected_records);
  // Writes the unfinished ones of these jobs until a majority has them.
  void retry_commit(const std::set<JobId>& ids);
  [[nodiscard]] Record create_record(const Batch& batch, std::size_t index, const JobId& id,
                                     const ProcessId& driver) const;

  RecordContext context_;
  Replicator& replicator_;
  Assignments& assignments_;
  Scheduler& scheduler_;
  Claims claims_;
  // The jobs that count toward the queue limits while they wait for their claims.
  std::size_t claiming_job_count_ = 0;
  std::size_t claiming_byte_count_ = 0;
};

// The error of an operation that no majority has answered.
ServiceError create_unavailable_error(const RecordContext& context);

}  // namespace neroli
