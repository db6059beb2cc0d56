#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/scheduling/assignments.h"

namespace neroli {

// Selects one record for a job that is submitted to several nodes at once, before any of them
// starts a search: the first that reaches the coordinator. Without a coordinator's answer, a read
// finds a committed record, and only concurrent submissions can still differ.
//
// A coordinator that is cut off answers until it steps down. In a full mesh, the read therefore
// also precedes the claim, so that a cut-off node stores no second record of a job. On a grid, that
// round would add half to a small job's traffic and latency (journal/job-records.md).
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
  };

  void send_claim(const std::shared_ptr<Operation>& operation, std::size_t first_index);
  void finish_without_coordinator(const std::shared_ptr<Operation>& operation);
  // Replaces the records of committed jobs and runs `continuation`, or fails the operation.
  void read_from_majority(const std::shared_ptr<Operation>& operation,
                          std::function<void()> continuation);
  void answer_claim(const std::string& payload, const std::function<void(std::string)>& reply);

  RecordContext context_;
  const Membership& membership_;
  Replicator& replicator_;
  const Assignments& assignments_;
};

}  // namespace neroli
