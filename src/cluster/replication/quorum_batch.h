#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "cluster/replication/record_exchange.h"

namespace neroli {

// Lets the confirmation round of a write of claim records also confirm their ballot's promises.
struct PromiseCheck {
  wire::Ballot ballot;
  std::uint32_t epoch = 0;  // The ballot fails in any other one.
  // Of the jobs for which a majority still had its promises after the commit.
  std::size_t confirmed_count = 0;
};

struct QuorumBatch {
  // The highest record of each job that this node knows; null if it knows none.
  std::map<JobId, Record> records;
  // The records that other nodes are expected to lack.
  std::vector<Record> new_records;
  std::vector<std::pair<std::shared_ptr<PromiseCheck>, std::vector<JobId>>> promise_checks;
};

// What the offers of one node have learned about its links. A message stays in their queues after
// its timeout, so each repetition of a large one would delay the next.
struct OfferFlow {
  // Of the records in one offer, unless a single one is larger. It grows when an offer is quick,
  // and starts again when one times out.
  std::size_t max_bytes = kMinPartBytes;
  // From an offer without a ready majority to the next one with it.
  bool may_be_congested = false;
};

// Returns true if the `senders` that neither `tally` nor the local replica shows to be superseded
// are a quorum. In that case, `tally` then includes the local boot records.
bool has_current_quorum(RecordContext context, const std::vector<NodeId>& senders,
                        BootRecordTally& tally);

// Reads and writes `batch` on a majority. On success, each record that `callback` receives is at
// least as high as the batch's and as any that was committed before the call, and is committed:
// a majority has synced it, and has then confirmed that under unchanged boot IDs.
// `flow` must outlive the operation.
void commit_batch(RecordContext context, OfferFlow& flow, QuorumBatch batch,
                  std::function<void(std::optional<std::map<JobId, Record>>)> callback);

}  // namespace neroli
