#pragma once

#include <compare>
#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/replication/replicator.h"

namespace neroli {

// One run of a node's process.
struct ProcessId {
  NodeId node_id = 0;
  BootId boot_id = 0;
  auto operator<=>(const ProcessId&) const = default;
};

// Returns the next generation of a submitted `record`, which names `driver`, or a failed record if
// there is no next generation.
Record change_driver(const StoredRecord& record, const ProcessId& driver);

// Returns the memory that an unfinished job takes on each node.
std::size_t estimate_queued_bytes(const StoredRecord& record);

// The unfinished jobs of the whole cluster, each with the driver that its record names. On the
// coordinator, it gives the jobs of a driver that is gone to other nodes.
class Assignments {
 public:
  struct Assignment {
    Record record;
    ProcessId driver;
  };

  Assignments(RecordContext context, Membership& membership, Replicator& replicator)
      : context_(context), membership_(membership), replicator_(replicator) {}

  // Applies a record, synced or not, unless a higher one is known.
  void observe_record(const Record& record);
  // Returns nullptr unless the job is unfinished.
  [[nodiscard]] const Assignment* find_assignment(const JobId& id) const;
  [[nodiscard]] std::size_t get_job_count() const { return assignments_.size(); }
  // Returns the sum of estimate_queued_bytes over the jobs.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Submissions are refused beyond this get_byte_count().
  [[nodiscard]] std::size_t get_max_byte_count() const;
  // True if the index of all records fills the smallest node's memory, so no job can be added.
  [[nodiscard]] bool is_index_full() const { return get_spare_byte_count() == 0; }
  // Returns an error if a node could not hold the `records` of imported jobs. Unlike a submission,
  // an import is limited by nothing else.
  [[nodiscard]] std::optional<ServiceError> check_import(const std::vector<Record>& records) const;
  // `jobs` names those that fill the memory.
  [[nodiscard]] ServiceError create_memory_error(std::string_view jobs) const;

  // Passes the drivers for `job_count` new jobs: this node, and some of its grid neighbors if the
  // jobs are many or this node cannot store records. The callback may run inside the call.
  void choose_drivers(std::size_t job_count, std::function<void(std::vector<ProcessId>)> callback);
  // Passes imported `records` of new jobs, with the unfinished ones in generation 0 and with
  // drivers from choose_drivers. The callback may run inside the call.
  void assign_first_drivers(std::vector<Record> records,
                            const std::function<void(std::vector<Record>)>& callback);

  // True if this node is the coordinator or, while that is not ready, the first ready node.
  [[nodiscard]] bool is_responsible_for_orphans() const;
  // Does nothing unless is_responsible_for_orphans(), or in the first second of a substitution.
  void reassign_orphaned_jobs();
  // While this node cannot store records, asks a ready node which of its jobs have ended or have
  // another driver.
  void refresh_driven_jobs();

 private:
  // Returns what the index leaves of the smallest node's memory for unfinished jobs.
  [[nodiscard]] std::size_t get_spare_byte_count() const;
  void reassign_jobs(std::vector<JobId> ids);

  RecordContext context_;
  Membership& membership_;
  Replicator& replicator_;
  std::map<JobId, Assignment> assignments_;
  std::map<ProcessId, std::set<JobId>> jobs_by_driver_;
  std::size_t byte_count_ = 0;
  MemoryReservation memory_ = context_.environment.memory_accountant.charge_bytes(0);
  std::size_t next_neighbor_index_ = 0;  // Successive batches go to different neighbors.
  // Since when this node is responsible for orphans in place of the coordinator.
  TimePoint substitution_time_ = TimePoint::max();
  bool is_reassigning_ = false;
  bool is_refreshing_ = false;
};

}  // namespace neroli
