#pragma once

#include <functional>
#include <map>
#include <vector>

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

struct QuorumBatch {
  // The highest record of each job that this node knows; null if it knows none.
  std::map<JobId, Record> records;
  // The records that other nodes are expected to lack.
  std::vector<Record> new_records;
};

// Reads and writes `batch` on a majority. On success, each record that `callback` receives is at
// least as high as the batch's and as any that was committed before the call, and is committed:
// a majority has synced it, and has then confirmed that under unchanged boot IDs.
void commit_batch(RecordContext context, QuorumBatch batch,
                  std::function<void(std::optional<std::map<JobId, Record>>)> callback);

}  // namespace neroli
