#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "cluster/scheduler.h"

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
        scheduler_(scheduler) {}

  // Passes one record per submission. The callback never runs inside the call.
  void admit_jobs(std::vector<JobSubmission> submissions,
                  ServiceCallback<std::vector<Record>> callback);

 private:
  struct Batch {
    std::vector<JobSubmission> submissions;
    ServiceCallback<std::vector<Record>> callback;
    TimePoint submission_time;
    std::int64_t submitted_at_us = 0;
    std::vector<Record> stored_results;  // One per submission, or null.
  };

  void commit_batch(const Batch& batch, const std::vector<ProcessId>& drivers);
  [[nodiscard]] Record create_record(const Batch& batch, std::size_t index, const JobId& id,
                                     const ProcessId& driver) const;

  RecordContext context_;
  Replicator& replicator_;
  Assignments& assignments_;
  Scheduler& scheduler_;
};

// The error of an operation that no majority has answered.
ServiceError create_unavailable_error(const RecordContext& context);

}  // namespace neroli
