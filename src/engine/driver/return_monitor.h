#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/driver/member_selector.h"
#include "engine/driver/recovery_plan.h"

namespace neroli {

// Plans a running replay again whenever further nodes have become reachable, because their logs or
// their threads can shorten it. Lives as long as the replay, and keeps its listings. No callback
// runs after its destruction. See journal/replay-at-width.md.
class ReturnMonitor : public std::enable_shared_from_this<ReturnMonitor> {
 public:
  struct Callbacks {
    std::function<std::vector<NodeId>()> list_reachable_nodes;
    std::function<std::vector<NodeId>()> list_usable_nodes;
    std::function<std::uint64_t()> get_replayed_step;
    // Another attempt would reach the open step much sooner. It may destroy the monitor.
    std::function<void(const std::vector<NodeId>& returned_ids)> end_attempt;
  };

  // `plan` is the result of plan_recovery on `input`, and its replay has just begun.
  ReturnMonitor(SearchNode& node, std::shared_ptr<MemberSelector> selector,
                std::shared_ptr<RecoveryInput> input, const RecoveryPlan& plan,
                Callbacks callbacks);

  void schedule_check();

 private:
  void invite_returned_nodes();
  void plan_again(MemberSelection selection);
  [[nodiscard]] bool is_restart_repaid(const ReplayDurations& new_durations) const;

  SearchNode& node_;
  Environment& environment_;
  std::shared_ptr<MemberSelector> selector_;
  std::shared_ptr<RecoveryInput> input_;  // With the returned nodes. A planning thread reads it.
  ReplayDurations durations_;             // Of the running replay.
  Callbacks callbacks_;
  TimePoint start_time_ = environment_.clock->get_time();
  std::vector<NodeId> returned_ids_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
