#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cluster/replication/record_context.h"

namespace neroli {

struct QuorumBatch {
  // The highest record of each job that this node knows; null if it knows none.
  std::map<JobId, Record> records;
  // The records that other nodes are expected to lack.
  std::vector<Record> new_records;
};

// Returns true if the `senders` that neither `tally` nor the local replica shows to be superseded
// are a quorum. In that case, `tally` then includes the local boot records.
bool has_current_quorum(RecordContext context, const std::vector<NodeId>& senders,
                        BootRecordTally& tally);

// Reads and writes `batch` on a majority. On success, each record that `callback` receives is at
// least as high as the batch's and as any that was committed before the call, and is committed:
// a majority has synced it, and has then confirmed that under unchanged boot IDs.
void commit_batch(RecordContext context, QuorumBatch batch,
                  std::function<void(std::optional<std::map<JobId, Record>>)> callback);

}  // namespace neroli
