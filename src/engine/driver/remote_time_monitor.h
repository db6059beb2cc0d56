#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "engine/driver/search_time.h"
#include "engine/member/search_node.h"

namespace neroli {

// Adds the time in which only other members run tasks to the search time, so that a time limit also
// ends a round that one long task prolongs. It sends no message while the driver's tasks run.
class RemoteTimeMonitor : public std::enable_shared_from_this<RemoteTimeMonitor> {
 public:
  // `state` and `search_time` must outlive the monitor.
  RemoteTimeMonitor(SearchNode& node, const std::string& job_id, std::uint64_t attempt_id,
                    const wire::SearchState& state, SearchTime& search_time);

  // Starts the checks, which repeat until the search ends.
  void schedule_check();

 private:
  void query_members(Duration idle_time);

  SearchNode& node_;
  wire::SearchCall call_;
  const wire::SearchState& state_;
  SearchTime& search_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
