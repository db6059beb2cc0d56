#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/scheduling/assignments.h"

#include "cluster/scheduling/driver_handover.h"
#include "cluster/scheduling/share_client.h"
#include "cluster/scheduling/share_server.h"
#include "jobs/job_service.h"
#include "jobs/record_validation.h"
#include "jobs/search_service.h"

namespace neroli {

// Runs the searches of the jobs whose records name this process as their driver, as its
// AdmissionQueue grants them, and commits those of their outcomes that `validator` accepts.
class Scheduler final : public SearchHost {
 public:
  Scheduler(RecordContext context, Membership& membership, Replicator& replicator,
            Assignments& assignments, const SearchServiceFactory& create_search,
            RecordValidator validator, ShareServer::AllocationHandler on_allocation);

  // Starts or stops the job's search as its highest known record demands. `submission_time` is set
  // on the node that accepts the job, unless the job has the record of another submission.
  void observe_record(const Record& record, std::optional<TimePoint> submission_time);
  void handle_view_update();

  // From the end of a search until its outcome is merged, returns what it has last returned.
  [[nodiscard]] std::optional<SearchProgress> get_progress(const std::string& job_id);

  MemberService& get_members() { return *search_; }

  std::vector<NodeId> list_live_nodes() override;
  bool is_node_ready(NodeId node_id) override;
  void request_share(const std::string& job_id, ShareDemand demand, ShareHandler on_share) override;
  void release_share(const std::string& job_id) override;
  AdmissionQueue& get_admission_queue() override { return *admission_; }
  std::vector<NodeCondition> list_node_conditions() override;
  void hand_over_job(const std::string& job_id, std::vector<NodeId> successor_ids) override;
  void replace_driver(const std::string& job_id, NodeId driver_id,
                      std::uint64_t attempt_id) override;
  bool is_job_ended(const std::string& job_id) override;
  bool is_job_deleted(const std::string& job_id) override;
  std::optional<DriverState> get_driver_state(const std::string& job_id) override;
  std::optional<NodeId> find_driver_id(const std::string& job_id) override;
  void report_solution(const std::string& job_id, std::vector<Move> solution) override;
  void complete_search(const std::string& job_id, SearchOutcome outcome) override;
  void fail_search(const std::string& job_id, std::string error,
                   const SearchProgress& progress) override;
  void report_oversized_job(const std::string& job_id, MemoryShortage shortage,
                            SearchProgress progress) override;

 private:
  struct Shortage {
    MemoryShortage demand;
    TimePoint start_time;
    std::array<MemoryReservation, 2> memory = {};  // In oversized_budget_, and on the node.
  };
  struct DrivenJob {
    Record record;
    JobRank rank;
    std::optional<TimePoint> submission_time;
    DriverState state = DriverState::kQueued;
    std::shared_ptr<AdmissionClaim> claim{};         // Until the search has ended.
    std::shared_ptr<AdmissionClaim> second_claim{};  // A queued job can also start in this phase.
    std::unique_ptr<Shortage> shortage{};            // In kOversized.
    std::optional<NodeId> lost_driver_id{};
    bool shares_write = false;      // The outcome can be stored before `record` is committed.
    bool has_had_machines = false;  // In a share.
    bool is_committed = false;      // Of `record`.
    Record pending_outcome{};       // Waits for `is_committed`.
    std::shared_ptr<const stored::Result> solution{};  // From encode_proven_solution.
    std::unique_ptr<Timer> hold_timer{};               // In kQueued, until the job waits again.
    std::unique_ptr<Timer> solution_timer{};           // Until the commit of `solution` starts.
    std::unique_ptr<Timer> driver_change_timer{};      // From the end of the search.
  };

  void handle_request(NodeId origin, const std::string& payload,
                      const std::function<void(std::string)>& reply);
  [[nodiscard]] bool accepts_import(const wire::ImportCheck& check) const;
  void take_over_job(const Record& record, std::optional<NodeId> lost_driver_id,
                     bool awaits_invitation);
  // Returns true if the job waits for its first machines. A job in kQueued then leaves the queue
  // for a limited time.
  bool hold_queued_job(const std::string& job_id);
  void correct_cancellation(const StoredRecord& record);
  // Returns nullptr unless the job is in `state`.
  DrivenJob* find_job(const std::string& job_id, DriverState state);
  // Releases what the job has held in its previous state.
  void set_state(DrivenJob& job, DriverState state);
  // Makes the job wait in `phase`, beside any other phase.
  void request_start(DrivenJob& job, JobPhase phase);
  void start_job(DrivenJob& job);
  void handle_admission_pass();
  void estimate_queued_job();
  // Asks for a planned handover from this node.
  void request_successor(const JobId& id, HandoverRequest handover);
  // Returns false if the job has failed.
  bool place_oversized_job(DrivenJob& job);
  void schedule_oversized_check();

  // Enters kCommitting, and returns the job's fields with its elapsed_seconds.
  stored::JobRecord finish_search(DrivenJob& job);
  void fail_job(DrivenJob& job, std::string error, const SearchProgress& progress);
  void publish_outcome(const Record& outcome);
  void schedule_driver_change(DrivenJob& job, Duration delay);
  void request_driver_change_for_waiting_jobs();
  void store_outcome(const Record& outcome);
  void commit_solution(DrivenJob& job, const std::function<void()>& on_committed = nullptr);
  void commit_submission(const Record& record);
  void commit_outcome(const Record& outcome);
  void commit_failure(const Record& failure, Duration max_delay);
  void commit_record(const Record& record, Duration max_delay,
                     const std::function<void()>& on_committed = nullptr);

  RecordContext context_;
  Membership& membership_;
  Replicator& replicator_;
  Assignments& assignments_;
  RecordValidator validator_;
  ShareClient share_client_;
  ShareServer share_server_;
  DriverHandover handover_;
  std::shared_ptr<AdmissionQueue> admission_ =
      std::make_shared<AdmissionQueue>(context_.environment, [this] { handle_admission_pass(); });
  std::map<JobId, DrivenJob> jobs_;
  std::multiset<JobId> uncommitted_ids_;  // Of the records that this process is still writing.
  std::set<std::pair<std::int64_t, JobId>> unestimated_jobs_;  // In kQueued, by submitted_at_us.
  std::set<JobId> running_ids_;                                // The jobs in kRunning.
  // For the outcomes and histograms of the jobs in kOversized.
  MemoryAccountant oversized_budget_{context_.environment.memory_accountant.get_capacity_bytes() /
                                     16};
  std::unique_ptr<Timer> oversized_timer_;
  std::map<JobId, SearchProgress> reported_progress_;  // The last of get_progress, for `jobs_`.
  bool has_backlog_ = false;  // From a long queue until only large jobs remain.
  bool is_estimating_ = false;
  TimePoint next_estimate_time_ = TimePoint::min();
  std::unique_ptr<Timer> estimate_timer_;
  std::unique_ptr<SearchService> search_;
};

}  // namespace neroli
