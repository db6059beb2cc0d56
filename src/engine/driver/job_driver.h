#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "engine/balance/steal_detector.h"
#include "engine/balance/straggler_detector.h"
#include "engine/driver/exclusion_list.h"
#include "engine/driver/failure_policy.h"
#include "engine/driver/join_policy.h"
#include "engine/driver/member_drain.h"
#include "engine/driver/member_selector.h"
#include "engine/driver/recovery_plan.h"
#include "engine/driver/remote_time_monitor.h"
#include "engine/driver/return_monitor.h"
#include "engine/driver/round_cost_meter.h"
#include "engine/driver/search_time.h"
#include "engine/driver/share_tracker.h"
#include "engine/driver/snapshot_schedule.h"
#include "engine/driver/stall_detector.h"
#include "engine/driver/step_monitor.h"
#include "engine/driver/trace_query_runner.h"
#include "engine/member/search_node.h"
#include "jobs/search_service.h"

namespace neroli {

inline constexpr const char* kAdmissionReason =
    "other jobs are using the threads or the memory of its driver";

// The outcome of a job, the error of a failed one, its need for a larger node, or the rest of its
// analysis, which needs another JobDriver.
using JobEnd = std::variant<SearchOutcome, std::string, MemoryShortage, wire::AnalysisProgress>;

// Takes one job through as many attempts as it needs. It starts alone, invites the machines of its
// share when the frontier outgrows this one, requests snapshots, traces the solution, and after a
// failure plans the replay of what was lost.
class JobDriver : public AttemptObserver, public std::enable_shared_from_this<JobDriver> {
 public:
  using EndHandler = std::function<void(JobEnd)>;         // It may destroy the driver.
  using TotalsGetter = std::function<wire::JobTotals()>;  // Only their digest and their time.

  // With `analysis`, the driver runs its first removal, and `request` is for that puzzle.
  JobDriver(SearchNode& node, SearchHost& host, ExclusionList& exclusions, SearchRequest request,
            std::optional<wire::AnalysisProgress> analysis, TotalsGetter get_job_totals,
            EndHandler handle_end);

  void start_job();
  // No callback has an effect afterwards.
  void stop_job();
  [[nodiscard]] SearchProgress get_progress() const;
  // Returns true if the search has run on a share of machines, or has other members.
  [[nodiscard]] bool has_used_share() const {
    return state_.members_size() > 1 || state_.share_size() > 0;
  }

  // Continues the search on its share, within seconds and without losing work.
  void request_handover();

  // Returns true while `node_id`, which has been stopping for `stop_duration`, has work to hand
  // over.
  bool handle_leave(NodeId node_id, Duration stop_duration);
  [[nodiscard]] bool has_running_attempt() const { return attempt_ && attempt_->stall_detector; }

 private:
  // Everything that ends with an attempt. Callbacks hold it weakly.
  struct Attempt {
    SnapshotSchedule snapshot_schedule;
    MemberDrain drain;
    std::uint64_t id = 0;
    std::shared_ptr<AttemptMember> member;
    std::shared_ptr<TraceQueryRunner> tracer;
    std::unique_ptr<TaskStopper> removal_stopper;
    std::shared_ptr<MemberSelector> selector;
    std::shared_ptr<StallDetector> stall_detector;  // While its members run.
    std::shared_ptr<StepMonitor> step_monitor;
    std::shared_ptr<ReturnMonitor> return_monitor;           // While it replays steps.
    std::shared_ptr<RemoteTimeMonitor> remote_time_monitor;  // Only under a time limit.
    std::set<NodeId> retired_ids;                            // Until their release.
    bool is_releasing = false;  // A query about removed members is in flight.
    wire::RoundSummary directives;
    StragglerDetector straggler_detector;
    StealDetector steal_detector;
    std::size_t holder_count = 1;  // The members in later slots hold no trace entry.
    // Until both this round and this time, members that a narrower step has left out can still be
    // in their last round. The rounds of the others do not wait for them.
    std::uint64_t narrowing_end_round = 0;
    TimePoint narrowing_end_time = TimePoint::min();
    bool omits_outputs = false;
    bool is_replaying = false;
    bool is_driver_irreplaceable = false;    // It is leaving, but so are all other nodes.
    std::uint64_t run_bytes_per_member = 0;  // In the last round.
    bool is_driver_idle = false;             // Its disk is full, and no node can replace it.
    bool may_need_draining_nodes = false;    // Until all members have ended the replay.
    std::function<void()> continue_on_share;
    std::unique_ptr<Timer> pause_notification_timer;
    std::size_t roster_size = 1;
    bool has_failed = false;
    bool has_replayed_steps = false;        // Its replay does more than move snapshots.
    std::vector<NodeId> replay_member_ids;  // With the draining nodes.
    std::vector<NodeId> draining_node_ids;
    std::unique_ptr<Timer> interruption_timer;
    std::unique_ptr<Timer> release_timer;
    std::unique_ptr<Timer> storage_retry_timer;
    // Since when a stopping member has waited for its replay, or for the progress of its round.
    std::optional<TimePoint> leave_time;
    std::set<BootId> evacuating_boot_ids;
  };

  wire::RoundSummary take_directives() override;
  bool handle_round_end(const wire::SearchState& state, const wire::RoundSummary& summary,
                        Duration elapsed) override;
  void handle_failure(const wire::Failure& failure) override;

  // Returns `callback`, made inert once the current attempt has ended.
  template <typename Callback>
  auto bind_to_attempt(Callback callback);

  // Reports the progress of `state`, a logged one, while this driver has none of its own.
  void adopt_progress(const wire::SearchState& state);
  void begin_attempt(bool is_recovery);
  void end_attempt();
  void plan_resumption(MemberSelection selection);
  [[nodiscard]] RecoverySituation describe_situation(const RecoveryInput& input);
  // Performs any decision but kRun.
  void apply_decision(RecoveryDecision decision, const RecoverySituation& situation);
  // Gives the nodes whose disks were full ranges again, by a later handover.
  void schedule_storage_retry();
  // Returns true if the replies change the terms of the invitation, which must then be repeated.
  bool update_invitation_terms(const RecoveryInput& input);
  // Makes the members interrupt their step after `delay`.
  void schedule_interruption(Duration delay);
  void interrupt_members(const GatherReplies& replies, std::vector<NodeId> member_ids);
  [[nodiscard]] wire::SearchCall create_activity_query() const;
  // Returns false if `node_id` needs a handover instead, which the caller must request.
  bool drain_member(NodeId node_id, bool is_straggler);
  void update_drain(Duration elapsed);
  // Runs `completion` with true if none of `member_ids` needs the leaving nodes of `query`.
  void query_release(const wire::QueryActivity& query, std::vector<NodeId> member_ids,
                     const std::function<void(bool)>& completion);
  // Returns true while `node_id`, which is no member, must keep its log available.
  bool awaits_checkpoint(NodeId node_id, Duration stop_duration);
  [[nodiscard]] bool is_tracing() const { return attempt_->tracer && solution_keys_.empty(); }
  void release_removed_members();
  void release_draining_nodes();
  // Ends the attempt, without counting a recovery, if a stopping member has waited for too long.
  void enforce_handover_timeout();
  // Returns true if invitations have lacked a majority for so long that no successor is expected.
  bool update_minority_time(bool has_quorum);
  // Ends the attempt at once if this node is between two rounds, and has all ranges.
  bool suspend_alone();
  // Begins the next attempt once all members have ended their rounds, or after silence_timeout.
  void end_suspended_attempt();
  void wait_for_round_ends();
  void save_search();
  // Ends the attempt, and frees all memory of the search but its runs, which can spill.
  void release_attempt();
  // Does that to a search that waits for a share, if it can be suspended.
  bool park_search();
  void unpark_search();
  // Tells the AdmissionQueue that a large search needs no thread of its own.
  void update_claim();
  void resume_search(RecoveryPlan plan, std::shared_ptr<RecoveryInput> input);
  void start_return_monitor(const RecoveryPlan& plan, std::shared_ptr<RecoveryInput> input);
  // Only an idle driver uses `members`.
  void start_at_depth_zero(std::uint64_t epoch, std::span<const wire::MemberId> members = {});
  void start_replay(const wire::Join& join);
  void send_join(const wire::SearchCall& call, std::vector<NodeId> node_ids, bool is_retry);
  void record_round(const wire::SearchState& state, const wire::RoundSummary& summary,
                    Duration elapsed);
  void start_monitors();
  void update_demand();
  void handle_share(MachineShare share);
  void release_share();
  void wait_for_share(std::function<void()> action);
  void schedule_pause_notification(Duration delay);
  void update_memory_requirements();
  void report_idle_storage(wire::RoundSummary& directives) const;
  void invite_first_members();
  void invite_missing_nodes();
  // The nodes whose log entries an attempt can read, and those of them that it may give work.
  [[nodiscard]] std::vector<NodeId> list_reachable_nodes() const;
  [[nodiscard]] std::vector<NodeId> list_usable_nodes() const;
  // Returns the usable nodes without the new workers that would not repay their cost.
  std::vector<NodeId> select_machines();
  void retire_stragglers(const wire::RoundSummary& summary, Duration elapsed);
  // With `interrupts_step`, the members leave by a handover.
  void retire_members(const std::vector<NodeId>& node_ids, bool interrupts_step);
  void retire_member(NodeId node_id, bool interrupts_step);
  void handle_representation_error(const RepresentationError& error);
  void restart_search();
  void start_trace();
  void request_driver_change();
  void recover_from_failure(const wire::Failure& failure);
  void wait_for_stable_nodes(std::size_t live_count, TimePoint deadline);
  void restart_attempt(const std::string& reason);
  void schedule_recovery(Duration delay);
  void complete_if_ready();
  void begin_removals(SearchOutcome outcome);
  void complete_removal();
  [[nodiscard]] wire::JobTotals describe_totals() const;
  // At intervals, brings the counters that the members log up to the totals. A sole member also
  // saves the totals, and sends them to a few nodes.
  void publish_totals();
  // Returns the merge of all nodes' totals, or std::nullopt if they describe a later removal, for
  // which this driver has then ended.
  std::optional<wire::JobTotals> adopt_totals(const InviteReplies& replies);
  void fail_job(std::string error);
  void end_job(JobEnd outcome);

  SearchNode& node_;
  Environment& environment_;
  const SearchTuning& tuning_;
  SearchHost& host_;
  ExclusionList& exclusions_;
  SearchRequest request_;
  std::optional<wire::AnalysisProgress> analysis_;
  RepresentationKind representation_ = request_.options.representation;  // Of the next attempt.
  bool retains_every_depth_ = request_.options.analyze;                  // The same.
  TotalsGetter get_job_totals_;
  EndHandler handle_end_;
  std::uint64_t claimed_bytes_ = request_.claim->get_demand().memory_bytes;

  std::shared_ptr<Attempt> attempt_;
  wire::SearchState state_;  // At the end of the last round.
  // Reported after a change of driver or a restart at depth 0, until `state_` has a complete depth.
  SearchProgress progress_before_restart_;
  std::vector<KeyWord> solution_keys_;
  std::optional<stored::OptimalSolutions> optimal_solutions_;  // With those, in an analysis.
  std::vector<DepthTiming> timeline_;
  std::uint32_t width_ = 1;
  SearchTime search_time_{*environment_.clock};
  TimePoint next_totals_time_ = environment_.clock->get_time() + tuning_.min_checkpoint_interval;
  ShareTracker share_{tuning_};
  JoinPolicy join_policy_{tuning_};
  RoundCostMeter round_cost_meter_{tuning_};
  std::string waiting_reason_;
  FailurePolicy failure_policy_;
  bool is_waiting_for_storage_ = false;
  bool has_invited_ = false;
  double replayed_share_ = 0;               // Of the last replay, until it has ended.
  bool discards_search_ = false;            // Until the search has started again.
  bool excludes_unreadable_disks_ = false;  // In the next attempt only.
  bool is_waiting_for_tables_ = false;
  std::uint64_t max_node_capacity_bytes_ = 0;  // Only known to a driver that succeeds another.
  std::set<NodeId> leaving_ids_;               // Since the last replay.
  std::set<BootId> evacuated_boot_ids_;        // Stopping processes that no attempt needs any more.
  bool is_every_node_leaving_ = false;
  bool must_park_search_ = false;  // The AdmissionQueue needs its memory.
  bool is_parked_ = false;
  bool must_save_search_ = false;  // This node stops, and has the only snapshot in its memory.
  std::optional<TimePoint> outage_start_time_;  // The first invitation since members last started.
  TimePoint recovery_time_ = TimePoint::min();  // When they last did.
  std::optional<TimePoint> memory_wait_start_time_;
  std::optional<TimePoint>
      minority_start_time_;        // Since when no majority has answered invitations.
  std::uint64_t known_epoch_ = 0;  // Of the last round.
  std::unique_ptr<Timer> timer_;
};

template <typename Callback>
auto JobDriver::bind_to_attempt(Callback callback) {
  return [weak_self = weak_from_this(), weak_attempt = std::weak_ptr(attempt_),
          callback = std::move(callback)](auto&&... arguments) {
    const std::shared_ptr<JobDriver> self = weak_self.lock();
    const std::shared_ptr<Attempt> attempt = weak_attempt.lock();
    if (self && attempt && attempt == self->attempt_ && !attempt->has_failed) {
      callback(std::forward<decltype(arguments)>(arguments)...);
    }
  };
}

}  // namespace neroli
