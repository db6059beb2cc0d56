#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "engine/checkpoint/shard_store.h"
#include "engine/exchange/attempt_links.h"
#include "engine/exchange/round_exchange.h"
#include "engine/round/member_table.h"
#include "jobs/search_service.h"

namespace neroli {

// The driver's view of its own member, which takes part in every round.
class AttemptObserver {
 public:
  virtual ~AttemptObserver() = default;
  // Returns the fields of the next report that only the driver sets.
  virtual wire::RoundSummary take_directives() = 0;
  // `summary` is empty after single-task rounds. Returns false to pause until
  // AttemptMember::resume.
  virtual bool handle_round_end(const wire::SearchState& state, const wire::RoundSummary& summary,
                                Duration elapsed) = 0;
  virtual void handle_failure(const wire::Failure& failure) = 0;
};

// One node's part in one attempt. It is idle until it joins, runs rounds while its slot is below
// the partition plan's width, and is then idle again. Rounds need no coordinator: every member
// derives the next state and partition plan from the same merged reports. Any failure ends the
// attempt on all members.
class AttemptMember : public std::enable_shared_from_this<AttemptMember> {
 public:
  AttemptMember(Environment& environment, const NodeResources& node, ShardStore& shard_store,
                SearchHost& host, std::string job_id, NodeId driver_id, wire::Invite invite,
                std::shared_ptr<JobCounters> counters);

  // Throws InputError if the invitation's puzzle is invalid.
  std::shared_ptr<const AttemptContext> get_context();
  void set_observer(AttemptObserver* observer) { observer_ = observer; }

  // Starts at depth 0 as the only member. `state` comes from create_initial_state.
  void start_search(wire::SearchState state);
  // Ignores a repeated `join`.
  void accept_join(wire::Join join);
  void resume();
  // Frees all runs and tells the other members. Only the first call has an effect.
  void fail_attempt(const wire::Failure& failure);

  // Returns true if this member runs background work, or is paused, or has finished a task or
  // received a round's frame within stall_timeout.
  [[nodiscard]] bool is_active() const;

  void receive_frame(NodeId sender, Frame frame);
  void handle_disconnect(NodeId peer);

 private:
  // The progress of the current round.
  struct Round {
    MemberTable::RoundPlan plan;
    std::unique_ptr<RoundExchange> exchange;
    TimePoint start_time;
    std::size_t started_task_count = 0;
    std::size_t finished_task_count = 0;
    bool has_reported = false;
    MemberTable::RoundPlan lookahead_plan;
    std::size_t started_lookahead_count = 0;
  };

  struct TaskRun {
    RoundTask task;
    TaskResult result;
    std::optional<wire::Failure> failure;
  };

  // Runs `action`, then everything that has become possible. An error fails the attempt.
  void run_and_advance(const std::function<void()>& action);
  // Returns true if a further call can make progress.
  bool advance_once();
  void install_join(const wire::Join& join);
  void begin_round();
  void start_single_task_rounds();
  void read_frames();
  void start_tasks();
  void start_lookahead_tasks();
  void submit_work(std::function<void()> work, std::function<void()> completion);
  // Runs `handle_result` unless the task or the attempt has failed.
  void submit_task(std::shared_ptr<const RoundInput> input, RoundTask task,
                   std::function<void(TaskRun&)> handle_result);
  void finish_task(TaskRun& run, const std::function<void(TaskRun&)>& handle_result);
  void receive_parcel(RunRole role, Run run);
  void send_report();
  wire::RoundSummary collect_node_report();
  void end_round(const wire::RoundSummary& summary);
  void publish_round_end(const wire::RoundSummary& summary, Duration elapsed);
  void save_shards(std::vector<Shard> shards);

  Environment& environment_;
  const NodeResources& node_;
  ShardStore& shard_store_;
  SearchHost& host_;
  std::string job_id_;
  NodeId driver_id_;
  wire::Invite invite_;
  std::shared_ptr<JobCounters> counters_;
  AttemptObserver* observer_ = nullptr;
  std::shared_ptr<const AttemptContext> context_;
  AttemptLinks links_;
  std::unique_ptr<wire::Failure> failure_;

  std::unique_ptr<wire::Join> pending_join_;
  std::uint64_t next_round_ = 0;        // This member has ended all earlier rounds.
  std::shared_ptr<MemberTable> table_;  // While the member is not idle.
  std::vector<RoundTask> load_tasks_;
  std::unique_ptr<Round> round_;
  std::deque<std::pair<NodeId, Frame>> unread_frames_;  // Of this round or a later one.
  bool is_table_in_use_ = false;  // A worker runs single-task rounds on table_.
  bool is_paused_ = false;
  std::size_t running_lookahead_count_ = 0;  // The next round begins when this is zero.
  Duration lookahead_time_{};                // Of all workers, since the last report.
  TimePoint round_end_time_;
  TimePoint activity_time_;
  std::uint64_t unspilled_bytes_ = 0;
  std::uint64_t progress_ = 0;
  std::uint64_t swept_checkpoint_id_ = 0;
};

}  // namespace neroli
