#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "engine/exchange/attempt_links.h"
#include "engine/exchange/received_frames.h"
#include "engine/exchange/round_exchange.h"
#include "engine/log/copy_receiver.h"
#include "engine/member/round_log.h"
#include "engine/replay/replay_table.h"
#include "engine/replay/unit_history.h"
#include "engine/resources/processor_share.h"
#include "engine/resources/space_reclaimer.h"
#include "jobs/search_service.h"

namespace neroli {

// The driver's view of its own member, which takes part in every round.
class AttemptObserver {
 public:
  virtual ~AttemptObserver() = default;

  // Returns the fields of the next report that only the driver sets.
  virtual wire::RoundSummary take_directives() = 0;

  // `summary` is empty after single-task rounds and after a replay, whose other rounds are not
  // reported. Returns false to pause until AttemptMember::resume.
  virtual bool handle_round_end(const wire::SearchState& state, const wire::RoundSummary& summary,
                                Duration elapsed) = 0;

  virtual void handle_failure(const wire::Failure& failure) = 0;
};

// What a node keeps of one job across its attempts.
struct MemberJob {
  std::string job_id;
  std::shared_ptr<JobCounters> counters;
  std::shared_ptr<SearchLog> log;
  std::shared_ptr<CopySender> copy_sender;
  std::shared_ptr<CopyReceiver> copy_receiver;
  StepCache step_cache = {};
  BootId cache_driver_boot_id = 0;  // Of the last attempt that has begun a round.
  std::shared_ptr<PreparedPuzzle> prepared = nullptr;  // Its tables take seconds to build.
  UnitHistory units = {};
  Duration last_round_time{};
  // Of the last invitation, until its member starts. They keep their runs and files, and an attempt
  // whose driver hands the job over never ends on the invited nodes.
  std::uint64_t listing_attempt_id = 0;
  EntryList listed_entries = {};
  std::shared_ptr<TaskStopper> lookup_stopper = nullptr;  // Of the trace lookups in progress.

  void stop_lookups() {
    if (lookup_stopper) std::exchange(lookup_stopper, nullptr)->stop_tasks();
  }
};

// One node's part in one attempt. It is idle until it joins, runs rounds while its slot is below
// the grid's width, and is then idle again. Rounds need no coordinator: every member derives the
// next state and partition plan from the same merged reports. Any failure ends the attempt on all
// members.
class AttemptMember : public std::enable_shared_from_this<AttemptMember> {
 public:
  AttemptMember(Environment& environment, NodeResources node, MemberHost& host,
                SpaceReclaimer& reclaimer, std::shared_ptr<MemberJob> job, NodeId driver_id,
                wire::Invite invite);

  // Throws InputError if the invitation's puzzle is invalid.
  std::shared_ptr<const AttemptContext> get_context();

  [[nodiscard]] const wire::Invite& get_invite() const { return invite_; }
  void set_observer(AttemptObserver* observer) { observer_ = observer; }

  // Keeps the entries that the driver plans a replay with. A copy that arrives meanwhile can remove
  // them from the log.
  void set_listed_entries(EntryList entries);

  // Starts at depth 0 as the only member. `state` comes from create_initial_state.
  void start_search(wire::SearchState state);
  // Ignores a repeated `join`.
  void accept_join(wire::Join join);
  void resume();
  // Keeps a snapshot from which another attempt resumes as after a handover. Returns false unless
  // this member is between two rounds, and has all ranges. It must then run no further round.
  bool keep_suspended_snapshot();
  // Starts no further lookahead. Returns the last round that it has run a step ahead of, or 0.
  std::uint64_t stop_lookahead() {
    is_lookahead_stopped_ = true;
    return lookahead_round_;
  }
  // Ends the steps from `first_round` on without starting further tasks of them. The first step
  // that any member leaves unfinished suspends the attempt.
  void interrupt_steps(std::uint64_t first_round);
  // Makes the representations evictable until the next task. Has no effect while a task runs.
  void unpin_representations();

  // Stops the tasks and tells the other members. Only the first call has an effect.
  void fail_attempt(const wire::Failure& failure);
  // Fails the attempt and retires this node from its job, unless it is idle or the only member.
  void leave_starved_attempt();

  // Returns true if this member has background work or frames in transit, or is paused, or has
  // finished a task or received a round's frame within stall_timeout.
  [[nodiscard]] bool is_active() const;

  // Returns true if this member runs no ordinary round, but its peers can still await a frame or an
  // acknowledgement from it.
  [[nodiscard]] bool has_unfinished_exchange() const {
    return !table_ && (replay_ || links_.has_undelivered_frames() || links_.owes_acknowledgement());
  }

  // Returns true if this member may yet add log entries of `step`.
  [[nodiscard]] bool is_before_step_end(std::uint64_t step) const {
    return phase_ != Phase::kIdle && phase_ != Phase::kFailed && next_step_ <= step;
  }
  [[nodiscard]] bool has_ended_round() const { return next_round_ > 0; }
  // Returns the step that this member's replay runs or prepares, or nothing outside a replay.
  [[nodiscard]] std::optional<std::uint64_t> get_replayed_step() const {
    return replay_ ? std::optional(replay_->get_current_step()) : std::nullopt;
  }
  // Returns true while the exit of the leaving nodes of `query` would fail this member.
  [[nodiscard]] bool needs_draining_nodes(const wire::QueryActivity& query);
  // Returns true if this member has just finished a task or received runs, or if it has a task
  // that is not implausibly long. Unlike in is_active, a pause or a wait for admission does not
  // count.
  [[nodiscard]] bool is_progressing() const;
  [[nodiscard]] bool has_pending_handover() const {
    return is_lookahead_stopped_ && phase_ != Phase::kFailed;
  }
  // Returns true if a handover waits for tasks of this member, and none has ended for `duration`.
  [[nodiscard]] bool is_blocking_handover(Duration duration) const;
  // Returns nothing between two rounds, and in a replay.
  [[nodiscard]] std::optional<wire::StepProgress> get_step_progress() const;
  [[nodiscard]] bool is_waiting_for_admission() const { return claim_.is_waiting(); }
  // Returns how long its tasks have been waiting for a compute thread.
  [[nodiscard]] Duration get_thread_wait_time() const {
    if (running_work_count_ == 0) return {};
    return counters_.thread_wait_time->get_current_wait_time(environment_.clock->get_time());
  }
  [[nodiscard]] bool has_task() const { return running_work_count_ > 0; }

  // Returns true if the search runs on this node alone, and is too small to spill.
  [[nodiscard]] bool is_small_and_alone() const {
    return table_ && is_alone_ && node_.run_store->is_small_attempt(*context_->run_bytes);
  }

  void receive_frame(NodeId sender, Frame frame);
  void handle_disconnect(NodeId peer) { links_.handle_disconnect(peer); }

 private:
  // A round takes the phases from kReady to kExchanging in this order. kFailed can follow any.
  enum class Phase : std::uint8_t {
    kIdle,        // Until a join arrives.
    kPaused,      // Until resume.
    kReady,       // Until the lookahead's running tasks have ended.
    kPlanning,    // A thread has the table, to plan the round or to run single-task rounds.
    kExecuting,   // Until the round's tasks have ended.
    kExchanging,  // Until all reports have arrived. The lookahead runs meanwhile.
    kFailed,
  };

  // The progress of the current round.
  struct Round {
    TimePoint start_time;
    std::optional<LogEntry> snapshot;  // The input of a replayed step.
    RoundPlan plan;
    std::unique_ptr<RoundLog> log;
    std::unique_ptr<RoundExchange> exchange;
    // Of the runs of all tags.
    std::map<Slot, std::uint64_t> sent_checksums;
    std::uint64_t received_checksum = 0;
    bool has_lacked_memory = false;
    // The queued tasks read it.
    std::shared_ptr<std::atomic<bool>> is_interrupted = std::make_shared<std::atomic<bool>>();
    std::size_t started_task_count = 0;
    std::size_t finished_task_count = 0;
    std::size_t finished_step_task_count = 0;
    std::uint64_t finished_step_load = 0;
    std::optional<TimePoint> report_time;
    // While full send queues keep tasks from starting.
    std::optional<TimePoint> block_time;
    Duration blocked_duration{};
    TimePoint send_time;  // When a frame last waited for credit.
    RoundPlan lookahead_plan;
    std::size_t started_lookahead_count = 0;
  };

  struct TaskRun {
    RoundTask task;
    TaskResult result;
    bool is_skipped = false;  // An interruption has found it queued.
    Duration elapsed_time{};
    Duration processor_time{};
  };

  // attempt_member.cc: the transitions between phases.

  // Runs `action`, then everything that has become possible. An error fails the attempt.
  void run_and_advance(const std::function<void()>& action);
  // Does what phase_ allows. Returns true if the phase has changed.
  bool advance_phase();
  [[nodiscard]] std::shared_ptr<RoundTable> get_table() const;
  // Returns the current entries if another attempt has listed them since.
  EntryList take_listed_entries();
  void record_join(const wire::SearchState& state);
  void install_join(const wire::Join& join);
  void begin_round();
  void read_step_cache();
  void start_single_task_rounds();
  void end_round(const wire::RoundSummary& summary);
  void log_round() const;
  void publish_round_end(const wire::RoundSummary& summary, Duration elapsed);
  void keep_snapshot();
  void record_aborted_work(const wire::Failure& failure);

  // member_round.cc: the work of kExecuting and kExchanging.

  void start_exchange(RoundPlan plan);
  void advance_round();
  void read_frames();
  // Returns false while the member waits for the spills that a full disk has deferred.
  bool acquire_space();
  // Returns true if the node's AdmissionQueue lets this member start a task now.
  bool acquire_tables();
  void release_claim();
  void free_input();
  void add_compaction_tasks();
  void start_tasks();
  void record_step_task(const StepTask& task, const TaskResult& result);
  std::optional<RoundTask> take_lookahead_task();
  void start_lookahead_tasks();
  // Runs `completion` with the failure of `work`, also after the attempt has ended.
  void submit_work(std::function<void()> work,
                   std::function<void(const std::optional<wire::Failure>&)> completion);
  // Runs `handle_result` unless the task or the attempt has failed.
  void submit_task(std::shared_ptr<const RoundInput> input, RoundTask task,
                   std::function<void(TaskRun&)> handle_result);
  void remove_failed_input(const RoundTask& task, const wire::Failure& failure);
  void send_routed_runs(TaskResult& result);
  void add_received_run(const ReceivedRun& received);
  // Throws CorruptDataError unless the member has received the runs that the others have sent it.
  void verify_deliveries(const wire::RoundSummary& summary) const;
  void send_report();
  void update_metrics(std::uint64_t expanded_count);
  wire::RoundSummary collect_node_report();

  // member_departure.cc: the start of a round in which members leave.

  void hand_over_entries();
  [[nodiscard]] EntryList list_unsent_trace_entries() const;
  // Sends a part of the trace entries, or reports that nothing is left.
  void advance_drain();
  void request_future_links();

  Environment& environment_;
  NodeResources node_;
  MemberHost& host_;
  SpaceReclaimer& reclaimer_;
  std::shared_ptr<MemberJob> job_;
  JobCounters& counters_;
  SearchLog& log_;
  NodeId driver_id_;
  wire::Invite invite_;
  AttemptObserver* observer_ = nullptr;
  RepresentationCatalog::Pin representation_pin_;  // While the member takes part in rounds.
  AdmissionClaim claim_;                           // Of JobPhase::kTables.
  bool must_release_tables_ = false;               // Once its running tasks have ended.
  std::shared_ptr<const AttemptContext> context_;
  AttemptLinks links_;

  Phase phase_ = Phase::kIdle;
  wire::Failure failure_;  // In kFailed.
  // Except in kIdle and kFailed, exactly one table is set.
  std::shared_ptr<MemberTable> table_;
  std::shared_ptr<ReplayTable> replay_;
  std::unique_ptr<Round> round_;

  std::set<EntryKey> sent_trace_keys_;  // Of the current drain.
  std::unique_ptr<wire::Join> pending_join_;
  std::uint64_t next_round_ = 0;  // This member has ended all earlier rounds.
  ReceivedFrames unread_frames_{*environment_.compute_executor, node_, [this] {
                                  run_and_advance([] {});
                                }};  // Of this round or a later one.
  std::uint64_t next_step_ = 0;
  bool is_alone_ = false;  // At its join, or after its last round.
  std::uint64_t lookahead_round_ = 0;
  bool is_lookahead_stopped_ = false;
  std::uint64_t first_interrupted_round_ = UINT64_MAX;
  std::size_t running_work_count_ = 0;
  std::uint64_t unspilled_bytes_ = 0;
  bool is_waiting_for_space_ = false;
  std::uint64_t progress_ = 0;
  Duration lookahead_time_{};  // Of all threads, since the last report.
  TimePoint round_end_time_;
  TimePoint activity_time_;
  TimePoint work_end_time_ = activity_time_;
  ProcessorShare processor_share_{node_.memory.thread_count};
};

}  // namespace neroli
