#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/replication/replicator.h"
#include "cluster/scheduling/share_policy.h"
#include "jobs/holder_record.h"

namespace neroli {

// A removed node or an unlisted worker, and the jobs whose content it may hold.
struct AbsentMachine {
  NodeId id = 0;
  bool is_worker = false;
  SubmissionRange jobs;
};

// Keeps the holder record. The coordinator commits a job to a worker's entry before it sends the
// job a share with that worker, and removes it once the worker has no file of it. Only the operator
// can clear the entry of an absent machine. spec/external_holders.pml is the model.
class ExternalHolders {
 public:
  using MachinesCallback = std::function<void(std::optional<std::vector<AbsentMachine>>)>;

  ExternalHolders(RecordContext context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  // Takes each holder record that the replica receives or loads.
  void observe_record(const Record& record);
  // Is the ShareServer::AllocationHandler. Removes the claims whose grants are not committed.
  void handle_allocation(std::vector<ShareClaim*>& claims, std::function<void()> reallocate);
  void handle_view_update();

  // Reads the record from a majority, and passes the machines outside the roster of the call.
  // The callback never runs inside the call.
  void list_absent_machines(const MachinesCallback& callback);
  // Stores on a majority that the absent machines hold nothing.
  void forget_absent_machines(const ServiceCallback<std::monostate>& callback);

 private:
  using Workers = std::map<std::string, HolderList::WorkerEntry>;
  using Edit = std::function<void(HolderList&)>;

  [[nodiscard]] bool is_grant_committed(const std::string& key, const SubmissionRange& jobs) const;
  void update_record();
  // Asks the workers whose entries have more than their grants for their files.
  void poll_workers();
  void apply_poll_reply(const Worker& worker, const wire::ErasureReply& reply);
  void save_changes();
  void add_removed_nodes(HolderList& holders) const;
  // Applies `edit` to the committed list, until the result is committed or no majority answers.
  // With `fences_predecessor`, the result outranks the one write that an earlier coordinator can
  // have left on a minority.
  void edit_record(const Edit& edit, bool fences_predecessor, const SyncCallback& callback);

  RecordContext context_;
  Replicator& replicator_;
  RecordVersion known_version_;
  HolderList known_holders_;  // Of that version, which need not be committed.
  // Only a coordinator fills these maps. Each has at most the workers that were listed in its
  // period.
  Workers grants_;             // Of the last allocation.
  Workers unsaved_grants_;     // Of all allocations since the last edit of the record began.
  Workers grants_since_poll_;  // Of all allocations since the last poll began, and the one before.
  Workers polled_files_;  // The jobs of the files in that poll's replies, until they are saved.
  // The entries of this coordinator's last commit, except those that it is narrowing.
  std::optional<Workers> committed_workers_;
  std::function<void()> reallocate_;  // Set while a share waits for a commit.
  bool is_saving_ = false;
  bool is_polling_ = false;
  TimePoint next_poll_time_ = TimePoint::min();
};

}  // namespace neroli
