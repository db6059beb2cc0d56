#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/scheduling/scheduler.h"

namespace neroli {

// Collects what clients see of a job: its record, its solution record and its driver's progress.
class JobReader {
 public:
  // A driver that does not answer yields only a waiting_reason.
  using ProgressByJobId = std::map<std::string, SearchProgress>;

  JobReader(RecordContext context, Replicator& replicator, Scheduler& scheduler)
      : context_(context), replicator_(replicator), scheduler_(scheduler) {}

  // Passes one record or null per ID, followed by the solution records, in one read of a majority.
  // `needs_round` is that of each Proposal.
  void read_records(const std::vector<JobId>& ids, bool needs_round,
                    const RecordsCallback& callback);

  // Passes `records`, after it has quarantined on a majority those that repeat the result of a
  // quarantined job, and replaced the jobs that were deleted between the read of their record and
  // that of their solution record. The callback may run inside the call.
  void reconcile_records(std::vector<Record> records, const RecordsCallback& callback);

  // Passes the progress of those of `jobs` that have started and not ended. In these three methods,
  // the callback may run inside the call.
  void gather_progress(const std::vector<Job>& jobs,
                       const std::function<void(const ProgressByJobId&)>& callback);
  // The same, but asks `node_ids` for their snapshots of the jobs whose drivers report no depth.
  void gather_last_progress(const std::vector<Job>& jobs, std::vector<NodeId> node_ids,
                            const std::function<void(const ProgressByJobId&)>& callback);
  // Turns the queued ones of `jobs` into running ones, as their drivers report.
  void add_progress(std::vector<Job> jobs, std::function<void(std::vector<Job>)> callback);
  // Does the same as far as this node drives them.
  void add_local_progress(std::vector<Job>& jobs) const;

 private:
  [[nodiscard]] ProgressByJobId get_local_progress(const std::vector<Job>& jobs) const;

  RecordContext context_;
  Replicator& replicator_;
  Scheduler& scheduler_;
};

}  // namespace neroli
