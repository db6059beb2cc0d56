#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/scheduling/assignments.h"
#include "cluster/scheduling/claims.h"

namespace neroli {

// Adds the records of a backup to the cluster. A claim chooses each new record, and each result of
// an existing job, before any node stores it. So what an import has left on a minority cannot
// contradict what the cluster shows later.
class JobImport {
 public:
  JobImport(RecordContext context, Replicator& replicator, Assignments& assignments, Claims& claims)
      : context_(context), replicator_(replicator), assignments_(assignments), claims_(claims) {}

  // See JobService::import_records.
  void import_records(std::vector<Record> records, ServiceCallback<std::size_t> callback);

 private:
  using RecordsById = std::map<JobId, Record>;
  struct Operation {
    std::vector<Record> records;
    ServiceCallback<std::size_t> callback;
    TimePoint check_deadline;
    RecordsById stored_records{};   // The committed ones that this operation has seen.
    std::set<JobId> written_ids{};  // Their committed records are the ones that it has planned.
    std::size_t write_count = 0;    // Of the passes that have ended.
    // The writes of one pass, with at most one per ID.
    std::vector<Record> first_records{};  // For the IDs that have no record.
    std::vector<Record> results{};        // For the jobs that have failed or are cancelled.
    std::vector<Record> other_records{};

    // Sets the writes from `stored_records`. Throws InputError.
    void plan_writes(bool follows_store_loss);
  };
  using OperationPointer = std::shared_ptr<Operation>;

  // These are the steps of a pass, in order. A pass ends with the plan of the next one, which is
  // empty unless the claim of another request has won.
  void read_stored_records(const OperationPointer& operation);
  void plan_pass(const OperationPointer& operation,
                 const std::optional<std::vector<Record>>& committed_records);
  void check_nodes(const OperationPointer& operation);
  void claim_results(const OperationPointer& operation);
  void claim_first_records(const OperationPointer& operation);
  void write_records(const OperationPointer& operation, std::vector<Record> chosen_records);

  void reject_for_node(const OperationPointer& operation, NodeId node);
  void reject_import(const OperationPointer& operation, std::string message);

  RecordContext context_;
  Replicator& replicator_;
  Assignments& assignments_;
  Claims& claims_;
  std::map<NodeId, TimePoint> refusal_times_;  // The latest refusal that each node has caused.
};

}  // namespace neroli
