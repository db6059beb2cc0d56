#pragma once

#include "cluster/protocol/timer_set.h"
#include "cluster/replication/replica.h"
#include "runtime/environment.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

class Membership;

// What the record protocols of one node share.
struct RecordContext {
  Environment& environment;
  Gatherer& gatherer;
  TimerSet& timers;
  Replica& replica;
  const Membership& membership;
  JobMetrics& metrics;
};

}  // namespace neroli
