#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "engine/member/search_node.h"

namespace neroli {

// Asks the drivers of a node's searches to take its work, and waits until they have. It must live
// as long as the node.
class PlannedStop {
 public:
  // Runs `completion` once, when no driver needs this node any more or answers.
  PlannedStop(SearchNode& node, std::function<void()> completion);

 private:
  void schedule_poll(Duration delay);
  void poll_driver(const std::string& job_id, NodeId driver_id);

  SearchNode& node_;
  std::function<void()> completion_;
  // By unfinished job: how often in a row its last driver has answered that it no longer drives.
  std::map<std::string, int> driverless_poll_counts_;
  std::size_t running_poll_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
