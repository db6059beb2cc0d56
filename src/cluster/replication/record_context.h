#pragma once

#include "cluster/protocol/timer_set.h"
#include "cluster/replication/replica.h"
#include "runtime/environment.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// What the record protocols of one node share.
struct RecordContext {
  Environment& environment;
  Gatherer& gatherer;
  TimerSet& timers;
  Replica& replica;
  JobMetrics& metrics;
};

}  // namespace neroli
