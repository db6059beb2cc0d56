#pragma once

#include <cstdint>
#include <map>

#include "engine/protocol/round_summary.h"
#include "engine/resources/speed_estimate.h"
#include "runtime/environment.h"

namespace neroli {

// One node's counters for one job, across its attempts. The lists are indexed by Counter.
struct JobCounters {
  SumList pending;     // Not yet in any report.
  SumList totals;      // The whole job's, at the last round that this node completed.
  SumList unreported;  // This node's report on the round after that, if that round was aborted.
  SpeedEstimate speed;
  // Not yet in any report. By driver, because a concurrent submission starts a second search.
  std::map<NodeId, std::uint64_t> late_expansion_counts;
};

}  // namespace neroli
