#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "engine/protocol/round_summary.h"
#include "engine/resources/speed_estimate.h"
#include "engine/resources/thread_wait_time.h"
#include "runtime/environment.h"

namespace neroli {

// A node's failures to store the runs that exceed its memory, or to read its log.
struct StorageFailures {
  // A single read error can be a bad sector, whose file is not read again.
  [[nodiscard]] bool is_disk_unreadable() const { return read_error_count > 1; }

  std::string detail;       // Of the last one. The node takes no work until a driver clears it.
  std::uint32_t count = 0;  // Those at no greater progress than max_progress.
  std::uint64_t max_progress = 0;
  std::uint32_t read_error_count = 0;  // Since a driver last cleared `detail`.
};

// One node's counters for one job, across its attempts. The lists are indexed by Counter.
struct JobCounters {
  SumList pending;     // Not yet in any report.
  SumList totals;      // The whole job's, at the last round that this node completed.
  SumList unreported;  // This node's report on the round after that, if that round was aborted.
  SpeedEstimate speed;
  std::shared_ptr<ThreadWaitTime> thread_wait_time = std::make_shared<ThreadWaitTime>();
  Duration reported_wait_time{};  // Its wait_time at the last report.
  StorageFailures storage_failures;
  TimePoint retired_until = TimePoint::min();  // The node was a straggler, and takes no work.
  // Not yet in any report. By driver, because a concurrent submission starts a second search.
  std::map<NodeId, std::uint64_t> late_expansion_counts;
};

}  // namespace neroli
