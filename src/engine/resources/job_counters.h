#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "engine/protocol/round_summary.h"
#include "engine/resources/speed_estimate.h"
#include "engine/resources/thread_wait_time.h"
#include "runtime/environment.h"

namespace neroli {

// A node's failures to store the runs that exceed its memory.
struct StorageFailures {
  std::string detail;       // Of the last one. The node takes no work until a driver clears it.
  std::uint32_t count = 0;  // Those at no greater progress than max_progress.
  std::uint64_t max_progress = 0;
};

// A node's failures to read its log.
class ReadErrors {
 public:
  void record_error(TimePoint now) { previous_time_ = std::exchange(last_time_, now); }

  // A single read error can be a bad sector, whose file is not read again.
  [[nodiscard]] bool is_disk_unreadable(TimePoint now) const {
    return previous_time_ > now - kErrorLifetime;
  }

 private:
  static constexpr Duration kErrorLifetime = std::chrono::minutes(10);

  TimePoint last_time_ = TimePoint::min();
  TimePoint previous_time_ = TimePoint::min();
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
  ReadErrors read_errors;
  bool is_disk_excluded = false;               // By the last invitation, for its read errors.
  TimePoint retired_until = TimePoint::min();  // The node was a straggler, and takes no work.
  // Not yet in any report. By driver, because a concurrent submission starts a second search.
  std::map<NodeId, std::uint64_t> late_expansion_counts;
};

}  // namespace neroli
