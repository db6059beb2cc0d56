#pragma once

#include <functional>
#include <memory>
#include <string>

#include "engine/balance/straggler_detector.h"
#include "engine/member/search_node.h"

namespace neroli {

// Asks the members for their progress while one step outlasts a check interval, so
// that a straggler leaves within that step.
class StepMonitor : public std::enable_shared_from_this<StepMonitor> {
 public:
  // `state` must outlive the monitor. `handle_straggler` may destroy it.
  StepMonitor(SearchNode& node, const std::string& job_id, std::uint64_t attempt_id,
              const wire::SearchState& state, std::function<void(NodeId)> handle_straggler);

  // Starts the checks, which repeat until the search ends.
  void schedule_check();

 private:
  void query_members();

  SearchNode& node_;
  wire::SearchCall call_;
  const wire::SearchState& state_;
  std::function<void(NodeId)> handle_straggler_;
  std::uint64_t checked_round_ = 0;
  TimePoint round_check_time_ =
      node_.get_environment().clock->get_time();  // The first in that round.
  StepStragglerDetector detector_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
