#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/assignments.h"

namespace neroli {

// Selects one record for a job that is submitted to several nodes at once, before any of them
// starts a search: the first that reaches the coordinator. Without a coordinator's answer, a read
// finds a committed record, and only concurrent submissions can still differ.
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
  void read_from_majority(const std::shared_ptr<Operation>& operation);
  void answer_claim(const std::string& payload, const std::function<void(std::string)>& reply);

  RecordContext context_;
  const Membership& membership_;
  Replicator& replicator_;
  const Assignments& assignments_;
};

}  // namespace neroli
