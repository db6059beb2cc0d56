#pragma once

#include "engine/round_summary.h"

namespace neroli {

// One node's counters for one job, across its attempts. All are indexed by Counter.
struct JobCounters {
  SumList pending;     // Not yet in any report.
  SumList totals;      // The whole job's, at the last round that this node completed.
  SumList unreported;  // This node's report on the round after that, if that round was aborted.
};

}  // namespace neroli
