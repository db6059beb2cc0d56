#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/scheduling/claim_promises.h"

namespace neroli {

// Chooses the first record of a job that is submitted or imported more than once, by single-decree
// Paxos whose accepted value is the job's claim record. No node stores the job or searches it
// before that, so all records of a job descend from the chosen one, and differ from it neither in
// their submission nor by an end that a losing request has brought. spec/claims.pml is the model.
class Claims {
 public:
  Claims(RecordContext context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  // Passes each of `records`, whose IDs are distinct, if it is chosen. Otherwise it passes the
  // job's record in its place; or if none appears, the chosen one, with this process as the next
  // driver. Passes std::nullopt if no majority answers. The callback may run inside the call.
  void claim_records(std::vector<Record> records, RecordsCallback callback);
  // The choice of each configuration uses the same promises.
  ClaimPromises& get_promises() { return promises_; }
  void handle_readiness_change() { promises_.handle_readiness_change(); }

 private:
  struct Operation {
    std::vector<Record> records;
    RecordsCallback callback;
    // Of each job for which no read has found a record: the one in the last claim record that was
    // read, or else its element of `records`.
    std::map<JobId, Record> claimed_records{};
    std::map<JobId, Record> found_records{};  // Of the other jobs.
    bool are_records_chosen = false;
    TimePoint start_time{};
    std::uint64_t random_id = 0;  // Of the last ballot.
    TimePoint ballot_end_time{};
    bool has_written_claims = false;
    Duration read_duration{};  // Of the last read after a lost ballot, up to a limit.
    Duration backoff{};        // Between reads.

    [[nodiscard]] std::vector<JobId> list_claimed_ids() const;
    // Returns true if the job of `record` is claimed with the record of another request.
    [[nodiscard]] bool has_foreign_claim(const Record& record) const;
    [[nodiscard]] bool has_any_foreign_claim() const;
    // Applies a committed job record or claim record.
    void apply_record(const Record& record);
  };
  using OperationPointer = std::shared_ptr<Operation>;

  void run_ballot(const OperationPointer& operation);
  void write_claims(const OperationPointer& operation, ClaimPromises::Ballot ballot);
  // Reads the claimed jobs from a majority, and with `check` also writes its ballot's claim
  // records. Then calls `continue_claim`, unless no claimed job remains or no majority has
  // answered.
  void commit_claims(const OperationPointer& operation, const std::shared_ptr<PromiseCheck>& check,
                     const std::function<void()>& continue_claim);
  [[nodiscard]] bool is_ballot_due(const Operation& operation) const;
  void finish_ballot(const OperationPointer& operation, bool are_records_chosen);
  void finish_or_retry(const OperationPointer& operation);

  RecordContext context_;
  Replicator& replicator_;
  ClaimPromises promises_{context_, replicator_};
};

}  // namespace neroli
