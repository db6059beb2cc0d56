#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/external_holders.h"
#include "cluster/job_listing.h"
#include "jobs/search_service.h"
#include "runtime/configuration.h"

namespace neroli {

// Returns the tombstones of an ErasureRequest, without any malformed record.
std::vector<Record> decode_erasure_request(const std::string& payload);
// Removes the position files of deleted jobs, and passes the ErasureReply that completes `message`.
void answer_erasure_request(MemberService& members, wire::ErasureReply message,
                            std::function<void(std::string)> reply);

// Commits the tombstones of jobs, and asks every node and worker to confirm that its files have
// nothing else of them. spec/deletion.pml is the model.
class JobDeletion {
 public:
  JobDeletion(RecordContext context, Replicator& replicator, const JobListing& listing,
              ExternalHolders& holders, MemberService& members);

  // See JobAccess::delete_jobs.
  void delete_jobs(std::vector<JobId> ids, std::size_t max_bytes,
                   ServiceCallback<Deletion> callback);

  // True from the start of a catch-up until the position files of deleted jobs are removed.
  [[nodiscard]] bool may_have_deleted_files() const { return may_have_deleted_files_; }
  void handle_readiness_change();

 private:
  struct Operation {
    std::vector<JobId> ids;
    std::size_t max_bytes = 0;
    ServiceCallback<Deletion> callback;
    std::vector<bool> is_deleted{};  // For a prefix of `ids`.
    std::set<JobId> deleted_ids{};
    std::vector<std::int64_t> submission_times_us{};  // Of deleted_ids.
    wire::ErasureRequest request{};
    ConfigurationPointer configuration{};          // At the start of the confirmation.
    std::set<NodeId> unconfirmed_ids{};            // Of nodes and workers.
    std::vector<AbsentMachine> absent_machines{};  // Outside the roster of unconfirmed_ids.
    std::optional<TimePoint> retry_deadline{};     // From the end of the first round.
  };
  using OperationPointer = std::shared_ptr<Operation>;

  void commit_next_tombstones(const OperationPointer& operation);
  void start_confirmation(const OperationPointer& operation);
  void gather_confirmations(const OperationPointer& operation, std::vector<NodeId> target_ids);
  void count_confirmations(const OperationPointer& operation, const GatherReplies& replies);
  void finish_deletion(Operation& operation) const;
  void remove_deleted_files();
  [[nodiscard]] bool is_job_deleted(const std::string& job_id) const;

  RecordContext context_;
  Replicator& replicator_;
  const JobListing& listing_;
  ExternalHolders& holders_;
  MemberService& members_;
  bool may_have_deleted_files_ = true;
  bool is_removing_files_ = false;
  std::uint64_t catch_up_count_ = 0;
};

}  // namespace neroli
