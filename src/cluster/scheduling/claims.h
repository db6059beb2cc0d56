#pragma once

#include <memory>
#include <vector>

#include "cluster/replication/replicator.h"
#include "cluster/scheduling/time_consensus.h"

namespace neroli {

// Selects one record for a job that is submitted to several nodes at once, before any of them
// starts a search: a majority chooses its submission time.
class Claims {
 public:
  Claims(RecordContext context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  // Passes each of `records`, whose IDs are distinct, or the earlier record of its job in its
  // place. Passes std::nullopt if no majority answers. The callback may run inside the call.
  void claim_records(std::vector<Record> records, RecordsCallback callback);
  void handle_readiness_change() { consensus_.recover_votes(); }

 private:
  struct Operation {
    std::vector<Record> records;
    RecordsCallback callback;
    // Of the records that are neither selected nor replaced.
    TimeConsensus::TimesByJobId undecided_times{};
    TimeConsensus::TimesByJobId foreign_times{};  // Chosen for other submissions.
    TimePoint start_time{};
    Duration backoff{};

    // Skips null elements of `earlier_records`.
    void replace_records(const std::vector<Record>& earlier_records);
  };

  // Replaces the records of committed jobs, and then runs a ballot for the undecided ones.
  void read_from_majority(const std::shared_ptr<Operation>& operation);
  void run_ballot(const std::shared_ptr<Operation>& operation);
  void retry_claim(const std::shared_ptr<Operation>& operation);

  RecordContext context_;
  Replicator& replicator_;
  TimeConsensus consensus_{context_};
};

}  // namespace neroli
