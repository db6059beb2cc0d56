#pragma once

#include <map>

#include "cluster/scheduling/assignments.h"
#include "cluster/scheduling/claims.h"

namespace neroli {

// Finishes the claims whose requests have ended before they wrote their jobs. Such a claim record
// holds a puzzle and its name, which no client could otherwise find or delete.
class AbandonedClaims {
 public:
  AbandonedClaims(RecordContext context, Replicator& replicator, const Assignments& assignments,
                  Claims& claims)
      : context_(context), replicator_(replicator), assignments_(assignments), claims_(claims) {}

  // Takes every record that the replica receives or loads.
  void observe_record(const StoredRecord& record);

 private:
  void schedule_check();
  void check_claims();
  void commit_claimed_jobs(const std::vector<Record>& claims);

  RecordContext context_;
  Replicator& replicator_;
  const Assignments& assignments_;
  Claims& claims_;
  // Of the last claim record of each ID, until the ID has another record or a check finds no job in
  // it. So there is at most one entry per entry of the replica's index or its write queue.
  std::map<JobId, TimePoint> arrival_times_;
  bool is_checking_ = false;  // From schedule_check to the end of that check.
};

}  // namespace neroli
