#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/scheduling/assignments.h"
#include "cluster/scheduling/time_consensus.h"

namespace neroli {

// Selects one record for a job that is submitted to several nodes at once, before any of them
// starts a search. In a full mesh, a majority chooses its submission time. On a grid, where those
// rounds would more than double a small job's traffic and latency, the first record that reaches
// the coordinator is selected, and a majority chooses only if the coordinator does not answer.
class Claims {
 public:
  Claims(RecordContext context, const Membership& membership, Replicator& replicator,
         const Assignments& assignments);

  // Passes each of `records`, whose IDs are distinct, or the earlier record of its job in its
  // place. Passes std::nullopt if no majority answers. The callback may run inside the call.
  void claim_records(std::vector<Record> records, RecordsCallback callback);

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

  void send_claim(const std::shared_ptr<Operation>& operation, std::size_t first_index);
  void claim_by_majority(const std::shared_ptr<Operation>& operation);
  // Replaces the records of committed jobs, and then runs a ballot for the undecided ones.
  void read_from_majority(const std::shared_ptr<Operation>& operation);
  void run_ballot(const std::shared_ptr<Operation>& operation);
  void retry_claim(const std::shared_ptr<Operation>& operation);
  void answer_claim(const std::string& payload, const std::function<void(std::string)>& reply);

  RecordContext context_;
  const Membership& membership_;
  Replicator& replicator_;
  const Assignments& assignments_;
  TimeConsensus consensus_{context_};
};

}  // namespace neroli
