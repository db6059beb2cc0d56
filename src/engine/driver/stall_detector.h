#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "engine/member/search_node.h"

namespace neroli {

// Detects, on the driver, an attempt whose members answer each other's pings but all wait. Only a
// bug or corrupt memory causes that. It sends no message while the driver's own member is active.
class StallDetector : public std::enable_shared_from_this<StallDetector> {
 public:
  // `state` must outlive the detector. `handle_stall` runs at most once, and may destroy it.
  StallDetector(SearchNode& node, const std::string& job_id, std::uint64_t attempt_id,
                const wire::SearchState& state, std::function<void()> handle_stall);

  // Starts the checks, which repeat every stall_timeout until the search ends.
  void schedule_check();

 private:
  void query_members(bool is_confirmation);

  SearchNode& node_;
  wire::SearchCall call_;
  const wire::SearchState& state_;
  std::function<void()> handle_stall_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
